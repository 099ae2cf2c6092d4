#!/usr/bin/env python3
"""Counts the packets with data that an idle cluster sends. Run it in a network namespace of its own, with JDK set to a JDK 25.

  idle.py LIB STORES GATEWAYS GROUPS PORTS
"""
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time

lib = sys.argv[1]
stores, gateways, groups, ports = map(int, sys.argv[2:])
here, work, jdk = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp(), os.environ["JDK"] + "/bin/"
path = f"{lib}/*:{work}"
subprocess.check_call([jdk + "javac", "-proc:none", "-cp", path, "-d", work, here + "/Many.java", here + "/Idle.java"])
java = [jdk + "java", "-Xmx1200m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:MaxDirectMemorySize=2g",
        "--enable-native-access=ALL-UNNAMED", "-cp", path]
ids = [str(n + 1) for n in range(stores + gateways)]
# Larger sets would run out of file descriptors.
of_stores = [ids[n:min(n + 4, stores)] for n in range(0, stores, 4)]
sets = of_stores + [ids[n:n + 16] for n in range(stores, len(ids), 16)]
servers = [subprocess.Popen([*java, "Many", work, str(stores), str(groups), "1", *some], stderr=subprocess.DEVNULL)
           for some in sets]
load = subprocess.Popen([*java, "Idle", str(stores), str(gateways), str(ports)], stdout=subprocess.PIPE,
                        stderr=subprocess.DEVNULL)


def counts() -> tuple[int, float]:
    names, values = [line.split() for line in open("/proc/net/netstat")][:2]
    ticks = sum(int(n) for p in servers for n in open(f"/proc/{p.pid}/stat").read().split(") ")[1].split()[11:13])
    return int(values[names.index("TCPOrigDataSent")]), ticks / 100


def sockets() -> dict[tuple[str, str], tuple[str, int, int]]:
    found = {}
    for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
        local, peer = line.split()[3:5]
        target = int(peer.rsplit(":", 1)[1]) - 28000
        if 0 < target <= len(ids):
            source = "process" if f"pid={load.pid}," in line else "gateway"
            source = "store" if any(f"pid={p.pid}," in line for p in servers[:len(of_stores)]) else source
            out, back = (int((re.findall(f"data_segs_{way}:(\\d+)", line) or [0])[0]) for way in ("out", "in"))
            found[local, peer] = (f"{source} to {'store' if target <= stores else 'gateway'}", out, back)
    return found


try:
    assert load.stdout and load.stdout.readline().strip() == b"connected"
    time.sleep(15)
    first, before = sockets(), counts()
    time.sleep(10)
    after, last = counts(), sockets()
    for kind in sorted({each[0] for each in last.values()}):
        pairs = [(now, first.get(key, (kind, 0, 0))) for key, now in last.items() if now[0] == kind]
        rates = [round(sum(now[way] - then[way] for now, then in pairs) / 10) for way in (1, 2)]
        print(f"{kind}: {len(pairs)} connections, {rates[0]} out and {rates[1]} back a second")
    print(f"{stores} stores, {gateways} gateways, {groups} groups: {(after[0] - before[0]) / 10 / len(ids):.0f} packets",
          f"a second for each server, {(after[1] - before[1]) / 10:.2f} cores")
finally:
    for process in [load, *servers]:
        process.kill()
        process.wait()
    shutil.rmtree(work)
