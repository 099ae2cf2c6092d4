#!/usr/bin/env bash
# Runs one trial of the feed: trial.sh DISTRIBUTION FOLDER PORT NAME. The trials are in trials.txt.
here=$(dirname "$(realpath "$0")") dist=$1 port=$3 pids=() consumers=() extra=()
mkdir -p "$2" && cd "$2" || exit
export HAWSER_CONNECT=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
light=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
trap 'kill -9 "${pids[@]}" "${consumers[@]}" 2>/dev/null' EXIT
hawser() { echo "$SECONDS s: $*" >&2; HAWSER_JAVA_OPTS="-Xmx1g ${light[*]}" timeout 90 "$dist/hawser" "$@"; }
serve() {
  for i; do
    HAWSER_JAVA_OPTS="-Dhawser.warmUp=false ${light[*]}" "$dist/hawser" server --config "$i.toml" "${extra[@]}" >>"$i.log" 2>&1 &
    pids[i]=$!
  done
}
crash() { for i; do kill -9 "${pids[i]}"; done; for i; do wait "${pids[i]}" 2>/dev/null; unset "pids[i]"; done; echo "$SECONDS s: killed $*"; }
ready() {
  for i; do
    for _ in $(seq 200); do curl -sf "http://127.0.0.1:$((port + 10 + i))/ready" >/dev/null && continue 2; sleep .3; done
    echo "$i is NOT READY"
  done
}
configure() {
  for i; do
    printf "id = $i\nlisten = '127.0.0.1:%d'\ndata = 'disk$i/data'\nmemory = '${MEMORY:-700m}'\nmonitor.listen = '127.0.0.1:%d'\n" $((port + i)) $((port + 10 + i)) >"$i.toml"
    for j in 1 2 3; do echo "seeds.$j = '127.0.0.1:$((port + j))'"; done >>"$i.toml"
    printf '%b\n' "${SETTINGS:-}" >>"$i.toml"
  done
}
cluster() { configure 1 2 3; hawser init --config 1.toml --replicas 3 --groups "$1" >/dev/null; serve 1 2 3; ready 1 2 3; }
load() { rm -f stop; java "${light[@]}" -Xmx1g -cp "$dist/lib/*" "$here/Load.java" "$HAWSER_CONNECT" "$@" >"load$1.out" 2>>load.err & pids[20]=$!; }
unload() { touch stop; wait "${pids[20]}"; unset "pids[20]"; }
consume() {
  java "${light[@]}" -Xmx1g -cp "$dist/lib/*" "$here/Consume.java" "$HAWSER_CONNECT" >java.feed 2>java.err &
  consumers+=($!)
  node --experimental-websocket "$here/consume.mjs" "$HAWSER_CONNECT" >ts.feed 2>ts.err &
  consumers+=($!)
}
finish() {
  unload
  touch end
  hawser changes --consumer late --until-now 'yard/*' >>command.feed
  for pid in "${consumers[@]}"; do timeout 30 tail --pid "$pid" -f /dev/null || echo "a consumer is STUCK"; done
  hawser status | grep -vE '^([0-9]|$|GROUP|SERVER)'
  python3 "$here/compare.py"
  echo "$SECONDS s: done"
}
# shellcheck source=/dev/null
source "$here/trials.txt"
"$4"
