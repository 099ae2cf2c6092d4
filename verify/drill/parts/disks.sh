# The table of failures: disks that are lost, full, damaged or old.
make_cluster
start_load

step "A disk is lost, and the new one fills up"
stop 3
empty_data 3
on 3 mount -t tmpfs -o size=1g tmpfs /var/lib/hawser
start 3
whole
on 3 bash -c 'while cat /dev/zero >>/var/lib/hawser/ballast; [[ ! -e /run/enough ]]; do sleep 0.1; done' 2>/dev/null &
await 180 says "the disk of server 3 has failed" hawser status && cat awaited.log
on 3 touch /run/enough
wait $!
on 3 rm /var/lib/hawser/ballast
restart 3

step "A disk's files are damaged"
stop 2
cp -a port-2/var/lib/hawser old-copy
for file in port-2/var/lib/hawser/{wal-*,*.checkpoint}; do
  [[ ! -f $file ]] || dd if=/dev/urandom of="$file" bs=100 seek=3 count=1 conv=notrunc status=none
done
start 2
whole

step "A disk was put back from an old copy"
stop 2
empty_data 2
cp -a old-copy/. port-2/var/lib/hawser/
start 2
whole

end_load
