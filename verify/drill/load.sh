# The load: the benchmark's busiest hour of a port, which checks at its end that no confirmed commit is missing.

scale=${DRILL_SCALE:-0.02}

# start_bench OPTIONS...: starts it in the background, as the process $load.
start_bench() {
  [[ -f load.token ]] || hawser security token --folder security load 'write:bench/*' >load.token
  hawser bench peak --scale "$scale" --connect "$HAWSER_CONNECT" --trust "$HAWSER_TRUST" --token-file "$work/load.token" \
    --json load.json "$@" >load.log 2>&1 &
  load=$!
}

# start_load: returns once the warm-up is over. The load goes on until end_load.
start_load() {
  step "Starting the load"
  start_bench --warmup 15s --duration 60m
  await 300 grep -E '^ +15 s ' load.log
}

end_load() {
  kill -USR1 "$load" || fail "The load has ended by itself: $(tail -n 30 load.log)"
  await_verdict
}

# await_verdict: fails if the benchmark found a violation.
await_verdict() {
  step "Waiting for the load's verdict"
  wait "$load" || fail "$(tail -n 30 load.log)"
  grep -E '^(Waits|Unfinished|peak:)' load.log | sed 's/^/         /'
}

# What is planned must fail no transaction.
end_load_without_failures() {
  end_load
  [[ $(jq .unfinished load.json) == 0 ]] || fail "Transactions failed, and none should have."
}
