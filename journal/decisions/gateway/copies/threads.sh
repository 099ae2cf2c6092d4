#!/usr/bin/env bash
# Runs a tenth of peak on two gateways with one lane each, and prints the mean cores of their threads. Its arguments go to the benchmark.
set -euo pipefail
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
./hawser bench peak --scale 0.1 --gateways 2 --jvms 3 --secure --warmup 25s --duration 15s --keep "$folder/cluster" \
  --server-jvm=-XX:ActiveProcessorCount=3 "$@" >"$folder/out" 2>&1 &
until grep -q '^ *25 s' "$folder/out"; do
  kill -0 $!
  sleep 0.2
done
sample() {
  for pid in $(pgrep -f "$folder/cluster"); do
    if ! grep -qs objects /proc/"$pid"/task/*/comm && grep -qs lane-0 /proc/"$pid"/task/*/comm; then
      for task in /proc/"$pid"/task/*; do
        echo "$1 $(sed 's/^h[0-9]*-//; s/ /_/g' "$task/comm") $(cut -d' ' -f1 "$task/schedstat")" || true
      done
    fi
  done
}
{
  sample -1
  sleep 13
  sample 1
} >"$folder/samples"
wait $!
grep '^status.*[0-9]$\|^peak\|one more share' "$folder/out"
awk '{t[$2] += $1 * $3; all += $1 * $3} END {for (n in t) if (t[n] > 5e7) printf "%s %.3f, ", n, t[n] / 26e9; printf "all %.3f\n", all / 26e9}' "$folder/samples"
