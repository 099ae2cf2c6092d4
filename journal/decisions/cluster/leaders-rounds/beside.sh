#!/usr/bin/env bash
# Runs a tenth of a port in group 1 of three stores and three gateways, and prints the processor time for a commit.
#
#   beside.sh LAUNCHER GROUPS
set -euo pipefail
hawser=$1 work=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}"; rm -rf "$work"' EXIT
gateways=127.0.0.1:6004,127.0.0.1:6005,127.0.0.1:6006
for id in 1 2 3 4 5 6; do
  options=(--id "$id" --data "$work/$id" --listen "127.0.0.1:600$id" --set memory=1200m)
  options+=(--seed "1=127.0.0.1:6001,2=127.0.0.1:6002,3=127.0.0.1:6003")
  ((id <= 3)) || options+=(--set roles=gateway)
  ((id > 1)) || "$hawser" init "${options[@]}" --groups "$2" >/dev/null
  "$hawser" server "${options[@]}" >"$work/$id.log" 2>&1 &
  pids+=($!)
done
until "$hawser" colocate set port 'bench/*' --group 1 -c $gateways >/dev/null 2>&1; do sleep 1; done
"$hawser" bench peak --scale 0.1 --jvms 1 --connect $gateways --warmup 0s --duration 75s >"$work/bench.log" 2>&1 &
pids+=($!)
sample() {
  until grep -q "^ *$1 s " "$work/bench.log"; do sleep 0.1; done
  for pid in "${pids[@]:0:6}"; do
    for task in /proc/"$pid"/task/*; do echo "$task $(cut -d' ' -f1 "$task/schedstat") $(<"$task/comm")"; done
  done 2>/dev/null >"$work/$1" || true
}
sample 50
sample 70
commits=$(awk '$2 == "s" && $1 > 50 && $1 <= 70 { gsub(",", ""); sum += 5 * $3 } END { print sum }' "$work/bench.log")
awk -v commits="$commits" 'NR == FNR { before[$1] = $2; next }
  !/Compiler/ { used = $2 - before[$1]; all += used; if (/-store-/ && used > leader) leader = used }
  END { printf "%d commits a second, %.0f us each, %.1f us on the leader'\''s thread\n", commits / 20, all / commits / 1e3, leader / commits / 1e3 }' "$work/50" "$work/70"
