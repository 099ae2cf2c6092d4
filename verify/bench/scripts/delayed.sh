#!/usr/bin/env bash
# Runs a command on this machine as if its processes were on separate ones: it gets a network of its own, in which every
# packet on loopback is held for half of the round trip. It needs root, a C compiler and iproute2.
#
#   delayed.sh ROUND_TRIP_MS COMMAND...
#   verify/bench/scripts/delayed.sh 1.5 ./hawser bench storm
#
# The command can reach nothing outside, so build first. It may be of any release, as it does not know of the delay.
set -euo pipefail
(($# >= 2)) || { sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2; }
[[ -n ${DELAYED_NETWORK:-} ]] || DELAYED_NETWORK=1 exec unshare --net "$0" "$@"
unset DELAYED_NETWORK
source "$(dirname "$0")/delay-line.sh"

ip link set lo mtu 60000 up
# The delay line gets a fifth of the cores to itself. It wakes every receiver, and the scheduler likes to run a woken thread
# where its waker is, so on shared cores the whole benchmark would crowd onto those few.
mapfile -t cores < <(taskset -pc $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')
((${#cores[@]} >= 2)) || { echo "This needs two cores or more." >&2 && exit 1; }
own=$(((${#cores[@]} + 3) / 5))
list() { local IFS=, && echo "$*"; }

taskset -pc "$(list "${cores[@]: -own}")" $$ >/dev/null
start_delay_line "$(awk "BEGIN { printf \"%d\", $1 * 1000 / 2 }")" $own
trap stop_delay_line EXIT
tc qdisc add dev lo clsact
tc filter add dev lo egress protocol ip u32 match u32 0 0 action mirred egress redirect dev delay0
taskset -c "$(list "${cores[@]:0:${#cores[@]}-own}")" "${@:2}"
