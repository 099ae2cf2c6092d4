# "Upgrading" from a release with other formats, and the mistakes that can be made on the way. DRILL_OLD_ARCHIVE names it.
old_archive=$(cd "$started_in" && realpath "${DRILL_OLD_ARCHIVE:?Set DRILL_OLD_ARCHIVE to the archive of the old release}")

install_release() {
  rm -rf "port-$1"/opt/hawser/*
  tar -xzf "$2" -C "port-$1/opt/hawser" --strip-components 1
}

install_old() {
  install_release "$1" "$old_archive"
  sed -i '/^memory =/d' "port-$1/etc/hawser/hawser.toml"
}

old() { old-desk/hawser "$@"; }

# contents COMMAND: prints a yard, a berth, and the share with a list and a counter.
contents() { for share in "${shares[@]}"; do "$1" get "$share"; done; }

# refuses_folder N: the server exits, says why, and leaves the folder as it was.
refuses_folder() {
  local before
  before=$(cat "port-$1"/var/lib/hawser/* | cksum)
  start "$1"
  logs "$1" "$2"
  await 30 on "$1" systemctl is-failed hawser
  [[ $(cat "port-$1"/var/lib/hawser/* | cksum) == "$before" ]] || fail "The data folder was changed."
}

mkdir old-desk
tar -xzf "$old_archive" -C old-desk --strip-components 1
PATH=$work/old-desk:$PATH make_cluster install_old
PATH=$work/old-desk:$PATH start_bench --warmup 0s --duration 5s --rate 0.2
await_verdict
old bench schedule --writers 3 --warmup 0s --duration 3s --connect "$HAWSER_CONNECT" --trust "$HAWSER_TRUST" --token-file load.token | tail -n 1
mapfile -t shares < <(old get | awk -F/ '!seen[$2 ($3 ~ /^(yard|berth)/ ? substr($3, 1, 4) : "") ($4 ~ /^(yard|berth)/ ? substr($4, 1, 4) : "")]++')

step "The old release refuses a new client"
says "speaks version" hawser get

step "Back up with the old release"
old backup port.backup
contents old >before.txt
hawser restore --check port.backup

step "The new release refuses an old data folder"
stop 3
install_release 3 "$archive"
refuses_folder 3 "has format 1, and this release reads"

step "Old and new servers refuse each other"
empty_data 3
start 3
logs 3 "speaks protocol version"
logs 1 "speaks protocol version"

step "Install the new release everywhere, and restore"
stop 1 2 3
empty_data 1 2 3
for n in 1 2 3; do install_release $n "$archive" && configure $n memory "\"$memory\""; done
init 1 --zones 2=b,3=c --for-restore
start 1 2 3
await 60 hawser restore port.backup
whole
contents hawser >after.txt
cmp before.txt after.txt
echo "         $(wc -l <after.txt) objects in ${shares[*]} read as before"
start_bench --warmup 0s --duration 5s --rate 0.2 # It first audits the data that it finds.
await_verdict
says "audited instead" cat load.log

step "The new release refuses an old client"
says "speaks protocol version" old get

step "The old release refuses a new data folder"
stop 3
install_old 3
refuses_folder 3 "and this release reads format 1"
