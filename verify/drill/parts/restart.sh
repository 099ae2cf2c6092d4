# A rolling restart.
make_cluster
start_load

step "Restart or upgrade"
restart 1 2 3

end_load_without_failures
