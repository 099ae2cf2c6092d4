#!/usr/bin/env bash
# Usage, from the repository's root, with retry-and-backoff.patch applied:
#   journal/decisions/store/turns/sweep.sh MODE WRITERS... >> journal/decisions/store/turns/curves.csv
set -euo pipefail
mode=$1
shift
json=$(mktemp)
trap 'rm -f "$json"' EXIT
for writers in "$@"; do
  HAWSER_LOSERS=$mode ./hawser bench storm --writers "$writers" --warmup 10s --duration 10s --json "$json" >/dev/null 2>&1
  python3 - "$json" "$mode" "$writers" <<'PYTHON'
import json, sys
run = json.load(open(sys.argv[1]))
run.setdefault("jain", 1)  # The report has none for a single writer.
keys = ["commitsPerSecond", "jain", "attemptsPerCommit", "maxWaitMs", "unfinished", "violations"]
print(*sys.argv[2:], *(run.get(key, "") for key in keys), sep=",")
PYTHON
done
