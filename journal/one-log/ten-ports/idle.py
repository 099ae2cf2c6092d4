"""Starts real servers, leaves them idle, and prints each kind of thread's processor time and wake-ups.

Arguments: the folder of jars, a new folder for data, the first port, stores, gateways, groups.
"""

import collections
import glob
import subprocess
import sys
import time

lib, folder = sys.argv[1:3]
port, stores, gateways, groups = map(int, sys.argv[3:])
JAVA = ["java", "-Xmx300m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.05", "-cp", f"{lib}/*"]
CLI = [*JAVA, "dev.hawser.cli.HawserCommand"]


def settings(server: int) -> list[str]:
    seeds = [f"--seed={seed}=127.0.0.1:{port + seed}" for seed in range(1, stores + 1)]
    role = "store" if server <= stores else "gateway"
    return [f"--id={server}", f"--data={folder}/{server}", f"--listen=127.0.0.1:{port + server}", f"--set=roles={role}", *seeds]


def start(command: list[str]) -> subprocess.Popen[bytes]:
    time.sleep(0.4)
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def totals() -> collections.Counter[tuple[str, int]]:
    found: collections.Counter[tuple[str, int]] = collections.Counter()
    for number, server in enumerate(running[: stores + gateways]):
        for task in glob.glob(f"/proc/{server.pid}/task/*"):
            role = "store" if number < stores else "gateway"
            name = open(f"{task}/comm").read().strip().split("-", 1)[-1].rstrip("-0123456789")
            nanos, _, runs = map(int, open(f"{task}/schedstat").read().split())
            for key in (f"{role}s", f"{role}/{name}"):
                found.update({(key, 0): nanos, (key, 1): runs})
    return found


def measure(title: str) -> None:
    time.sleep(12)
    before = totals()
    time.sleep(5)
    used = totals() - before
    top = [key for (key, kind), _ in used.most_common(9) if kind == 0]
    print(title, "; ".join(f"{key} {used[key, 0] / 5e6:.0f} ms/s {used[key, 1] // 5} runs/s" for key in top), flush=True)


subprocess.run([*CLI, "init", *settings(1), f"--groups={groups}"], check=True, stdout=subprocess.DEVNULL)
running = [start([*CLI, "server", *settings(server)]) for server in range(1, stores + gateways + 1)]
try:
    measure(f"{groups} groups, no clients:")
    clients = subprocess.Popen([*JAVA, __file__.replace("idle.py", "IdleClients.java"), str(port + stores + 1), str(gateways)], stdout=subprocess.PIPE)
    running.append(clients)
    assert clients.stdout and clients.stdout.readline()
    measure(f"{groups} groups, idle clients:")
finally:
    for process in running:
        process.kill()
