# Stand-ins for machines. Machine N is port-N, at 127.0.0.N, with a systemd as its first process and an empty /etc, /opt
# and /var of its own. It sees this machine's /usr, read-only, and nothing else of it.

cgroups=$(findmnt --noheadings --first-only --types cgroup2 --output TARGET)/$(basename "$work")

prepare_network() {
  ip link set lo up
  {
    echo "127.0.0.1 localhost"
    for n in {1..9}; do echo "127.0.0.$n port-$n"; done
  } >hosts
  mount --bind hosts /etc/hosts
}

make_machine() {
  local root=$work/port-$1 units
  units=$root/etc/systemd/system
  mkdir -p "$root"/{usr,proc,sys,dev,run,tmp,root,home,opt,var/{lib,tmp,log}} "$units"
  chmod 1777 "$root/tmp" "$root/var/tmp"
  for folder in bin sbin lib lib64; do ln -s "usr/$folder" "$root/$folder"; done
  cp -r hosts /etc/os-release /etc/java-* "$root/etc/"
  echo "root:x:0:0::/root:/bin/bash" >"$root/etc/passwd"
  echo "root:x:0:" >"$root/etc/group"
  systemd-id128 new >"$root/etc/machine-id"
  # Only the journal starts at boot. The usual units would set up a kernel and devices that are not this machine's own.
  cp /usr/lib/systemd/system/systemd-journald.{service,socket} "$units/"
  for target in sysinit basic shutdown network-online; do echo "[Unit]" >"$units/$target.target"; done
  printf '[Unit]\nWants=systemd-journald.service\nAllowIsolate=yes\n' >"$units/multi-user.target"
  ln -s multi-user.target "$units/default.target"
  power_on "$1"
}

power_on() {
  mkdir -p "$cgroups/port-$1"
  (
    echo $BASHPID >"$cgroups/port-$1/cgroup.procs"
    exec unshare --mount --pid --uts --ipc --cgroup --fork bash -ec "$(declare -f boot); boot $work/port-$1 port-$1"
  ) >>"port-$1.console" 2>&1 </dev/null &
  echo $! >"port-$1.pid"
  disown
  await 30 on "$1" systemctl is-active systemd-journald
}

boot() {
  hostname "$2"
  mount --bind "$1" "$1"
  cd "$1" || exit
  mount --bind -o ro /usr usr
  mount -t proc proc proc
  mount --bind -o ro proc/sys proc/sys
  mount -t sysfs -o ro sysfs sys
  mount -t cgroup2 cgroup2 sys/fs/cgroup
  mount -t tmpfs -o mode=755 tmpfs run
  mount -t tmpfs -o mode=755 tmpfs dev
  for device in null zero random urandom; do cp -a "/dev/$device" dev/; done
  mkdir dev/pts dev/shm run/old
  mount -t devpts -o newinstance devpts dev/pts
  pivot_root . run/old
  umount --lazy /run/old
  exec env -i container=drill SYSTEMD_UNIT_PATH=/etc/systemd/system SYSTEMD_GENERATOR_PATH=/none /usr/lib/systemd/systemd
}

init_of() { pgrep --parent "$(<"port-$1.pid")"; }

# Kills everything on the machine at once. Unlike a real loss of power, it keeps what was written but not synced.
power_off() {
  local parent
  parent=$(<"port-$1.pid")
  on "$1" journalctl --unit hawser --output cat >>"port-$1.log"
  kill -KILL "$(init_of "$1")"
  await 30 test ! -e "/proc/$parent"
}

# on N COMMAND...: runs a command on a machine, as root.
on() {
  local init
  init=$(init_of "$1") || return
  nsenter --target "$init" --mount --pid --uts --ipc --root --wd env -i PATH=/usr/sbin:/usr/bin "${@:2}"
}

scrap_machines() {
  for file in port-*.pid; do
    local n=${file//[^0-9]/}
    if [[ -f $file ]] && init_of "$n" >/dev/null; then power_off "$n" || true; fi
  done
  [[ ! -d $cgroups ]] || find "$cgroups" -depth -type d -delete
}
