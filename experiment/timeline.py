"""Runs one incident and prints its first seconds. Arguments: checkout, variant, incident options."""
import collections, datetime, glob, json, os, re, shutil, subprocess, sys, tempfile, time
checkout, variant, *options = sys.argv[1:]
root = tempfile.mkdtemp() + "/c"
distribution = glob.glob(checkout + "/cli/target/lantern/lantern-*")[0]
output = open(root + ".out", "w")
process = subprocess.Popen([distribution + "/bin/lantern", "bench", "incident", *options, "--dir", root, "--check", "responses"],
                           stdout=output, stderr=output, env={**os.environ, "VARIANT": variant})
samples = []
def read_cpu():
    names = {}
    for file in glob.glob(root + "/run/*.pid"):
        names[open(file).read().split()[0]] = re.sub(r"-\d+$", "", os.path.basename(file)[:-4])
    cpu = collections.Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        stat = open(f"/proc/{pid}/stat").read()
        if "(java)" in stat:
            fields = stat.rsplit(")", 1)[1].split()
            cpu[names.get(pid, "load")] += int(fields[11]) + int(fields[12])
    machine = open("/proc/stat").readline().split()
    cpu["idle"], cpu["steal"] = int(machine[4]) + int(machine[5]), int(machine[8])
    return cpu
while process.poll() is None:
    try:
        samples.append((time.time(), read_cpu()))
    except (OSError, IndexError):
        pass
    time.sleep(0.1)
text = open(root + ".out").read()
try:
    faults = [json.loads(line) for line in open(glob.glob(root + "/**/faults.jsonl", recursive=True)[0])]
    times = lambda fault: [value for value in fault.values() if isinstance(value, int)]
    start_ms = min(times(next(fault for fault in faults if fault["fault"] == "kill")))
    start = start_ms / 1000
    print(variant, *options[:1], [(fault["fault"], [t - start_ms for t in times(fault)]) for fault in faults[-2:]])
    events = collections.defaultdict(list)
    for name in ["b-store-*", "b-gateway-1", "witness-1", "edge-1", "log-replica-1"]:
        for file in glob.glob(f"{root}/logs/{name}.log"):
            for line in open(file):
                if line.startswith("{"):
                    record = json.loads(line)
                    offset = datetime.datetime.fromisoformat(record["time"][:26].rstrip("Z") + "+00:00").timestamp() - start
                    message = re.sub(r"\d+", "", record["message"])
                    if 0 < offset < 12 and "reach" not in message:
                        events[name[0] + name[2] + " " + message[:18]].append(offset)
    print("; ".join(f"{key} {min(v):.1f}" + (f"-{max(v):.1f}x{len(v)}" if len(v) > 1 else "") for key, v in sorted(events.items(), key=lambda item: min(item[1])))[:650])
    points = [min(samples, key=lambda sample: abs(sample[0] - start - half / 2)) for half in range(13)]
    for group in ["idle", "steal", "load", "edge", "b-gateway", "b-store", "log-replica", "network", "acquirers"]:
        print(group, *[round((b[1][group] - a[1][group]) / 100 / max(b[0] - a[0], 0.01), 1) for a, b in zip(points, points[1:])])
    sys.stdout.flush()
    subprocess.run([os.environ["JAVA_HOME"] + "/bin/java", "-cp", distribution + "/lib/*", os.path.dirname(__file__) + "/Timeline.java", root + "/benchmark.history", str(start_ms)], stderr=subprocess.DEVNULL)
    print(re.sub(r" +", " ", "; ".join(line for line in text.splitlines() if re.search(r"^\W*failed.checkout.seconds|^\W*failed.*late", line, re.I)))[:200])
except Exception as error:
    print(text[-1200:], repr(error))
shutil.rmtree(root, ignore_errors=True)
