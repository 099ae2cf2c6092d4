# "When replicas are gone for good". Each time, one server is gone and another has restarted.
lose_majority() {
  power_off "$1"
  stop "$2"
  start "$2"
  sees "no majority.*start servers \[$3\]" hawser status
}

make_cluster
start_load

step "Get the server back"
lose_majority 3 2 3
power_on 3
whole

step "Start a stand-in while the others run"
power_off 3
set_up 4 c
configure 4 id 3
enable 4
whole
says '^3 +port-4:7400' cat status.log

step "The old machine starts after all"
power_on 3
logs 3 "Another server with the id 3"
power_off 3
whole

step "The force is gone"
says "hawser recover" hawser force-rejoin --accept-data-loss

end_load
