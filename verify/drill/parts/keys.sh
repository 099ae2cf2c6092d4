# The renewals of docs/security.md: from the trial's authority to one's own, a new certificate, and a new token key.
issue_certificate() {
  openssl req -x509 -CA own/authority.pem -CAkey own/authority.key -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
    -days "$1" -subj /CN=hawser -keyout own/server.key -out own/server.pem -addext basicConstraints=CA:FALSE \
    -addext extendedKeyUsage=serverAuth,clientAuth \
    -addext subjectAltName=URI:urn:hawser:server,DNS:port-1,DNS:port-2,DNS:port-3 2>/dev/null
}

hand_out() {
  for n in 1 2 3; do
    cp "$@" "port-$n/etc/hawser/"
  done
}

days_left() { curl --silent --noproxy '*' "http://port-$1:7490/metrics" | awk '/^hawser_certificate_left_seconds/ { print int($2 / 86400) }'; }

make_cluster
mkdir own both
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj "/CN=Hawser authority" \
  -keyout own/authority.key -out own/authority.pem 2>/dev/null
cat security/authority.pem own/authority.pem >both/authority.pem
cp both/authority.pem trusted.pem
start_load

step "Rotate the token key"
hawser security init --folder next --audience port >/dev/null
jq --slurp '{keys: map(.keys[])}' security/token-keys.json next/token-keys.json >both/token-keys.json
hand_out both/token-keys.json
hawser security token --folder next load 'write:bench/*' >next/load.token
mv next/load.token load.token
cp next/admin.token operator.token
await 20 hawser get
hand_out next/token-keys.json

step "Change the authority: both, then the new certificate, then without the old one"
hand_out both/authority.pem
restart 1 2 3
issue_certificate 20
hand_out own/server.{pem,key}
restart 1 2 3
hand_out own/authority.pem
restart 1 2 3
cp own/authority.pem trusted.pem

step "What was retired no longer works"
says "token" hawser get --token-file security/admin.token
says "Cannot connect" hawser get --trust security/authority.pem --timeout 3

step "Renew the certificate"
logs 1 "certificate expires"
(($(days_left 1) == 19))
issue_certificate 365
hand_out own/server.{pem,key}
restart 1 2 3
(($(days_left 1) == 364))

cp both/authority.pem trusted.pem
end_load_without_failures
