#!/usr/bin/env bash
# Makes a JDK 25 AOT cache from a server that was run under load, through a failover, and stopped in good order, with
#   HAWSER_JAVA_OPTS="-XX:AOTMode=record -XX:AOTConfiguration=RECORDING"
# It prints the options that use the cache.  aot-cache.sh DISTRIBUTION RECORDING CACHE
set -euo pipefail
"$HAWSER_JAVA_HOME/bin/java" -XX:AOTMode=create -XX:AOTConfiguration="$2" -XX:AOTCache="$3" -XX:+UseCompactObjectHeaders -Xmx2000m \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$1/lib/*" >&2
echo "-XX:AOTMode=on -XX:AOTCache=$3 -XX:+UnlockExperimentalVMOptions -XX:+AOTCompileEagerly"
