# The table of failures: servers that crash, freeze or lose power.
make_cluster
start_load

step "A server crashed, and systemd starts it"
signal 1 KILL
logs 1 "Scheduled restart job"
ready 1
whole

step "A server froze"
signal 2 STOP
sees "server 2 .* does not answer" hawser status
signal 2 CONT
whole

step "A gateway-only server is gone"
set_up 4 a
configure 4 roles '["gateway"]'
enable 4
ready 4
power_off 4
hawser remove 4

step "All servers lost power"
for n in 1 2 3; do power_off $n & done
mapfile -t others < <(jobs -p | grep -vx "$load")
wait "${others[@]}"
for n in 1 2 3; do power_on $n; done
whole

step "No group has a majority"
stop 1 2
sees "group 0.* no majority" hawser status
start 1 2
whole

step "Replace a dead server"
power_off 2
set_up 5 b
enable 5
ready 5
hawser remove 2
whole

end_load
