# The loss of a site under load, by the steps of docs/backup.md. Billing has stopped reading some time before.
make_cluster
hawser consumers --create billing 'clerk/*'
hawser backup --follow old-backup >follow.log 2>&1 &
follower=$!
await 60 hawser restore --check old-backup
java -XX:+UseSerialGC -cp "desk/lib/*" "$drill/Clerk.java" >clerk.log 2>&1 &
start_load
await 60 grep confirmed clerk.log
hawser changes --consumer billing --until-now 'clerk/*' >>bills.jsonl
end_load_without_failures

step "The site is lost"
for n in 1 2 3; do signal $n KILL && stop $n; done
kill $follower
confirmed=$(grep confirmed clerk.log | tail -n 1 | awk '{ print $2 }')

step "Restore"
empty_data 1 2 3
init 1 --zones 2=b,3=c --for-restore
start 1 2 3
await 60 hawser restore old-backup
sees "billing. has missed commits" hawser status
hawser backup --follow new-backup >follow.log 2>&1 &
await 60 hawser restore --check new-backup

step "Billing gets each restored commit once"
position=$(tail -n 1 bills.jsonl | jq -r .position)
hawser changes --from old-backup --after "$position" 'clerk/*' >>bills.jsonl
restored=$(hawser get clerk/left tallies last | jq .number)
echo "         confirmed: $confirmed; restored: $restored"
[[ $(jq '.changes[0].after.number' bills.jsonl) == "$(seq "$restored")" ]]

step "It goes on with the new cluster"
start=$(says "accept the gap" hawser changes --consumer billing --until-now 'clerk/*' | grep -oE '[0-9a-f]{16}-[0-9a-f]{64}')
echo '{"share":"clerk/new","collection":"tallies","key":"last","value":1}' | hawser import -
says clerk/new hawser changes --consumer billing --until-now --after "$start" 'clerk/*' >/dev/null
whole

rm load.token # A restore revokes it.
start_bench --warmup 15s --duration 2s # It first audits the data that it finds.
await_verdict
