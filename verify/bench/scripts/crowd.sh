#!/usr/bin/env bash
# Plays one machine's role in 'peak' on a crowd of small machines, where every process is a JVM of its own. Give all
# machines the same options but for --me. Any machine that the options do not name runs processes. Everything is started
# in the background, and nothing is stopped: the faults and the end of the servers are left to whoever owns the machines.
#
#   crowd.sh --me HOST --stores HOSTS --gateways HOSTS --chair HOST --data FOLDER --out FOLDER --security FOLDER \
#     [--hawser FILE] [--run NAME] [--groups N] [--set KEY=VALUE]... ACTION
#
# On every machine:
#   start [OPTION...]   the options are for 'bench peak' on the chair, and for 'bench join' on the crowd
# On a server's machine, after it has lost power:
#   restart [empty]     starts the server again, with its data or without, unless it is running
# On the chair:
#   look                shows how the run is going
#   await TEXT SECONDS  waits until the chair's log has that text, and fails if it has not by then
#   mark TEXT           notes an event, whose recovery the report will give
#   hot-leader          prints the id of the server that leads the hot share. The servers have the ids from 1, in order
#   move-hot-share      moves the hot share to the next group, if there are several
#   await-leaders SECONDS   waits until every group has a leader, and marks that
#   await-well SECONDS  waits until 'hawser status' finds nothing wrong
#   end                 ends the load
#   hurry               goes on without the machines that are being waited for
#
# --security is what 'hawser security init --hosts ...' made for the servers and the chair.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
readonly PORT=7400 FLOOR_PORT=7450 MONITOR_PORT=7490
readonly SMALL_JVM="-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx384m"

usage() { sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2; }

hawser=$here/../../../hawser me='' chair='' data='' out='' security='' run=crowd groups=1
stores=() gateways=() settings=()
while [[ ${1:-} == --* ]]; do
  case $1 in
    --me) me=$2 ;;
    --stores) IFS=, read -ra stores <<<"$2" ;;
    --gateways) IFS=, read -ra gateways <<<"$2" ;;
    --chair) chair=$2 ;;
    --data) data=$2 ;;
    --out) out=$2 ;;
    --hawser) hawser=$2 ;;
    --security) security=$(realpath "$2") ;;
    --run) run=$2 ;;
    --groups) groups=$2 ;;
    --set) settings+=("--set=$2") ;;
    *) usage ;;
  esac
  shift 2
done
[[ $# -ge 1 && $me && $chair && $data && $out && $security && ${stores[*]} && ${gateways[*]} ]] || usage

servers=("${stores[@]}" "${gateways[@]}") id=0
for i in "${!servers[@]}"; do [[ ${servers[i]} != "$me" ]] || id=$((i + 1)); done
machine_mib=$(awk '/MemTotal/ { print int($2 / 1024) }' /proc/meminfo)

addresses() { local port=$1 && shift && IFS=, && echo "${*/%/:$port}"; }

credentials=(--trust "$security/authority.pem" --token-file "$security/admin.token")
access=(--run "$run" --connect "$(addresses $PORT "${gateways[@]}")" --assembly "$chair:$PORT" "${credentials[@]}")
secured=(--listen "0.0.0.0:$PORT" "--set=advertise=$me:$PORT" --data "$data/server"
  --set=security.{certificate="$security/server.pem",key="$security/server.key"}
  --set=security.{authority="$security/authority.pem",token-key="$security/token-keys.json",token-audience="$(<"$security/token-audience")"})

operate() { HAWSER_JAVA_OPTS=$SMALL_JVM "$hawser" "$@" --connect "$(addresses $PORT "${stores[@]}")" "${credentials[@]}"; }

is_listening() { timeout 5 bash -c ": <>/dev/tcp/$1/$PORT" 2>/dev/null; }

# Keeps the machine's processor times, which tell afterwards how busy it was, and how much its host withheld.
log_processor() {
  while true; do
    read -r times </proc/stat
    echo "$EPOCHREALTIME $times"
    sleep 5
  done >>"$out/processor.log" 2>&1 &
}

configure_server() {
  settings=(--id "$id" "${secured[@]}" "--set=monitor.listen=0.0.0.0:$MONITOR_PORT" "${settings[@]}")
  for i in "${!stores[@]}"; do settings+=(--seed "$((i + 1))=${stores[i]}:$PORT"); done
  ((id <= ${#stores[@]})) || settings+=(--set=roles=gateway)
}

start_server() {
  log_processor
  flock "$data/running" "$hawser" server "${settings[@]}" >>"$out/server.log" 2>&1 &
}

found_server() {
  configure_server
  ((id != 1)) || "$hawser" init "${settings[@]}" --groups="$groups" >"$out/server.log"
  start_server
  if ((id <= ${#stores[@]})); then
    HAWSER_JAVA_OPTS="-XX:+UseSerialGC -Xmx128m" "$hawser" bench floor --port $FLOOR_PORT --folder "$data" >"$out/floor.log" 2>&1 &
  fi
}

# The members' clocks start when they hear from the assembly, and a shorter beat would send a thousand of them too many packets.
start_assembly() {
  local own=(--id 1 --seed "1=$me:$PORT" "${secured[@]}" "--set=memory=$((machine_mib / 4 > 4096 ? 4096 : machine_mib / 4))m"
    --set=gateway.beat-millis=200 --set=threads.gateway=2)
  "$hawser" init "${own[@]}" --replicas=1 --groups=1 >"$out/assembly.log"
  "$hawser" server "${own[@]}" >>"$out/assembly.log" 2>&1 &
}

stamp_lines() { while IFS= read -r line; do printf '%(%T)T %s\n' -1 "$line"; done; }

keep_status_at() {
  await "$1" 3600 || return 0
  { operate status || true; operate status --shares bench/ || true; } >"$out/$2.status" 2>&1
}

# A machine that is up refuses a connection to a port on which nothing listens.
is_up() { [[ $(LC_ALL=C timeout 5 bash -c ": <>/dev/tcp/$1/$PORT" 2>&1) == *refused* ]]; }

# Spares the chair its patience when all the machines that it is waiting for are gone.
watch_for_the_lost() {
  local news host
  until has_said "The chair is done"; do
    sleep 1
    news=$(tail -n 1 "$out/chair.log")
    [[ $news == *"Waiting for: "?* ]] || continue
    [[ ! $(for host in ${news#*Waiting for: }; do { ! is_up "$host" || echo up; } & done) ]] || continue
    # The chair may have gone on meanwhile, and must not be hurried past the next stage.
    [[ $(tail -n 1 "$out/chair.log") != *"${news#* }" ]] || { kill -USR1 "$(<"$data/chair.pid")" && sleep 2; }
  done
}

chair_the_run() {
  log_processor
  start_assembly
  # Processes that found only some of the gateways up would crowd onto those.
  for host in "$me" "${stores[@]}"; do
    until within 10 is_listening "$host"; do echo "Waiting for the server on $host"; done
  done
  local limit=$((SECONDS + 30))
  for host in "${gateways[@]}"; do
    within $((limit - SECONDS)) is_listening "$host" || echo "Going on without the gateway on $host"
  done
  : >"$out/events"
  watch_for_the_lost >/dev/null 2>&1 &
  keep_status_at "has begun" measuring >/dev/null &
  keep_status_at "is over" measured >/dev/null &
  keep_status_at "has ended" ended >/dev/null &
  HAWSER_JAVA_OPTS="-XX:+UseParallelGC -Xmx$((machine_mib / 3 > 6144 ? 6144 : machine_mib / 3))m" \
    "$hawser" bench peak "${access[@]}" --floor-port $FLOOR_PORT --monitors "$(addresses $MONITOR_PORT "${servers[@]}")" \
    --result "$out/result.json.gz" --events "$out/events" --json "$out/report.json" "$@" &
  echo $! >"$data/chair.pid"
  local status=0
  wait $! || status=$?
  echo "The chair is done, with the status $status"
}

# A machine that hears the chair but not the cluster should not take processes. Asking every gateway would be a flood.
reaches_the_cluster() {
  local host reached=0
  for host in $(shuf -e -n 3 "${gateways[@]}"); do ! is_listening "$host" || reached=$((reached + 1)); done
  ((reached >= 2 || reached == ${#gateways[@]})) && is_listening "$chair"
}

join_the_run() {
  until reaches_the_cluster; do echo "Cannot reach the cluster and the chair yet" && sleep 3; done
  HAWSER_JAVA_OPTS=$SMALL_JVM "$hawser" bench join "${access[@]}" --name "$me" --result "$data/part.json.gz" "$@"
}

has_said() { grep -qsF "$1" "$out/chair.log"; }

has_said_or_is_done() { has_said "$1" || has_said "The chair is done"; }

await() { within "$2" has_said_or_is_done "$1" && has_said "$1"; }

mark() { echo "$EPOCHREALTIME $*" >>"$out/events"; }

# sum_of PATTERN HOST...: adds up the matching metrics of the servers that answer.
sum_of() {
  local urls=("${@:2}")
  urls=("${urls[@]/#/http://}")
  { curl -s --parallel --max-time 2 "${urls[@]/%/:$MONITOR_PORT/metrics}" 2>/dev/null || true; } |
    awk -v pattern="^$1" '$0 ~ pattern { sum += $NF } END { printf "%d\n", sum }'
}

look() {
  tail -n 6 "$out/chair.log"
  local committed='hawser_gateway_attempts_total.*committed' before since=$EPOCHREALTIME
  before=$(sum_of "$committed" "${servers[@]}")
  sleep 2
  local millis=$(((${EPOCHREALTIME/./} - ${since/./}) / 1000))
  echo "$(date +%T) About $((($(sum_of "$committed" "${servers[@]}") - before) * 1000 / millis)) commits a second," \
    "$(sum_of 'hawser_gateway_sessions ' "${gateways[@]}") sessions on gateways," \
    "$(sum_of 'hawser_ready ' "${servers[@]}") of ${#servers[@]} servers ready"
}

# Prints the hot share's name, group and leader.
locate_hot_share() { operate status --shares bench/ | awk '$1 ~ /berth\/0$/ { print $1, $2, $3; exit }' || true; }

have_leaders() { (($(sum_of 'hawser_group_leading' "${stores[@]}") > groups)); }

is_well() { operate status >/dev/null 2>&1; }

# within SECONDS COMMAND...: repeats the command until it succeeds, or fails when the time is up.
within() {
  local limit=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < limit)) || return 1
    sleep 0.3
  done
}

# Marks the moment only once, so that a long wait can be made of short ones.
await_leaders() {
  local event="every group has a leader"
  [[ $(tail -n 1 "$out/events") == *"$event" ]] || { within "$1" have_leaders && mark "$event"; }
}

# If another store has been lost meanwhile, a second empty disk would be more than the cluster promises to survive.
empty_the_store() {
  if (($(sum_of 'hawser_ready ' "${stores[@]}") == ${#stores[@]} - 1)); then
    rm -rf "$data/server"
    echo "The store starts empty."
  else
    echo "The store KEEPS its data, because another store is not ready."
  fi | tee -a "$out/server.log"
}

mkdir -p "$out" "$data"
ulimit -n "$(ulimit -Hn)"
case $1 in
  start)
    mkdir "$data/started" || { echo "This machine has been started before. Choose new folders." >&2 && exit 1; }
    if ((id > 0)); then
      found_server
    elif [[ $me == "$chair" ]]; then
      { chair_the_run "${@:2}" 2>&1 | stamp_lines; } >"$out/chair.log" 2>&1 &
    else
      { join_the_run "${@:2}" 2>&1 | stamp_lines; } >"$out/member.log" 2>&1 &
    fi
    ;;
  restart)
    flock -n "$data/running" true || { echo "The server is running." && exit 0; }
    [[ ${2:-} != empty ]] || empty_the_store
    configure_server
    start_server
    ;;
  look) look ;;
  await) await "$2" "$3" ;;
  mark) mark "${@:2}" ;;
  hot-leader) locate_hot_share | cut -d' ' -f3 ;;
  move-hot-share)
    read -r share group _ < <(locate_hot_share)
    mark "the hot share moves"
    operate move "$share" $((group % groups + 1)) 2>&1 | stamp_lines >>"$out/move.log" 2>&1 &
    ;;
  await-leaders) await_leaders "$2" ;;
  await-well) within "$2" is_well ;;
  end) ! has_said "is over" || has_said "has ended" || kill -USR1 "$(<"$data/chair.pid")" ;;
  hurry) kill -USR1 "$(<"$data/chair.pid")" ;;
  *) usage ;;
esac
