#!/usr/bin/env bash
# Storage at scale. Each step makes a cluster under $WORK and removes it afterwards.
# Usage: testing/benchmarks/storage.sh metadata [TABLES]                  60 synthetic file entries for each table
#        testing/benchmarks/storage.sh cold [TABLES [ROWS [MEMORY_MB]]]   first reads, with 30 ms added to each blob request
#        testing/benchmarks/storage.sh layouts [ROWS]                     an index for each run against one for each file
set -euo pipefail
cd "$(dirname "$0")/../.."
case ${1:-} in
  metadata) arguments=("${2:-40000}") main=turntable.table.MetadataBenchmark heap=2000 ;;
  cold) arguments=("${2:-40000}" "${3:-370000000}" "${4:-24000}") main=turntable.system.scale.ColdReadBenchmark heap=${4:-24000} ;;
  layouts) arguments=("${2:-20000000}") main=turntable.table.index.LayoutBenchmark heap=12000 ;;
  *) sed -n '2,5s/^# //p' "$0" && exit 2 ;;
esac
./mvnw -q -DskipTests -pl :system-tests -am package dependency:build-classpath -Dmdep.outputFile=target/classpath
directory=$(mktemp -d "${WORK:-/tmp}/turntable-storage.XXXXXX")
trap 'rm -rf "$directory"' EXIT
"${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseZGC "-Xmx${heap}m" --enable-native-access=ALL-UNNAMED --add-opens=java.base/java.lang=ALL-UNNAMED \
  -cp "testing/system-tests/target/test-classes:$(cat testing/system-tests/target/classpath)" "$main" "$directory/cluster" "${arguments[@]}"
