# Shared by the scripts beside this file. It needs root, a C compiler and iproute2.

# start_delay_line MICROSECONDS THREADS: makes the device delay0, and sets delay_line to the process behind it.
start_delay_line() {
  local program
  program=$(mktemp)
  cc -O2 -pthread -o "$program" "$(dirname "${BASH_SOURCE[0]}")/delay-line.c"
  "$program" delay0 "$1" "$2" &
  delay_line=$!
  until ip link set delay0 mtu 65535 txqueuelen 20000 up 2>/dev/null; do
    kill -0 "$delay_line"
    sleep 0.1
  done
  rm "$program"
  # What comes back from the device has this machine's own address as its source, which the kernel would take for a forgery.
  sysctl -q net.ipv4.conf.delay0.{accept_local=1,route_localnet=1,forwarding=1} net.ipv4.conf.{all,delay0}.rp_filter=0
}

stop_delay_line() {
  kill "$delay_line"
  wait "$delay_line"
}
