#!/usr/bin/env bash
# Times Ledgerline's statements in the kernel and the table format alone, in one process.
# Usage: testing/benchmarks/engine.sh [ENGINE [ROUNDS [TABLES [CACHE_MB]]]]
# The defaults are a tenth of the main job's tables and of an engine's cache.
set -euo pipefail
cd "$(dirname "$0")/../.."
./mvnw -q -DskipTests -pl :system-tests -am package
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseZGC -XX:+UseCompactObjectHeaders --enable-native-access=ALL-UNNAMED \
  -cp "testing/system-tests/target/test-classes:testing/demo/target/lib/*" turntable.bench.work.EngineBenchmark \
  "${1:-A}" "${2:-6}" "${3:-4000}" "${4:-400}"
