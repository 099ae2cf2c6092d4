# A rolling restart alone, which must fail no transaction. It needs processor time to spare.
make_cluster
start_load 70

step "Restart or upgrade"
restart 1 2 3

end_load
nothing_failed
