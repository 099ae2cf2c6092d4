# The table of failures: an operator's mistakes, and what 'status' names.
make_cluster
start_load

step "A second server with one id"
set_up 5 b
configure 5 id 2
enable 5
logs 5 "Another server with the id 2"
logs 5 "status=78"

step "A server belongs to another cluster, and then to none"
empty_data 5
configure 5 id 5
init 5
start 5
logs 5 "in cluster"
stop 5
empty_data 5
sed -i 's/^\([123]\) = .*/\1 = "port-8:740\1"/' port-5/etc/hawser/hawser.toml
start 5
logs 5 "belongs to no cluster yet"

step "A mistake in the configuration"
stop 5
configure 5 zoen '"a"'
start 5
logs 5 "'zoen' is not a setting"
power_off 5

step "An object is hot, and a subscriber slow"
sees "HOTTEST OBJECT" hawser status
sees "CONTENDED KEY" hawser top
sees lagMicros hawser status --json
whole

end_load
