#!/usr/bin/env python3
"""Runs `hawser bench`, and prints its rate, its stages in ms, and the cores of its busiest threads (the busiest of a kind, and all).

Usage: threads.py WARMUP-SECONDS BENCH-ARGUMENTS... The warm-up is a multiple of five.
With TREE=REGEX it then profiles the busiest thread of that name, for which it needs
`mvn dependency:get -Dartifact=tools.profiler:async-profiler:4.1`.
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
import zipfile

SECONDS = 4
warmup, *arguments = sys.argv[1:]
scratch = tempfile.TemporaryDirectory()
times = ["--warmup", f"{warmup}s", "--duration", f"{SECONDS + 2}s"]
command = ["./hawser", "bench", *arguments, *times, "--json", f"{scratch.name}/report"]
bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def sample():
    threads = {}
    for child in subprocess.getoutput(f"pgrep -P {bench.pid}").split():
        for task in glob.glob(f"/proc/{child}/task/*"):
            try:
                threads[task] = int(open(f"{task}/schedstat").read().split()[0]), open(f"{task}/comm").read().strip()
            except OSError:
                pass  # The thread has ended.
    return threads


def tree(stacks, total):
    calls = collections.defaultdict(list)
    for frames, count in stacks:
        if frames:
            calls[frames[0]].append((frames[1:], count))
    parts = []
    for name, below in calls.items():
        own = sum(count for _, count in below)
        if own > 0.8 * sum(count for _, count in stacks):
            parts.append(tree(below, total) or name)
        elif own > total / 50:
            parts.append(f"{name} {100 * own // total}({tree(below, total)})".replace("()", ""))
    return " ".join(parts)


def profile(task):
    _, _, process, _, thread = task.split("/")
    jar = os.path.expanduser("~/.m2/repository/tools/profiler/async-profiler/4.1/async-profiler-4.1.jar")
    agent = zipfile.ZipFile(jar).extract("linux-x64/libasyncProfiler.so", scratch.name)
    jcmd = os.path.dirname(os.readlink(f"/proc/{process}/exe")) + "/jcmd"
    order = f'"start,event=cpu,interval=1ms,threads,collapsed,timeout={SECONDS},file={scratch.name}/stacks"'
    subprocess.run([jcmd, process, "JVMTI.agent_load", agent, order], stdout=subprocess.DEVNULL)
    return f"tid={thread}]"


profiled = None
for line in bench.stdout:
    if re.match(rf" *{warmup} s ", line):
        if wanted := os.environ.get("TREE"):
            profiled = profile(max((used, task) for task, (used, name) in sample().items() if re.search(wanted, name))[1])
        before = sample()
        time.sleep(SECONDS)
        cores = collections.defaultdict(list)
        for task, (used, name) in sample().items():
            cores[re.sub(r"hawser-|^h\d+-|[-# ]*\d*$", "", name)].append((used - before.get(task, [0])[0]) / 1e9 / SECONDS)
        busiest = sorted(cores.items(), key=lambda kind: -sum(kind[1]))[:13]
        print(*(f"{name[:9]} {max(used):.2f}/{sum(used):.2f};" for name, used in busiest))
if profiled:
    lines = [line.rsplit(" ", 1) for line in open(f"{scratch.name}/stacks") if profiled in line]
    ours = re.compile(r"dev/hawser/[\w/]*/(?:\w+\$)?(\w+\.\w+)(?=;|$)|;(epoll_\w+|eventfd_write|\w*send\w*|Unsafe_Unpark)(?=;|$)")
    stacks = [(["".join(found) for found in ours.findall(stack)], int(count)) for stack, count in lines]
    print(tree(stacks, sum(count for _, count in stacks))[:1250])
report = json.load(open(f"{scratch.name}/report"))
stages = report["stages"].get("move") or report["stages"]["status"]
print(*(f"{name} {stage['meanMs']:.2f};" for name, stage in stages.items() if stage["meanMs"] >= 0.05))
rate, servers = report["commitsPerSecond"], report["serverCores"]
print(
    f"{rate:.0f}/s; {servers:.2f} cores, {1e6 * servers / rate:.1f} us; drivers {report['driverCores']:.1f};",
    f"{report['attemptsPerCommit']:.2f} runs; p99 {report.get('worstVisibleP99Ms')}; {report['violations']} violations",
)
