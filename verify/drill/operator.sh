# The steps that several procedures share, with the commands that the documents give.

memory=${DRILL_MEMORY:-1g}

# The operator's own machine. It has the archive of the tools, because the load comes from there too.
prepare_desk() {
  mkdir desk
  tar -xzf "$tools" -C desk --strip-components 1
  PATH=$work/desk:$PATH
  hawser security init --folder security --audience port --hosts "$(echo port-{1..9} | tr ' ' ,)" >/dev/null
  cp security/authority.pem trusted.pem
  cp security/admin.token operator.token
  export HAWSER_CONNECT=port-1:7400,port-2:7400,port-3:7400 HAWSER_TRUST=$work/trusted.pem
  export HAWSER_TOKEN_FILE=$work/operator.token
}

step() { echo "$(date +%T) $*"; }

fail() {
  echo "$*" >&2
  exit 1
}

# await SECONDS COMMAND...: repeats a command until it succeeds.
await() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >awaited.log 2>&1; do
    ((SECONDS < deadline)) || { cat awaited.log && echo "Waited $1 s in vain for: ${*:2}" && return 1; } >&2
    sleep 0.5
  done
}

# says PATTERN COMMAND...: succeeds if the command prints the pattern, whatever its exit status.
says() {
  local output
  output=$("${@:2}" 2>&1) || true
  grep -E -m1 -- "$1" <<<"$output" || { echo "Expected '$1' in: $output" >&2 && return 1; }
}

# sees PATTERN COMMAND...: waits until the command prints the pattern.
sees() { await 90 says "$@" && sed 's/^/         /' awaited.log; }

logs() { sees "$2" on "$1" journalctl --unit hawser --output cat; }

# set_up N ZONE: a new machine, installed as docs/configuration.md says.
set_up() {
  make_machine "$1"
  cp "$archive" "port-$1/root/hawser.tar.gz"
  cp security/{authority.pem,server.pem,server.key,token-keys.json} "port-$1/root/"
  on "$1" bash -ec '
    cd /root
    useradd --system --user-group hawser
    mkdir -p /opt/hawser /etc/hawser && tar -xzf hawser.tar.gz -C /opt/hawser --strip-components 1
    cp /opt/hawser/etc/hawser.toml /etc/hawser/
    install -o hawser -m 400 authority.pem server.pem server.key token-keys.json /etc/hawser/
    cp /opt/hawser/etc/hawser.service /etc/systemd/system/
    install -d -o hawser -m 700 /var/lib/hawser'
  sed -i "s/127.0.0.1:7490/port-$1:7490/" "port-$1/etc/hawser/hawser.toml"
  configure "$1" id "$1" listen "\"port-$1:7400\"" advertise "\"port-$1:7400\"" zone "\"$2\"" memory "\"$memory\""
}

# configure N KEY VALUE...: edits the settings above the file's first table.
configure() {
  local file=port-$1/etc/hawser/hawser.toml
  shift
  while (($#)); do
    sed -i -e "1,/^\[/{/^$1 =/d}" "$file"
    sed -i "1i $1 = $2" "$file"
    shift 2
  done
}

init() { on "$1" setpriv --reuid hawser --regid hawser --clear-groups /opt/hawser/hawser init --config /etc/hawser/hawser.toml "${@:2}"; }
enable() { for n; do on "$n" systemctl enable --quiet --now hawser; done; }
start() { for n; do on "$n" systemctl start hawser; done; }
stop() { for n; do on "$n" systemctl stop hawser; done; }
signal() { on "$1" systemctl kill --signal "$2" hawser; }
empty_data() { for n; do on "$n" find /var/lib/hawser -mindepth 1 -delete; done; }
ready() { await 120 curl --fail --silent --noproxy '*' "http://port-$1:7490/ready"; }
whole() { hawser status --wait 300 >status.log || fail "$(<status.log)"; }

restart() {
  for n; do
    stop "$n"
    start "$n"
    whole
  done
}

# make_cluster [FUNCTION]: the function is given each machine's number before its server first starts.
make_cluster() {
  step "Making a cluster"
  set_up 1 a
  set_up 2 b
  set_up 3 c
  for n in 1 2 3; do ${1:-true} $n; done
  init 1 --replicas 3 --groups 6 --zones 2=b,3=c
  enable 1 2 3
  whole
}
