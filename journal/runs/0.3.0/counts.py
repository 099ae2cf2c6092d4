#!/usr/bin/env python3
"""Counts the size of the product at some commits, and prints a table for counts.md.

    journal/runs/0.3.0/counts.py [--list ROW] [COMMIT...]      default: version 0.2.0 and HEAD

With --list, it prints what it has counted for the rows whose names contain ROW. It reads commits, so uncommitted changes do not count.
"""

import io
import re
import statistics
import subprocess
import sys
import tarfile
from pathlib import Path

# The folders have moved since 0.2.0, so each pattern has the old places and the new.
LIBRARY_AND_SERVER = r"(kernel|net|client|replication|server|core/\w+|client/java|server/(?!launch/)\w+)/src/main/java/"
AROUND_THEM = r"(cli|launch|metrics|testkit|server/launch|client/(?!java/)[\w-]+)/src/main/java/"
TYPESCRIPT = r"(web/client|client/typescript)/src/"
TUNING_RECORDS = "ClientTuning ConnectionTuning Silence StoreSettings GatewaySettings AffinitySettings ReplicationSettings BalanceSettings".split()

CONSTANT = r"static final (?:byte|short|int|long|float|double|Duration) ([A-Z][A-Z0-9_]*) ="
FIXED_TIME = r"(?<!_PER)_(NANOS|MICROS|MILLIS|SECONDS)$"
MULTIPLE_OF_A_TUNABLE = r"_(TICKS|TIMEOUTS)$"


def read(commit):
    """Returns the text of each source file and document of the commit, by path."""
    archive = subprocess.check_output(["git", "archive", commit], cwd=Path(__file__).resolve().parents[3])
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        return {
            entry.name: tar.extractfile(entry).read().decode()
            for entry in tar
            if entry.isfile() and entry.name.endswith((".java", ".ts", ".tsx", ".md"))
        }


def without_comments(text):
    return re.sub(r"(?m)^\s*(/\*|\*|//).*$", "", text)


def count(files):
    """Returns each row's number, or the list of what it counts."""

    def under(pattern):
        return {
            path: text
            for path, text in files.items()
            if re.match(pattern, path) and not path.endswith(("-info.java", ".md"))
        }

    def find(pattern, sources):
        return [
            f"{Path(path).stem}.{found}"
            for path, text in sources.items()
            for found in re.findall(pattern, without_comments(text))
        ]

    def lines(sources):
        return sum(text.count("\n") for text in sources.values())

    java, typescript = under(LIBRARY_AND_SERVER), under(TYPESCRIPT)
    constants = find(CONSTANT, java)
    sizes = [text.count("\n") for text in java.values()]
    names = [Path(path).stem for path in java]
    tunables = [
        f"{record}.{field}"
        for record in TUNING_RECORDS
        for text in java.values()
        for fields in re.findall(rf"public record {record}\(([^)]*)\)", text)
        for field in re.findall(r"\b(?:int|long|double) (\w+)", fields)
    ]
    parts = {
        "the gateway": "/server/gateway/",
        "the store": "/server/(store|safety|shares)/",
        "replication": "/replication/",
        "the client's API, mapping and collections": r"(/client/(mapping|values|collections)/|/hawser/\w+\.java)",
        "the client's transactions": "/client/(transaction|safety)/",
    }
    return {
        "Tunables: numbers in the parts' records": tunables,
        "Named numeric constants": constants,
        "... that are fixed times": [name for name in constants if re.search(FIXED_TIME, name)],
        "... that count ticks or election timeouts": [name for name in constants if re.search(MULTIPLE_OF_A_TUNABLE, name)],
        "Named numeric constants in TypeScript": find(r"const ([A-Z][A-Z0-9_]*) = \(?-?\d", typescript),
        "Invariants": find(r"(?<!void )\b(invariant)\(", java),
        "Terms in the glossary": re.findall(r"(?m)^\| (?!Term)([A-Z][^|]*) \| \S", files.get("docs/glossary.md", "")),
        "Class names that are used twice or more": sorted({name for name in names if names.count(name) > 1}),
        "Files of the Java library and the server": list(java),
        "... their lines": lines(java),
        "... without comments, imports and blank lines": sum(
            len(re.findall(r"(?m)^(?!import |package )[ \t]*\S", without_comments(text))) for text in java.values()
        ),
        "... lines in the packages named `safety`": lines({path: text for path, text in java.items() if "/safety/" in path}),
        **{
            f"... lines of {part}": lines({path: text for path, text in java.items() if re.search(pattern, path[path.index("/dev/"):])})
            for part, pattern in parts.items()
        },
        "... lines of the median file": int(statistics.median(sizes)),
        "... lines of the longest file": max(sizes),
        "Lines of the TypeScript client": lines(typescript),
        "Lines of the command, launcher, test kit and integrations": lines(under(AROUND_THEM)),
    }


def main(arguments):
    listed = None
    if arguments[:1] == ["--list"]:
        listed, arguments = arguments[1], arguments[2:]
    commits = [
        subprocess.check_output(["git", "rev-parse", "--short", name], text=True).strip()
        for name in arguments or ["1817023", "HEAD"]
    ]
    columns = [count(read(commit)) for commit in commits]
    if listed:
        for commit, column in zip(commits, columns):
            for row, counted in column.items():
                if listed in row:
                    print(f"{commit}: {row}:", " ".join(counted) if isinstance(counted, list) else counted)
        return
    print("| | " + " | ".join(f"`{commit}`" for commit in commits) + " |")
    print("|---" * (len(commits) + 1) + "|")
    for row in columns[0]:
        numbers = [len(column[row]) if isinstance(column[row], list) else column[row] for column in columns]
        print(f"| {row} | " + " | ".join(f"{number:,}" for number in numbers) + " |")


if __name__ == "__main__":
    main(sys.argv[1:])
