#!/usr/bin/env python3
"""Runs a quarter of `peak` for 41 minutes, and prints each server's live heap and folder in MiB every two minutes.

Usage: heap.py HAWSER FOLDER. The folder receives the servers' files, their class histograms and the report.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

hawser, folder = sys.argv[1], Path(sys.argv[2])
folder.mkdir()
log = folder / "bench.log"
command = "bench peak --scale 0.25 --gateways 3 --warmup 60s --duration 40m --set history.size=2g"
heaps = ["--server-jvm=-Xmx1500m", "--driver-jvm=-Xmx8700m", "--driver-jvm=-XX:+UseG1GC"]
files = ["--keep", str(folder / "cluster"), "--json", str(folder / "report.json")]
bench = subprocess.Popen([hawser, *command.split(), *heaps, *files], stdout=log.open("w"), stderr=subprocess.STDOUT)
while not re.search(r"^ *5 s ", log.read_text(), re.M) and bench.poll() is None:
    time.sleep(1)
start = time.monotonic() - 5
for minute in range(2, 41, 2):
    time.sleep(max(0, start + 60 * minute - time.monotonic()))
    cells = []
    for process in subprocess.getoutput(f"pgrep -P {bench.pid}").split():
        if home := re.search(rf"{folder}/cluster/([^/\0]+)", Path(f"/proc/{process}/cmdline").read_text()):
            jcmd = Path(f"/proc/{process}/exe").resolve().with_name("jcmd")
            classes = subprocess.check_output([jcmd, process, "GC.class_histogram"], text=True)
            (folder / f"{home[1]}-{minute}.txt").write_text(classes)
            disk = subprocess.getoutput(f"du -sm {home[0]} 2>/dev/null").split()[0]
            cells.append(f"{home[1]} {int(classes.split()[-1]) / 2**20:.1f} {disk}")
    print(minute, *sorted(cells), sep="; ", flush=True)
