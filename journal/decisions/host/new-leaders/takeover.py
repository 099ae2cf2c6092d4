#!/usr/bin/env python3
"""Runs `hawser bench peak` with a frozen leader, and prints what the seconds around the election cost its successor.

Usage: takeover.py BENCH-ARGUMENTS... With STORE_CORES=N, each store gets N cores of its own once the load has begun.
"""

import collections
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time

result = tempfile.NamedTemporaryFile("r")
output = tempfile.NamedTemporaryFile("w+")
command = ["./hawser", "bench", "peak", "--fault", "freeze-server", "--json", result.name, *sys.argv[1:]]
bench = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)


def threads():
    for child in subprocess.getoutput(f"pgrep -P {bench.pid}").split():
        for task in glob.glob(f"/proc/{child}/task/*"):
            try:
                seconds = int(open(f"{task}/schedstat").read().split()[0]) / 1e9
                yield child, int(os.path.basename(task)), open(f"{task}/comm").read().strip(), seconds
            except OSError:
                pass  # The thread has ended.


def confine(stores, count):
    cores = sorted(os.sched_getaffinity(0))
    for child in {thread[0] for thread in threads()}:
        own = cores[stores.index(child) * count :][:count] if child in stores else cores[len(stores) * count :]
        subprocess.run(["taskset", "-apc", ",".join(map(str, own)), child], stdout=subprocess.DEVNULL)


KINDS = {"thread": "-store-", "C1": "C1 Comp", "C2": "C2 Comp"}
seconds, last, stores = [], {}, []
while bench.poll() is None:
    time.sleep(1 - time.time() % 1)
    used = collections.Counter()
    for child, task, name, total in threads():
        for kind in (kind for kind, part in KINDS.items() if part in name):
            used[child, kind] += total - last.get(task, 0)
        last[task] = total
    seconds.append(used)
    if not stores and re.search(r"^ *\d+ s ", open(output.name).read(), re.MULTILINE):
        stores = sorted({child for child, _, name, _ in threads() if "-objects-" in name})
        if "STORE_CORES" in os.environ:
            confine(stores, int(os.environ["STORE_CORES"]))
        seconds.clear()

if not os.path.getsize(result.name):
    sys.exit(open(output.name).read()[-1500:])
report = json.load(open(result.name))
frozen = next(i for i, used in enumerate(seconds) if any(used[store, "thread"] == 0 for store in stores))
around = seconds[frozen - 3 : frozen + 7]
successor = max(stores, key=lambda store: sum(used[store, "thread"] for used in around[3:6]))
print("before", round(100 * max(around[1][store, "thread"] for store in stores)), end="; ")
for kind in KINDS:
    print(kind, *(round(100 * used[successor, kind]) for used in around), end="; ")
others = [sum(spent for (child, kind), spent in used.items() if child not in stores and kind == "C2") for used in around]
print("other C2", *(round(100 * spent) for spent in others), end="; ")
strike = int(report["durationSeconds"] / 3)
timeline = [second for second in report["timeline"] if strike - 2 <= second["second"] < strike + 8]
print("\n k/s", *(second["commits"] // 1000 for second in timeline), end="; ")
print("p99", *(round(min(9999, float(second.get("visibleP99Ms") or 0))) for second in timeline), end="; ")
print("unfinished", report["unfinished"], "violations", report["violations"])
earlier = [float(second.get("visibleP99Ms") or 0) for second in report["timeline"] if second["second"] < strike - 2]
print(" earlier p99, the worst of each 3 s", *(round(min(9999, max(earlier[i : i + 3]))) for i in range(0, len(earlier), 3)))
