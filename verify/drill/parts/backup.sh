# Backup under load, and a restore of it into a cluster of another shape.
make_cluster
java -XX:+UseSerialGC -cp "desk/lib/*" "$drill/Clerk.java" >clerk.log 2>&1 &
start_load
await 60 grep confirmed clerk.log

step "Backup"
confirmed=$(grep confirmed clerk.log | tail -n 2 | awk 'NR == 1 { print $2 }')
hawser backup port.backup
step "Checking it"
hawser restore --check port.backup
end_load_without_failures

step "Restore"
for n in 1 2 3; do signal $n KILL && stop $n; done
empty_data 1 2 3
init 1 --zones 2=b,3=c --groups 4 --for-restore
start 1 2 3
sees "serves nothing until" hawser status
await 60 hawser restore port.backup
whole

step "The cut holds each commit whole, and all that were confirmed before it"
left=$(hawser get clerk/left tallies last | jq .number)
right=$(hawser get clerk/right tallies last | jq .number)
echo "         confirmed before: $confirmed; restored: $left and $right"
((left == right && left >= confirmed))

step "An application of the old cluster is told"
sees "not the cluster" cat clerk.log
[[ $(hawser get clerk/left tallies last | jq .number) == "$left" ]]

rm load.token # A restore revokes it.
start_bench --warmup 15s --duration 2s # It first audits the data that it finds.
await_verdict
