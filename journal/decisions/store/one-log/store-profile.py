#!/usr/bin/env python3
"""Runs `hawser bench` with async-profiler in the servers, and prints what a commit costs each thread, in microseconds.

Usage: store-profile.py ROOT LEAST BENCH-ARGUMENTS... It then prints the calls below the frame ROOT in the leader's server that cost at
least LEAST. It needs `mvn dependency:get -Dartifact=tools.profiler:async-profiler:4.1`.
"""
import collections, json, os, re, subprocess, sys, tempfile, time, zipfile

WARMUP, SECONDS = 14, 8
root, least, arguments = sys.argv[1], float(sys.argv[2]), sys.argv[3:]
with tempfile.TemporaryDirectory() as scratch:
    jar = os.path.expanduser("~/.m2/repository/tools/profiler/async-profiler/4.1/async-profiler-4.1.jar")
    agent = zipfile.ZipFile(jar).extract("linux-x64/libasyncProfiler.so", scratch)
    times = ["--warmup", f"{WARMUP}s", "--duration", f"{SECONDS + 2}s"]
    files = ["--keep", f"{scratch}/keep", "--json", f"{scratch}/report"]
    bench = subprocess.Popen(["./hawser", "bench", *arguments, *times, *files], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    before = []
    for line in bench.stdout:
        before.append(line)
        if "warm" in line.lower():
            break
    else:
        sys.exit("".join(before[-9:]))
    time.sleep(WARMUP - int(re.search(r"\d+", line)[0]))
    servers = subprocess.getoutput(f"pgrep -P {bench.pid} -f keep/").split()
    jcmd = os.path.dirname(os.readlink(f"/proc/{bench.pid}/exe")) + "/jcmd"
    order = f"start,event=ctimer,interval=5ms,threads,collapsed,timeout={SECONDS}"
    for pid in servers:
        subprocess.Popen([jcmd, pid, "JVMTI.agent_load", agent, f'"{order},file={scratch}/{pid}"'], stdout=subprocess.DEVNULL)
    rest = bench.communicate()[0]
    if not os.path.exists(f"{scratch}/report"):
        sys.exit(rest[-1500:])
    report = json.load(open(f"{scratch}/report"))
    profiles = [[line.rsplit(" ", 1) for line in open(f"{scratch}/{pid}")] for pid in servers]

micros = 5000 / SECONDS / report["commitsPerSecond"]


def by_thread(profile):
    costs = collections.Counter()
    for stack, count in profile:
        costs[re.sub(r"^h\d+-|[-# ]*\d* tid.*", "", stack[1:])[:10]] += int(count) * micros
    return costs


def show(stacks, depth):
    calls = collections.defaultdict(list)
    for frames, cost in stacks:
        if frames:
            calls[frames[0]].append((frames[1:], cost))
    for name, below in sorted(calls.items(), key=lambda call: -sum(cost for _, cost in call[1])):
        own = sum(cost for _, cost in below)
        if own > 0.85 * sum(cost for _, cost in stacks):
            show(below, depth)
        elif own >= least:
            print(f"{' ' * depth}{own:.2f} {name[-32:]}")
            show(below, depth + 1)


profiles.sort(key=lambda profile: -by_thread(profile)["store"])
frames_of = lambda stack: [frame.split("/")[-1] for frame in stack.split(root, 1)[1].split(";")[1:] if "$$Lambda" not in frame]
show([(frames_of(stack), int(count) * micros) for stack, count in profiles[0] if root in stack], 0)
for profile in profiles[:3]:
    print(*(f"{name} {cost:.2f}," for name, cost in by_thread(profile).most_common(8)))
print(*(f"{key} {report.get(key)}" for key in ("commitsPerSecond", "violations", "serverCores", "attemptsPerCommit", "longestStallMs")))
