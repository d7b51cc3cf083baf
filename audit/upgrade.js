// Runs a sandbox's nodes on an earlier release until each is upgraded. Commands and stand-ins are
// those of this release.
import { writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { LANTERN } from "./cluster.js";

/**
 * @param {string} directory receives a launcher that chooses the release by a marker file
 * @param {string} oldLauncher
 */
export function installOldRelease(directory, oldLauncher) {
  const launcher = resolve(directory, "launcher");
  const script = `#!/bin/sh
launcher=$NEW_LAUNCHER
case $1 in init | gateway | store | witness | log-replica) launcher=$OLD_LAUNCHER ;; esac
for argument; do
  if [ -e "$0.\${argument#--node=}" ]; then launcher=$NEW_LAUNCHER; fi
  # The sandbox writes a setting that the previous release refuses.
  case $argument in
    --dir=*) sed -i /compares_totals/d "\${argument#--dir=}/lantern.yaml" ;;
    */lantern.yaml) sed -i /compares_totals/d "$argument" ;;
  esac
done
exec "$launcher" "$@"
`;
  writeFileSync(launcher, script, { mode: 0o700 });
  Object.assign(process.env, {
    NEW_LAUNCHER: LANTERN,
    OLD_LAUNCHER: resolve(oldLauncher),
    LANTERN_JAVA_OPTS: `${process.env.LANTERN_JAVA_OPTS ?? ""} -Dlantern.launcher=${launcher}`,
  });
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} directory as given to installOldRelease
 * @param {string} node
 */
export async function upgradeNode(cluster, directory, node) {
  await cluster.runCommand("dev fault", `stop ${node}`);
  writeFileSync(join(directory, `launcher.${node}`), "");
  await cluster.runCommand("dev fault", `restart ${node}`);
  await cluster.runCommand("status", "--wait-healthy 300");
}
