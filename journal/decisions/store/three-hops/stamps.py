#!/usr/bin/env python3
"""turns-stamps.py SKIP_SECONDS FILE...: each stamp's count a second, mean and mean p99 (ms) with each of the turns' switches off and on."""
import sys, collections
rows = [(int(w[1]), w[2], *map(int, w[3:6])) for f in sys.argv[2:] for l in open(f, errors="replace") if "XT " in l and len(w := l[l.index("XT "):].split()) == 6]
first = min(r[0] for r in rows) + int(sys.argv[1]) // 2
rows = [r for r in rows if r[0] >= first]
names = {1: "three hops", 2: "races", 3: "entries by shortcut", 4: "yield", 5: "no ticket at a first loss"}
print(f"{'':22}" + "".join(f"| {n + ' off; on':40}" for n in names.values()))
for name in sorted({r[1] for r in rows}):
    out = f"{name:22}"
    for bit in names:
        out += "|"
        for on in 0, 1:
            rs = [r for r in rows if r[1] == name and r[0] >> bit & 1 == on]; n = sum(r[2] for r in rs) or 1
            seconds = 2 * len({r[0] for r in rows if r[0] >> bit & 1 == on}) or 1
            out += f" {n / seconds:5.0f} {sum(r[2] * r[3] for r in rs) / n / 1e3:6.2f} {sum(r[2] * r[4] for r in rs) / n / 1e3:6.1f} "
    print(out)
