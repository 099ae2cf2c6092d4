# Token keys from a 'jwks-url': rotating them, and an issuer that is down. The load's tokens last a minute.
start_issuer() {
  (cd issuer && exec openssl s_server -quiet -WWW -accept port-8:8443 -cert ../security/server.pem -key ../security/server.key) \
    >>issuer.log 2>&1 </dev/null &
  issuer=$!
}

publish() { jq --slurp '{keys: map(.keys[])}' "$@" >issuer/next && mv issuer/next issuer/jwks.json; }

issue_token() {
  hawser security token --folder signer --issuer drill --minutes 1 load 'write:bench/*' >next.token && mv next.token load.token
}

# The issuer's certificate is from a private authority, so the servers' JVMs must be told of that.
use_issuer() {
  sed -i 's|^token-key = .*|jwks-url = "https://port-8:8443/jwks.json"\ntoken-issuer = "drill"|' "port-$1/etc/hawser/hawser.toml"
  cp issuer.p12 "port-$1/etc/hawser/"
  mkdir "port-$1/etc/systemd/system/hawser.service.d"
  printf '[Service]\nEnvironment="HAWSER_JAVA_OPTS=%s"\n' \
    "-Djavax.net.ssl.trustStore=/etc/hawser/issuer.p12 -Djavax.net.ssl.trustStorePassword=public" \
    >"port-$1/etc/systemd/system/hawser.service.d/override.conf"
}

mkdir issuer
keytool -importcert -noprompt -file security/authority.pem -keystore issuer.p12 -storepass public 2>/dev/null
hawser security init --folder next --audience port >/dev/null
hawser security init --folder stranger >/dev/null
for folder in security next stranger; do
  hawser security token --folder "$folder" --issuer drill admin 'admin:*' >"$folder/admin.token"
done
cp security/admin.token operator.token
publish security/token-keys.json
start_issuer
make_cluster use_issuer
ln -s security signer
issue_token
while sleep 15; do issue_token; done &
start_load

step "Add the new key to the set, and issue all tokens with it"
publish security/token-keys.json next/token-keys.json
ln -sfn next signer
cp next/admin.token operator.token
whole

step "The issuer is down for a while, and the last keys serve"
for n in 1 2 3; do await 20 hawser get --connect "port-$n:7400"; done
kill "$issuer"
says "token" hawser get --token-file stranger/admin.token
sleep 60 # The old tokens expire, and the load renews its own.
sees "goes on with its last keys" hawser status

step "Take the old key out of the set"
publish next/token-keys.json
start_issuer
for n in 1 2 3; do
  # A token with an unknown key has the server read the set now, and not within five minutes.
  says "token" hawser get --connect "port-$n:7400" --token-file stranger/admin.token >/dev/null
  says "token" hawser get --connect "port-$n:7400" --token-file security/admin.token
done
whole

end_load_without_failures
