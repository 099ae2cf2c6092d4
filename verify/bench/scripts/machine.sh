#!/usr/bin/env bash
# Plays one machine's role in a benchmark across machines. Start it on all of them at about the same time, with the same
# arguments but for --me. It makes a new cluster, runs the workload, and stops all that it started. Afterwards, collect
# every machine's --out folder and give them to table.py.
#
#   machine.sh --me HOST --stores HOSTS [--gateways HOSTS] --drivers HOSTS --data FOLDER --out FOLDER [OPTION...] \
#     -- WORKLOAD [OPTIONS OF BENCH...]
#
#   --hawser FILE       the launcher of the build to run; by default that of this clone
#   --security FOLDER   use TLS and tokens, with what 'hawser security init --hosts ...' made
#   --set KEY=VALUE     a setting for every server; --store-set and --gateway-set are for one kind. Repeatable
#   --init OPTION       an option for 'hawser init', such as --groups=6. Repeatable
#   --server-jvm OPTION an option for the servers' JVMs. Repeatable
#   --fault NAME        as for bench. slow-server needs root, a C compiler and iproute2 on the stores. With add-stores,
#                       the cluster is founded on the first half of the stores, and the others start under load
#   --all-addresses     give processes the stores' addresses too, and not only the gateways'
#
# HOSTS are separated by commas. The servers have the ids from 1, in that order.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
source "$here/delay-line.sh"
readonly PORT=7400 FLOOR_PORT=7450 MONITOR_PORT=7490 SLOW_MICROS=10000 ROUTES=7400
readonly SMALL_JVM="-XX:+UseSerialGC -Xmx128m"

usage() { sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2; }

hawser=$here/../../../hawser me='' data='' out='' security='' fault='' all_addresses='' server_jvm=''
stores=() gateways=() drivers=() store_settings=() gateway_settings=() init=()
while (($#)) && [[ $1 != -- ]]; do
  case $1 in
    --me) me=$2 ;;
    --stores) IFS=, read -ra stores <<<"$2" ;;
    --gateways) IFS=, read -ra gateways <<<"$2" ;;
    --drivers) IFS=, read -ra drivers <<<"$2" ;;
    --data) data=$2 ;;
    --out) out=$2 ;;
    --hawser) hawser=$2 ;;
    --security) security=$(realpath "$2") ;;
    --set) store_settings+=("--set=$2") gateway_settings+=("--set=$2") ;;
    --store-set) store_settings+=("--set=$2") ;;
    --gateway-set) gateway_settings+=("--set=$2") ;;
    --init) init+=("$2") ;;
    --server-jvm) server_jvm+=" $2" ;;
    --fault) fault=$2 ;;
    --all-addresses) all_addresses=1 && shift && continue ;;
    *) usage ;;
  esac
  shift 2
done
[[ $# -ge 2 && $me && $data && $out && ${stores[*]} && ${drivers[*]} ]] || usage
workload=("${@:2}")
servers=("${stores[@]}" "${gateways[@]}")
founders=("${stores[@]}") server=''
[[ $fault != add-stores ]] || founders=("${stores[@]:0:(${#stores[@]} + 1) / 2}")
first_servers=("${founders[@]}" "${gateways[@]}")

# index_of HOST LIST...: prints the host's place in the list, from 0, or nothing.
index_of() {
  local i=0 host
  for host in "${@:2}"; do
    [[ $host != "$1" ]] || echo $i
    i=$((i + 1))
  done
}

address_of() { getent ahostsv4 "$1" | awk '{ print $1; exit }'; }

prepare_access() {
  local given=("${gateways[@]}")
  [[ ${given[*]} && ! $all_addresses ]] || given=("${first_servers[@]}")
  access=(--run machines --connect "$(IFS=, && echo "${given[*]/%/:$PORT}")")
  [[ ! $security ]] || access+=(--trust "$security/authority.pem" --token-file "$security/admin.token")
}

prepare_server() {
  settings=(--id "$id" --data "$data/server" --listen "0.0.0.0:$PORT" "--set=advertise=$me:$PORT" "--set=monitor.listen=0.0.0.0:$MONITOR_PORT")
  for i in "${!founders[@]}"; do settings+=(--seed "$((i + 1))=${stores[i]}:$PORT"); done
  if [[ $security ]]; then
    settings+=(--set=security.{certificate="$security/server.pem",key="$security/server.key"})
    settings+=(--set=security.{authority="$security/authority.pem",token-key="$security/token-keys.json",token-audience="$(<"$security/token-audience")"})
  else
    settings+=(--set=security.allow-unsecured-network=true)
  fi
  if [[ $role == store ]]; then
    settings+=("${store_settings[@]}")
    HAWSER_JAVA_OPTS=$SMALL_JVM "$hawser" bench floor --port $FLOOR_PORT --folder "$data" >"$out/floor.log" 2>&1 &
  else
    settings+=(--set=roles=gateway "${gateway_settings[@]}")
  fi
  ((id != 1)) || "$hawser" init "${settings[@]}" "${init[@]}" >"$out/server.log"
  if [[ $fault == slow-server && $role == store ]]; then
    start_delay_line $SLOW_MICROS 2
    ip route add default dev delay0 src "$(address_of "$me")" table $ROUTES
  fi
}

start_server() {
  HAWSER_JAVA_OPTS=$server_jvm "$hawser" server "${settings[@]}" >>"$out/server.log" 2>&1 &
  server=$!
}

is_listening() { (: <>"/dev/tcp/$1/$PORT") 2>/dev/null; }

is_ready() { curl -sf --max-time 1 -o /dev/null "http://$1:$MONITOR_PORT/ready"; }

# A process that finds only some of the gateways up would crowd onto those.
await_servers() {
  local host
  for host in "${first_servers[@]}"; do
    until is_ready "$host"; do
      ((SECONDS < 180)) || { echo "The server on $host is not ready." >&2 && exit 1; }
      sleep 0.5
    done
  done
}

strike() {
  case $fault in
    restart-all | kill-server | empty-follower) kill -KILL "$server" ;;
    lose-group | freeze-* | stutter-*) kill -STOP "$server" ;;
    slow-server) printf "rule add iif lo to %s lookup $ROUTES\n" "${others[@]}" | ip -batch - ;;
  esac
}

restore() {
  case $fault in
    restart-all | kill-server) start_server ;;
    empty-follower) rm -rf "$data/server" && start_server ;;
    lose-group | freeze-* | stutter-*) kill -CONT "$server" ;;
    slow-server) ip rule flush table "$ROUTES" ;;
  esac
}

# As an operator would, it lets the last store catch up first. The limit keeps it from running into the next one's turn.
restart() {
  local host limit=$((SECONDS + 10))
  for host in "${stores[@]}"; do
    until is_ready "$host" || ((SECONDS >= limit)); do sleep 0.2; done
  done
  echo "$EPOCHREALTIME stopping $id" >>"$out/stages.log"
  kill -TERM "$server"
  wait "$server" || true
  start_server
}

# Keeps the counters as they are now. table.py takes their differences.
note_counters() {
  cat /proc/uptime /proc/stat >"$out/$1.machine"
  [[ $server ]] || return 0
  cat /proc/"$server"/task/*/stat >"$out/$1.threads" 2>/dev/null || true
  ss -OHtin state established |
    awk '{ line = $1 " " $2 " " $3 " " $4; for (i = 5; i <= NF; i++) if ($i ~ /^(bytes_sent|bytes_received|segs_out):/) line = line " " $i; print line }' >"$out/$1.sockets"
  curl -s --max-time 2 "http://127.0.0.1:$MONITOR_PORT/metrics" | gzip >"$out/$1.metrics.gz" || true
}

# Counting pauses the server, so it waits until the load is over.
note_live_heap() {
  "$(dirname "$(realpath "/proc/$server/exe")")/jcmd" "$server" GC.class_histogram | sed -n '1,43p;$p' >"$out/heap"
}

follow_run() {
  local stage victims options=()
  [[ $role != store || ! $fault ]] || options=(--store)
  while read -r stage victims; do
    echo "$EPOCHREALTIME $stage $victims" >>"$out/stages.log"
    case $stage in
      measuring | measured) note_counters "$stage" ;;
      strike | restore | restart) [[ " $victims " != *" $id "* ]] || "$stage" ;;
      grow) [[ $role == driver || $server ]] || start_server ;;
      drained) [[ $role == driver ]] || note_live_heap || true ;;
      finished) return 0 ;;
    esac
  done < <(HAWSER_JAVA_OPTS=$SMALL_JVM exec "$hawser" bench follow "${access[@]}" "${options[@]}")
  return 1
}

stop_everything() {
  [[ $fault != slow-server ]] || ip rule flush table "$ROUTES" 2>/dev/null || true
  local children
  children=$(pgrep -P $$) || true
  # shellcheck disable=SC2086
  { kill -KILL $children && wait $children; } 2>/dev/null || true
  rm -rf "$data/server"
  gzip -f "$out/samples"
  # A run that follows at once must not take these servers for its own.
  local host limit=$((SECONDS + 20))
  for host in "${servers[@]}"; do
    while is_listening "$host" && ((SECONDS < limit)); do sleep 0.1; done
  done
}

index=$(index_of "$me" "${servers[@]}")
part=$(index_of "$me" "${drivers[@]}")
[[ $index$part ]] || { echo "$me has no role." && exit 0; }
[[ ! -e $data/server ]] || { echo "$data/server is left from an earlier run. Remove it." >&2 && exit 1; }
id=$((${index:--1} + 1)) role=driver
((id == 0)) || role=gateway
((id == 0 || id > ${#stores[@]})) || role=store
mkdir -p "$out" "$data"
trap stop_everything EXIT
ulimit -n "$(ulimit -Hn)"
others=()
for host in "${servers[@]}" "${drivers[@]}"; do [[ $host == "$me" ]] || others+=("$(address_of "$host")"); done
echo "$me $(address_of "$me") $role $id $(nproc)" >"$out/role"

"$here/sample.py" $$ >"$out/samples" &
prepare_access
if [[ $role != driver ]]; then
  prepare_server
  [[ ! $(index_of "$me" "${first_servers[@]}") ]] || start_server
fi
await_servers
if [[ $role == driver ]]; then
  # A build from before the trace of stages lacks this option.
  if [[ $("$hawser" bench --help) == *--monitors* ]]; then
    workload+=(--monitors "$(IFS=, && echo "${first_servers[*]/%/:$MONITOR_PORT}")")
  fi
  "$hawser" bench "${workload[@]}" "${access[@]}" ${fault:+--fault "$fault"} --floor-port $FLOOR_PORT \
    --part "$part/${#drivers[@]}" --result "$out/part.json" >"$out/bench.log" 2>&1 &
  bench=$!
fi
status=0
follow_run || status=$?
if [[ $role == driver ]]; then
  ((status != 0)) || wait "$bench" || status=$?
  ((status == 0)) || tail -n 5 "$out/bench.log"
else
  # The other machines must still hear that the run has finished.
  sleep 3
  ((status == 0)) || tail -n 5 "$out/server.log"
fi
exit $status
