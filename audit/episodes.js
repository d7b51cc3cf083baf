// The fault episodes. ACTIVE and STANDBY name the sites as of the episode's start.
// steps.js defines the steps.

/**
 * `stopsPayments` marks the faults under which docs/failure-model.md promises safety only.
 * `keepsEpoch` marks those that it lists as not moving the epoch.
 * @typedef {{name: string, faults: string[], repairs: string[], stopsPayments?: boolean,
 *   keepsEpoch?: boolean, failsFirstEdge?: boolean, preparations?: string[]}} Episode
 */

const ACQUIRERS = ["a", "b", "c", "d", "e", "f"];

/**
 * @param {string} mode
 * @param {string[]} names
 */
const setAcquirerMode = (mode, names = ACQUIRERS) =>
  names.map((name) => `acquirer ${name} ${mode}`);

/**
 * @param {string} name
 * @param {string[]} faults
 * @param {string[]} repairs
 * @returns {Episode}
 */
const defineEpisode = (name, faults, repairs = ["heal"]) => ({ name, faults, repairs });

/** @type {typeof defineEpisode} */
const defineToleratedEpisode = (...fields) => ({ ...defineEpisode(...fields), keepsEpoch: true });

/** @param {string} names separated by spaces */
const defineUpgradeEpisode = (names) =>
  defineToleratedEpisode(
    `upgrade-${names.replaceAll(" ", "+")}`,
    names.split(" ").map((name) => `upgrade ${name}`),
    [],
  );

/**
 * A cutoff is daily, and the sandbox sets it at each start, so every further one needs a restart.
 * @param {string} name
 * @returns {Episode}
 */
const defineRestartEpisode = (name, upArguments = "") => ({
  ...defineEpisode(
    name,
    ["pause-arrivals", "kill all", `restart-sandbox ${upArguments}`, "resume-arrivals"],
    [],
  ),
  stopsPayments: true,
});

/**
 * The episode's first fault interrupts a payout run.
 * @param {Episode} episode
 * @returns {Episode}
 */
const interruptPayout = (episode) => ({
  ...episode,
  name: `${episode.name}-during-payout`,
  preparations: ["wait-for-close", "start-payout"],
});

/**
 * @param {string} name
 * @param {string} targets separated by spaces
 */
const definePowerEpisode = (name, targets) =>
  defineEpisode(
    `power-loss-${name}`,
    [`cut-power ${targets}`],
    [`restore-power ${targets}`, "restart all"],
  );

/** @type {typeof definePowerEpisode} */
const defineDiskErrorEpisode = (name, targets) => ({
  ...definePowerEpisode(name, targets),
  name: `disk-errors-${name}`,
  faults: [`fail-disks ${targets}`],
});

/**
 * @param {string} name
 * @param {string[]} gapSteps what happens after the archive's end
 * @returns {Episode}
 */
const defineRestoreEpisode = (name, gapSteps) => ({
  ...defineEpisode(
    name,
    [
      "pause-arrivals",
      "kill all",
      "record-gap",
      "wipe all",
      "restore",
      "review-gap",
      "resume-arrivals",
    ],
    [],
  ),
  preparations: [
    "backup",
    "start-archiver",
    "wait-for-close",
    "sleep 5000",
    "kill-archiver",
    ...gapSteps,
  ],
  stopsPayments: true,
});

const ACQUIRER_REFUSALS = [
  "acquirer all reject --calls authorize,capture,refund,inquire,reverse --percent 3",
  "acquirer all server-error --percent 3",
  "acquirer all partial-approval --percent 3",
];

/** @type {Record<string, Episode[]>} */
export const EPISODES = {
  single: [
    defineEpisode("cut-database", ["cut-database ACTIVE"]),
    defineEpisode("cut-witness", ["cut-witness ACTIVE"], ["heal cut-witness ACTIVE"]),
    defineEpisode("cut-witness-inbound", ["cut-witness ACTIVE --inbound"]),
    defineEpisode("kill-active", ["kill ACTIVE"], ["restart ACTIVE"]),
    defineEpisode("pause-active", ["pause ACTIVE"], ["resume ACTIVE"]),
    defineToleratedEpisode("cut-sites", ["cut-sites"], ["heal cut-sites"]),
    defineEpisode("cut-acquirers", ["cut-acquirers ACTIVE"]),
    defineEpisode("cut-acquirers-held", ["cut-acquirers ACTIVE --deliver-on-heal"]),
    defineEpisode("cut-ingress", ["cut-ingress ACTIVE"]),
    defineEpisode("switchover", ["switchover STANDBY"], []),
    defineToleratedEpisode("wipe-standby", ["kill STANDBY", "wipe STANDBY"], ["restart STANDBY"]),
    defineToleratedEpisode(
      "pause-gateway",
      ["pause ACTIVE-gateway-1"],
      ["resume ACTIVE-gateway-1"],
    ),
    defineToleratedEpisode(
      "wipe-nodes",
      ["kill ACTIVE-store-1", "kill witness-1", "wipe ACTIVE-store-1", "wipe witness-1"],
      ["restart ACTIVE-store-1", "restart witness-1"],
    ),
    defineToleratedEpisode("acquirer-down", ["acquirer b down"], ["acquirer b normal"]),
    defineToleratedEpisode(
      "drop-responses",
      setAcquirerMode("drop-responses", ["d", "e"]),
      setAcquirerMode("normal", ["d", "e"]),
    ),
    defineToleratedEpisode(
      "slow-acquirer",
      ["acquirer a slow --min-ms 2000 --max-ms 6000"],
      ["acquirer a normal"],
    ),
  ],
  partial: [
    defineToleratedEpisode(
      "acquirers-refuse-during-close",
      [...ACQUIRER_REFUSALS, "close", "sleep 10000"],
      ["acquirer all normal"],
    ),
    {
      ...defineToleratedEpisode("kill-edge", ["kill edge-1"], ["restart edge-1"]),
      failsFirstEdge: true,
    },
    defineToleratedEpisode("cut-edge-link", ["cut-link edge-1 ACTIVE-gateway-1"]),
    defineToleratedEpisode("cut-store-link", ["cut-link ACTIVE-gateway-1 ACTIVE-store-1"]),
    defineToleratedEpisode("cut-acquirer-link", ["cut-link ACTIVE-gateway-1 acquirer-e"]),
  ],
  // In the order of docs/operations.md, with faults and closes while the releases are mixed.
  upgrade: [
    defineToleratedEpisode("close-and-backup", ["close", "backup"], []),
    defineUpgradeEpisode("witness-1 witness-2 witness-3 log-replica-1 a-store-1 b-store-1"),
    defineEpisode("kill-with-mixed-stores", ["close", "kill ACTIVE"], ["restart ACTIVE"]),
    defineToleratedEpisode(
      "rebuild-with-mixed-stores",
      ["kill a-store-1", "wipe a-store-1"],
      ["restart a-store-1"],
    ),
    defineUpgradeEpisode("log-replica-2 a-store-2 b-store-2 a-store-3 b-store-3"),
    defineUpgradeEpisode("a-gateway-1 b-gateway-1"),
    defineEpisode("cut-database-with-mixed-gateways", ["close", "cut-database ACTIVE"]),
    defineUpgradeEpisode("a-gateway-2 b-gateway-2"),
    defineToleratedEpisode(
      "close-after-upgrade",
      ["wait-for-format 5", "close", "sleep 15000"],
      [],
    ),
    defineRestartEpisode("add-edges", "--edges 2"),
  ],
  // Needs --acquirer-cutoff-seconds, and a drain margin of 30 s.
  cutoffs: [
    {
      ...defineEpisode(
        "kill-during-drain",
        ["kill ACTIVE", "pass-cutoff"],
        ["acquirer all normal", "restart ACTIVE"],
      ),
      preparations: [...ACQUIRER_REFUSALS, "wait-for-drain 2000"],
    },
    defineRestartEpisode("second-cutoff"),
    {
      ...defineEpisode(
        "late-requests-during-drain",
        ["cut-acquirers ACTIVE --deliver-on-heal", "wait-for-drain 1000", "heal", "pass-cutoff"],
        [],
      ),
      preparations: ["wait-for-drain -12000"],
    },
    defineRestartEpisode("third-cutoff"),
    {
      ...defineEpisode("cut-database-before-drain", [
        "cut-database ACTIVE",
        "acquirer all normal",
        "pass-cutoff",
      ]),
      preparations: ["wait-for-drain -6000", "acquirer e duplicate-requests"],
    },
  ],
  restore: [defineRestoreEpisode("restore-from-backup", ["sleep 2000"])],
  // This needs --checkout-rate. The bank has executed a run that the restore loses.
  "lost-payout": [
    {
      ...defineRestoreEpisode("restore-before-payout", ["wait-for-close", "wait-for-payout"]),
      repairs: ["wait-for-payout"],
    },
  ],
  // These need --checkout-rate.
  payouts: [
    interruptPayout(defineEpisode("kill-active", ["sigkill ACTIVE"], ["restart ACTIVE"])),
    interruptPayout(
      defineEpisode(
        "pause-active",
        ["sigstop ACTIVE", "kill-payout"],
        ["resume ACTIVE", "return-payout"],
      ),
    ),
    defineEpisode("throttle-active", ["throttle ACTIVE --stall-ms 500 --period-ms 1000"]),
  ],
  // These need --checkout-rate, and what disks.js needs.
  power: [
    interruptPayout(definePowerEpisode("active", "ACTIVE")),
    interruptPayout(definePowerEpisode("stores", "ACTIVE-store-1 ACTIVE-store-2 ACTIVE-store-3")),
    { ...interruptPayout(definePowerEpisode("everywhere", "all")), stopsPayments: true },
  ],
  // These need what disks.js needs.
  "disk-errors": [
    defineDiskErrorEpisode("active", "ACTIVE"),
    {
      ...defineDiskErrorEpisode("nodes", "ACTIVE-store-1 witness-1 log-replica-1"),
      keepsEpoch: true,
    },
  ],
  // With spread witnesses this stops payments, because a witness restarts while a site is down.
  third: [
    defineEpisode(
      "power-loss-at-both-sites-in-turn",
      [
        "cut-power STANDBY",
        "sleep 4000",
        "restore-power STANDBY",
        "cut-power ACTIVE",
        "restart STANDBY",
      ],
      ["restore-power ACTIVE", "restart all"],
    ),
  ],
  // This needs --witness-layout spread. The edges stand for others outside the third location.
  spread: [
    {
      ...definePowerEpisode("third", "witness-1 log-replica-1 log-replica-2"),
      keepsEpoch: true,
    },
  ],
  // This needs --checkout-rate and --erasure-seconds 120.
  erasure: [
    {
      ...defineToleratedEpisode("search-files", [], []),
      preparations: ["search-files 120000", "check-erasure"],
    },
  ],
  combined: [
    defineEpisode(
      "loss-at-cut-sites",
      ["cut-sites", "sigkill ACTIVE", "wipe ACTIVE"],
      ["heal", "restart ACTIVE"],
    ),
    defineEpisode(
      "loss-after-cut-sites",
      ["cut-sites", "sleep 4000", "kill ACTIVE", "wipe ACTIVE"],
      ["heal", "restart ACTIVE"],
    ),
    defineEpisode("isolated-site", ["cut-sites", "cut-witness ACTIVE"]),
    defineEpisode(
      "held-requests-of-dead-site",
      ["cut-acquirers ACTIVE --deliver-on-heal", "sigkill ACTIVE", "sleep 12000"],
      ["heal", "restart ACTIVE"],
    ),
    defineEpisode(
      "duplicates-at-takeover",
      [...setAcquirerMode("duplicate-requests", ["c", "a", "d", "b", "e", "f"]), "sigkill ACTIVE"],
      [...setAcquirerMode("normal"), "restart ACTIVE"],
    ),
    defineEpisode(
      "takeover-without-recovery",
      [...setAcquirerMode("reject-recovery", ["a", "e"]), "cut-database ACTIVE", "sigkill ACTIVE"],
      [...setAcquirerMode("normal", ["a", "e"]), "heal", "restart ACTIVE"],
    ),
    defineEpisode(
      "takeover-during-close",
      ["close", "sleep 4000", "kill ACTIVE"],
      ["restart ACTIVE"],
    ),
    defineEpisode(
      "stale-standby-takes-over",
      ["kill STANDBY", "sleep 4000", "restart STANDBY", "sigkill ACTIVE", "wipe ACTIVE"],
      ["restart ACTIVE"],
    ),
    defineEpisode(
      "log-replica-lost-in-use",
      ["cut-sites", "sleep 2000", "kill log-replica-1", "wipe log-replica-1", "kill ACTIVE"],
      ["heal", "restart log-replica-1", "restart ACTIVE"],
    ),
    defineEpisode("two-takeovers", [
      "pause ACTIVE",
      "sleep 4000",
      "resume ACTIVE",
      "cut-database STANDBY",
    ]),
    {
      ...defineEpisode("no-witness", ["cut-witness STANDBY", "cut-witness ACTIVE"]),
      stopsPayments: true,
    },
    {
      ...defineEpisode(
        "both-sites-crash",
        ["sigkill STANDBY", "sigkill ACTIVE"],
        ["restart a", "restart b"],
      ),
      stopsPayments: true,
    },
  ],
};

/** Ends every run, so that the replays, the settlement and the export use one site only. */
export const FINAL_EPISODE = defineEpisode(
  "permanent-loss",
  ["cut-sites", "sleep 1000", "sigkill ACTIVE", "wipe ACTIVE"],
  [],
);
