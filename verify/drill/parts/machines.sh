# "Changing machines", but for a dead server, which is in crashes.sh.
make_cluster
start_load

step "Add a server"
set_up 4 a
enable 4
ready 4
whole
says '^4 .* ready +[1-9]' cat status.log

step "Drain a server, and take that back"
hawser drain 4
hawser drain --undo 4
whole

step "Change a server's zone"
configure 4 zone '"b"'
restart 4
[[ $(hawser status --json | jq '[.groups[].wanted | select(contains([2, 4]))] | length') == 0 ]] ||
  fail "A group has two replicas in zone b."

step "Take the role of a store from a server, and give it back in place of the gateway's"
hawser drain 4
configure 4 roles '["gateway"]'
restart 4
hawser drain --undo 4
sees '^4 .* gateway +b +ready +0' hawser status
configure 4 roles '["store"]'
restart 4
sees '^4 .* store +b +ready +[1-9]' hawser status

step "Change a server's address"
configure 3 listen '"port-9:7400"' advertise '"port-9:7400"'
restart 3
says '^3 +port-9:7400' cat status.log

step "Remove a server"
hawser remove 2
stop 2
empty_data 2

step "Add groups"
hawser grow --groups 8
whole
says '8 groups' cat status.log

end_load_without_failures
