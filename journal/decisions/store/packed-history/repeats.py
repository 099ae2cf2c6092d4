#!/usr/bin/env python3
"""Prints how often a commit of the full `peak` meets a container that its file already has, by the number of commits in a file."""

import random

SHARES = [share for share in range(360) for _ in range(4 if share % 5 == 0 else 1)]


def pick() -> tuple[int, int]:
    return random.choice(SHARES), random.randrange(550) if random.random() < 0.5 else random.randrange(550, 5500)


for commits in 100_000, 200_000, 400_000, 1_000_000, 1_500_000, 3_000_000:
    print(commits, round(1 - len({pick() for _ in range(commits)}) / commits, 2))
