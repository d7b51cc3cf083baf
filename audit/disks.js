// Gives each node an ext4 file system on a loop device, so that a power loss drops
// what the node has not synced. Needs root, and xfs_io from xfsprogs.
import { execFile } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "./cluster.js";

const runProgram = promisify(execFile);
const IMAGE_SIZE = "8G";
/** Written without a sync just before each power loss, to show that the loss drops such writes. */
const PROBE_FILE = "unsynced-probe";

class Disk {
  #image;

  /**
   * @param {string} image
   * @param {string} mountPoint
   */
  constructor(image, mountPoint) {
    this.#image = image;
    this.mountPoint = mountPoint;
  }

  isMounted() {
    return (
      existsSync(this.mountPoint) &&
      statSync(this.mountPoint).dev !== statSync(dirname(this.mountPoint)).dev
    );
  }

  async format() {
    await this.unmount();
    await runProgram("mkfs.ext4", ["-q", "-F", this.#image, IMAGE_SIZE]);
    await this.#mount();
  }

  /** Stops the file system without flushing its journal or any data. */
  async cutPower() {
    // xfs_io would otherwise shut down the file system that contains the directory.
    if (!this.isMounted()) throw new Error(`${this.mountPoint} is not a mount point`);
    writeFileSync(join(this.mountPoint, PROBE_FILE), "unsynced");
    await runProgram("xfs_io", ["-x", "-c", "shutdown", this.mountPoint]);
  }

  async restorePower() {
    await this.unmount();
    await this.#mount();
    const probe = join(this.mountPoint, PROBE_FILE);
    if (existsSync(probe) && readFileSync(probe).length > 0) {
      throw new Error(`${probe} has survived the power loss`);
    }
  }

  /** A killed process keeps the file system busy until its last thread has ended. */
  unmount() {
    return waitUntil(`${this.mountPoint} is unmounted`, 30_000, async () => {
      if (this.isMounted()) await runProgram("umount", [this.mountPoint]).catch(() => undefined);
      return !this.isMounted();
    });
  }

  async #mount() {
    mkdirSync(this.mountPoint, { recursive: true });
    await runProgram("mount", ["-o", "loop", this.#image, this.mountPoint]);
  }
}

export class Disks {
  /** @type {Map<string, Disk>} */
  #disksByNode = new Map();
  #cluster;

  /** @param {import("./cluster.js").Cluster} cluster */
  constructor(cluster) {
    this.#cluster = cluster;
  }

  /**
   * Moves the data of a stopped sandbox to new file systems.
   * @param {string} imageDirectory
   */
  async moveData(imageDirectory) {
    mkdirSync(imageDirectory);
    for (const { name, data_directory: path } of this.#cluster.readManifest().nodes) {
      const original = join(imageDirectory, name);
      await runProgram("mv", [path, original]);
      const disk = new Disk(`${original}.img`, path);
      this.#disksByNode.set(name, disk);
      await disk.format();
      await runProgram("cp", ["-a", `${original}/.`, path]);
      await runProgram("sync", ["--file-system", path]);
    }
  }

  /**
   * Freezes the nodes at once. Their connections stay open and silent, as after a real power loss.
   * @param {string} targets
   */
  async cutPower(targets) {
    this.#cluster.signalNodes(targets, "SIGSTOP");
    await this.failDisks(targets);
  }

  /**
   * The nodes keep running, and get EIO from their disks until `restorePower`.
   * @param {string} targets
   */
  async failDisks(targets) {
    await Promise.all(this.#selectDisks(targets).map((disk) => disk.cutPower()));
  }

  /**
   * Leaves the nodes stopped, with what their disks had synced.
   * @param {string} targets
   */
  async restorePower(targets) {
    this.#cluster.signalNodes(targets, "SIGKILL");
    await Promise.all(this.#selectDisks(targets).map((disk) => disk.restorePower()));
  }

  /** @param {string} target */
  async wipe(target) {
    if (this.#disksByNode.size === 0) await this.#cluster.runCommand("dev fault", `wipe ${target}`);
    await Promise.all(this.#selectDisks(target).map((disk) => disk.format()));
  }

  unmountAll() {
    return Promise.all([...this.#disksByNode.values()].map((disk) => disk.unmount()));
  }

  /** @param {string} targets */
  #selectDisks(targets) {
    return this.#cluster
      .selectNodes(targets)
      .flatMap(({ name }) => this.#disksByNode.get(name) ?? []);
  }
}
