#!/usr/bin/env bash
# How long others' commits wait beside large commits and opens. With a number of commits, it instead loads 2 million containers,
# makes those commits, kills all stores, and times their return. Run it at the root of a built clone.
set -eu
work=$(mktemp -d)
lib=$(echo verify/tools/target/hawser-*/hawser-*/lib)
java=$(dirname "$(find /usr/lib/jvm -name javac | sort | tail -1)")
cluster() { ./hawser cluster "$@" --folder "$work/cluster" >/dev/null; }
part() { exec "$java/java" -Xmx4g --enable-native-access=ALL-UNNAMED -cp "$work:$lib/*" Stalls "127.0.0.1:$1" "${@:2}" 2>&1; }
trap 'cluster down --delete; rm -rf "$work"' EXIT
"$java/javac" -proc:none -d "$work" -cp "$lib/*" journal/decisions/store/one-log-deciding/Stalls.java
cluster up --groups 1 --gateways 2 --port 11000 --set memory="${MEMORY:-8g}" ${OPTION:+--jvm-option="$OPTION"}
mapfile -t ports < <(./hawser status --connect 127.0.0.1:11000 | sed -nE 's/.*:([0-9]+) +gateway .*/\1/p')
part "${ports[0]}" probe &
probe=$!
sleep 2
pids=()
if [[ $# == 0 ]]; then
  (part "${ports[1]}" large)
  (part "${ports[1]}" steady)
  for _ in 1 2 3 4; do
    part "${ports[0]}" open &
    pids+=($!)
  done
  wait "${pids[@]}"
  kill $probe
  exit
fi
for first in 0 90 180 270; do
  part "${ports[first / 90 % 2]}" port $first $(($1 / 4)) &
  pids+=($!)
done
wait "${pids[@]}"
kill $probe
find "$work/cluster" -name '*pid' | sort | head -3 | while read -r file; do kill -9 "$(grep -oE '^[0-9]+' "$file")"; done
sleep 2
du -sm "$work"/cluster/*1/data/group-1*
echo "$(date +%s%3N) starting"
cluster up ${OPTION:+--jvm-option="$OPTION"} &
until (part "${ports[0]}" once) | grep -v failed | grep committed; do :; done
wait
grep -hE 'listens|leads group 1' "$work"/cluster/*/server.log | sort | tail -4
