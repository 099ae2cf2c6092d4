#!/usr/bin/env bash
# build.sh DISTRIBUTION: makes a copy of the unpacked archive hawser-tools run on SOFAJRaft. It changes that copy.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) lib=$(realpath "$1")/lib work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cat >"$work/pom.xml" <<POM
<project><modelVersion>4.0.0</modelVersion><groupId>dev.hawser</groupId><artifactId>candidate</artifactId><version>0</version>
<dependencies><dependency><groupId>com.alipay.sofa</groupId><artifactId>jraft-core</artifactId><version>1.4.1</version></dependency></dependencies></project>
POM
mvn -q -B -f "$work/pom.xml" dependency:copy-dependencies -DoutputDirectory="$lib" -DexcludeGroupIds=io.netty,org.slf4j,org.rocksdb,org.openjdk.jmh
javac -proc:none --release 17 -nowarn -d "$work/classes" -cp "$lib/*" "$here"/*.java
mkdir -p "$work/classes/META-INF/services"
echo dev.hawser.replication.sofa.MeshRpc >"$work/classes/META-INF/services/com.alipay.sofa.jraft.rpc.RaftRpcFactory"
jar uf "$lib"/hawser-replication-*.jar -C "$work/classes" .
