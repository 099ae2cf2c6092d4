# The table of failures: overload. The benchmark finds what the cluster can carry, and then offers twice that.
make_cluster

step "Overloading the cluster"
start_bench --warmup 15s --duration 80s --fault overload
await 300 grep "Offering twice" load.log && sed 's/^/         /' awaited.log
sees '^hawser_loop_backlog' curl --silent --noproxy '*' http://port-1:7490/metrics
await_verdict
jq --compact-output '{capacityPerSecond, offeredPerSecond, goodputPerSecond, recoveryMs}' load.json

step "The excess was refused as the guide says, no outcome was lost, and all is well again"
jq --exit-status '.unfinishedByReason | has("refused OVERLOADED") and (has("unknown") | not)' load.json
jq --exit-status '[.timeline[-10:][].unfinished] | add == 0' load.json
whole

step "Add threads"
start_load
for n in 1 2 3; do printf '[threads]\nstore = 4\ngateway = 3\n' >>"port-$n/etc/hawser/hawser.toml"; done
restart 1 2 3
says 'hawser_loop_backlog.*lane-2' curl --silent --noproxy '*' http://port-1:7490/metrics
end_load_without_failures
