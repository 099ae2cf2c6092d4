#!/usr/bin/env python3
"""Runs `hawser bench`, and prints its busiest threads, and what the leader's thread spends its time on.

Usage: profile.py LIBRARY-OF-ASYNC-PROFILER WARMUP-SECONDS BENCH-ARGUMENTS... The warm-up is a multiple of five.
"""

import collections
import glob
import os
import re
import subprocess
import sys
import tempfile
import time

SECONDS = 4
# A sample counts for the innermost of these.
PARTS = re.compile(
    r"Decider|Applier|turns/|store/feed/Feeds|Copies|Bundles|PlainAttempts\.add|AttemptScheduler|VoteRoutes|Batcher|Courier|ToGroup\.read"
    r"|Leader\.|Trace\.|StoreGroup|replication/|Outbox|SslHandler\.wrap|doWrite|Inbound|SslHandler\.decode|epollInReady|epollWait|eventFdWrite"
)
# These count with all that they call.
METHODS = re.compile(r"(?:turns/|leader/(?=Att|Leader|Vote))(\w+\.(?!lambda)\w+)")
library, warmup, *arguments = sys.argv[1:]
command = ["./hawser", "bench", *arguments, "--warmup", f"{warmup}s", "--duration", f"{SECONDS + 3}s"]
command.append(f"--server-jvm=-agentpath:{library}")
bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def sample():
    threads = {}
    for child in subprocess.getoutput(f"pgrep -P {bench.pid}").split():
        for task in glob.glob(f"/proc/{child}/task/*"):
            try:
                nanos = int(open(f"{task}/schedstat").read().split()[0])
                threads[task] = nanos, open(f"{task}/comm").read().strip(), child
            except OSError:
                pass  # The thread has ended.
    return threads


def report():
    _, leader, process = max(thread for thread in sample().values() if "-store-" in thread[1])
    jcmd = os.path.dirname(os.readlink(f"/proc/{process}/exe")) + "/jcmd"
    stacks = tempfile.NamedTemporaryFile("r")
    tell = [jcmd, process, "JVMTI.agent_load", library]
    subprocess.run([*tell, '"start,event=cpu,interval=1ms,threads"'], stdout=subprocess.DEVNULL)
    before = sample()
    time.sleep(SECONDS)
    after = sample()
    subprocess.run([*tell, f'"stop,collapsed,threads,file={stacks.name}"'], stdout=subprocess.DEVNULL)
    cores = collections.defaultdict(list)
    for task in after.keys() & before.keys():
        cores[re.sub(r"hawser-|[-# ]*\d*$", "", after[task][1])].append((after[task][0] - before[task][0]) / 1e9 / SECONDS)
    busiest = sorted(cores.items(), key=lambda kind: -max(kind[1]))[:12]
    print(*(f"{name} {max(used):.2f}/{sum(used):.1f};" for name, used in busiest))
    parts, methods = collections.Counter(), collections.Counter()
    for stack in stacks:
        if stack.startswith(f"[{leader} "):
            parts[["other", *PARTS.findall(stack)][-1]] += int(stack.split()[-1])
            for method in set(METHODS.findall(stack)):
                methods[method] += int(stack.split()[-1])
    total = sum(parts.values())
    for counts in parts, methods:
        print(leader, *(f"{name} {100 * count / total:.1f};" for name, count in counts.most_common(20)), flush=True)


for line in bench.stdout:
    if re.match(rf" *{warmup} s ", line):
        report()
    if re.match(r"Servers|Handoff|\w+: |" + os.environ.get("ALSO", "Load"), line):
        print(" ".join(line.split())[:130], flush=True)
