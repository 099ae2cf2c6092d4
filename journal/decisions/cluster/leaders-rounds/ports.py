#!/usr/bin/env python3
"""Runs ports on real servers, and prints what a commit costs. Run it in a network namespace of its own, with JDK set to a JDK 25.

  ports.py LIB PORTS GROUPS GATEWAYS RATE [faults]

A port has three stores, and so many gateways and commits a second. With "faults", the stores of the last port then stand still for 30 ms in
every 100, and are then killed.
"""
import collections
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

lib = sys.argv[1]
ports, groups, gateways, rate = map(int, sys.argv[2:6])
here, work, jdk = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp(), os.environ["JDK"] + "/bin/"
path, stores = f"{lib}/*:{work}", 3 * ports
subprocess.check_call([jdk + "javac", "-proc:none", "-cp", path, "-d", work, here + "/../who-watches-whom/Many.java",
                       here + "/Load.java"])
java = [jdk + "java", "-Xmx3g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=4", "-XX:MaxDirectMemorySize=2g",
        "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", path]
ids = [str(n + 1) for n in range(stores + gateways * ports)]
sets = [ids[n:n + 3] for n in range(0, stores, 3)] + [ids[stores:]]
servers = [subprocess.Popen([*java, "Many", work, str(stores), str(groups), "1", *some], stderr=subprocess.DEVNULL)
           for some in sets]
load = subprocess.Popen([*java, f"-Dgroups={groups}", "Load", *map(str, [ports, stores, gateways, 40, rate, 0, "next", 0])],
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def tell() -> None:
    assert load.stdin
    print(file=load.stdin, flush=True)


def hear() -> str:
    assert load.stdout
    return str(load.stdout.readline().strip())


def sample() -> collections.Counter[tuple[str, str]]:
    nanos: collections.Counter[tuple[str, str]] = collections.Counter()
    for task in (task for server in servers for task in glob.glob(f"/proc/{server.pid}/task/*")):
        try:
            nanos[task, open(task + "/comm").read()] = int(open(task + "/schedstat").read().split()[0])
        except OSError:
            pass
    return nanos


def measure(name: str, stutters: bool = False) -> None:
    before = sample()
    tell()
    end = time.time() + 10
    while time.time() < end:
        if stutters:
            servers[ports - 1].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            servers[ports - 1].send_signal(signal.SIGCONT)
        time.sleep(0.07)
    used = sample() - before
    tell()
    calls = json.loads(hear())
    commits = calls["local"][0] - calls["local"][3]
    total = sum(n for (_, thread), n in used.items() if "Compiler" not in thread)
    leader = max(n for (_, thread), n in used.items() if re.match(r"h\d+-store", thread))
    print(f"{name}: {commits / 10:.0f} commits a second, {total / commits / 1e3:.0f} us each,",
          f"{leader / commits / 1e3:.1f} on the busiest store thread. Calls, p50, p99, failed: {calls}", flush=True)


try:
    assert hear() == "loaded"
    tell()
    assert hear() == "connected"
    tell()
    time.sleep(35)
    measure(f"{ports} ports, {groups} groups")
    if "faults" in sys.argv:
        measure("slow", stutters=True)
        servers[ports - 1].kill()
        measure("lost")
finally:
    for process in [load, *servers]:
        process.kill()
        process.wait()
    shutil.rmtree(work)
