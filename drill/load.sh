# The load: the benchmark's busiest hour of a port, which checks at its end that no confirmed commit is missing.

scale=${DRILL_SCALE:-0.02}

bench() {
  hawser bench peak --scale "$scale" --connect "$HAWSER_CONNECT" --trust "$HAWSER_TRUST" --token-file "$work/load.token" "$@"
}

# start_load SECONDS: returns once the warm-up is over. On a slow machine, DRILL_STRETCH=2 doubles the time.
start_load() {
  step "Starting the load"
  [[ -f load.token ]] || hawser security token --folder security load 'write:bench/*' >load.token
  bench --warmup 15s --duration "$(($1 * ${DRILL_STRETCH:-1}))s" --json load.json >load.log 2>&1 &
  load=$!
  await 300 grep -E '^ +15 s ' load.log
}

# end_load: fails if the load ended before the procedures did, or found a violation.
end_load() {
  ! grep -q '^Comparing every copy' load.log || fail "The load ended too early. Set DRILL_STRETCH."
  step "Waiting for the load's verdict"
  wait "$load" || fail "$(tail -n 30 load.log)"
  grep -E '^(Waits|Unfinished|peak:)' load.log
}

nothing_failed() { [[ $(jq .unfinished load.json) == 0 ]] || fail "Transactions failed, and none should have."; }
