#!/usr/bin/env python3
"""restart-tls.py CORES SECURITY FOLDER LAUNCHER...: starts three empty stores again while 400 callers from 20 addresses dial each, as shortcuts do.

For each launcher in turn it prints the seconds from the last store's listening until a leader, and the TLS threads' core-seconds until then.
"""

import asyncio
import glob
import os
import random
import shutil
import ssl
import subprocess
import sys
import time

CORES, SECURITY, FOLDER = sys.argv[1:4]
STORES = 1, 2, 3
TLS = ssl.create_default_context(cafile=f"{SECURITY}/authority.pem")


def settings(store: int) -> list[str]:
    files = {"certificate": "server.pem", "key": "server.key", "authority": "authority.pem", "token-key": "token-keys.json"}
    own = ["--id", str(store), "--data", f"{FOLDER}/{store}", "--listen", f"127.0.0.1:{3600 + store}", "--set=memory=600m"]
    own += [f"--set=security.{key}={SECURITY}/{name}" for key, name in files.items()]
    own += ["--set=security.token-audience=" + text(f"{SECURITY}/token-audience").strip()]
    return own + [f"--seed={other}=127.0.0.1:{3600 + other}" for other in STORES]


def text(name: str) -> str:
    with open(name) as file:
        return file.read()


async def call(store: int, source: int, done: list[int]) -> None:
    while True:
        await asyncio.sleep(random.uniform(2, 4))
        try:
            dial = asyncio.open_connection("127.0.0.1", 3600 + store, ssl=TLS, local_addr=(f"127.0.1.{source}", 0))
            (await asyncio.wait_for(dial, 3))[1].transport.abort()
            done.append(store)
        except OSError:
            pass


async def run(launcher: str, callers: int) -> None:
    done: list[int] = []
    tasks = [asyncio.create_task(call(store, 1 + i % 20, done)) for store in STORES for i in range(callers)]
    command = ["taskset", "-c", CORES, launcher, "server"]
    servers = [subprocess.Popen(command + settings(s), stdout=open(f"{FOLDER}/log{s}", "w"), stderr=subprocess.STDOUT) for s in STORES]
    try:
        times = []
        for word, count in ("listens on", 3), ("leads group 1", 1):
            while "".join(text(f"{FOLDER}/log{store}") for store in STORES).count(word) < count:
                await asyncio.sleep(0.05)
            times.append(time.time())
        threads = [t for server in servers for t in glob.glob(f"/proc/{server.pid}/task/*") if "tls" in text(f"{t}/comm")]
        used = sum(int(text(f"{t}/schedstat").split()[0]) for t in threads) / 1e9
        print(f"{launcher}, {callers} callers: a leader after {times[1] - times[0]:.1f} s, {len(done)} handshakes, {used:.1f} core-seconds", flush=True)
        await asyncio.sleep(2)
    finally:
        for task in tasks:
            task.cancel()
        for server in servers:
            server.kill()
            server.wait()


shutil.rmtree(FOLDER, ignore_errors=True)
os.makedirs(FOLDER)
subprocess.run([sys.argv[4], "init", *settings(1)], check=True, stdout=subprocess.DEVNULL)
asyncio.run(run(sys.argv[4], 0))
for each in sys.argv[4:]:
    asyncio.run(run(each, 400))
shutil.rmtree(FOLDER)
