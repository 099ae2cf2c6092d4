#!/usr/bin/env python3
"""Runs `hawser bench`, and prints the cores and the wake-ups a second of each kind of the servers' threads.

Usage: threads.py WARMUP-SECONDS BENCH-ARGUMENTS... The warm-up is a multiple of five.
"""
import collections, glob, re, subprocess, sys, time

SECONDS = 5
warmup = sys.argv[1]
command = ["./hawser", "bench", *sys.argv[2:], "--warmup", f"{warmup}s", "--duration", f"{SECONDS + 1}s"]
bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def sample():
    threads = {}
    for child in subprocess.getoutput(f"pgrep -P {bench.pid}").split():
        own = {}
        for task in glob.glob(f"/proc/{child}/task/*"):
            try:
                own[task] = open(f"{task}/comm").read().strip(), *map(int, open(f"{task}/schedstat").read().split())
            except OSError:
                pass  # The thread has ended.
        if any(name.endswith("-control") for name, *_ in own.values()):
            threads |= own
    return threads


for line in bench.stdout:
    if re.match(rf" *{warmup} s ", line):
        before = sample()
        time.sleep(SECONDS)
        cores, runs = collections.Counter(), collections.Counter()
        for task, (name, nanos, _, count) in sample().items():
            kind = re.sub(r"^h[1-3]-|[-# ]*\d*$", "", re.sub(r"^h[4-9]-", "g-", name))
            _, nanos_before, _, count_before = before.get(task, ("", 0, 0, 0))
            cores[kind] += (nanos - nanos_before) / 1e9 / SECONDS
            runs[kind] += (count - count_before) / SECONDS
        print(*(f"{kind} {used:.2f} ({runs[kind]:.0f});" for kind, used in cores.most_common(18)), flush=True)
    if re.match(r" *\d+ s  |Servers|Load  |\w+: ", line):
        print(" ".join(line.split()), flush=True)
