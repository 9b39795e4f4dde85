#!/usr/bin/env bash
# Usage: catalog.sh RATE...
# The catalog alone: three members, and one process that stands for ten nodes. Each statement gets a read point, one in
# four pulls a log and one in eight commits. Prints the waits and the members' CPU for each rate. Needs ./mvnw test-compile.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# -gt 0 ] || usage

rm -rf "$WORK/cluster"
start_cluster "$WORK/cluster"
trap 'stop_cluster "$WORK/cluster"' EXIT
for file in "$WORK"/cluster/run/*.pid; do
  case $file in */catalog-*) ;; *) "$TURNTABLE" node stop "$(basename "$file" .pid)" --dir "$WORK/cluster" >/dev/null & ;; esac
done
wait
mapfile -t members < <(awk 1 "$WORK"/cluster/run/catalog-*.pid)
lib=$(dirname "$TURNTABLE")/target/current
read -ra options <<<"${TURNTABLE_JAVA_OPTIONS:-}"
before=$(ticks "${members[@]}")
"$JAVA_HOME/bin/java" "${options[@]}" -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED \
  --add-opens=java.base/java.lang=ALL-UNNAMED -cp "$lib/*:$lib/tools/*:$(dirname "$TURNTABLE")/server/cli/target/test-classes" \
  turntable.cli.cluster.CatalogLoad "$WORK/cluster" "127.0.0.1:$((PORT + 80))" 10 direct 0 "$@" |
  while read -r line; do
    now=$(ticks "${members[@]}")
    echo "$line; members $(((now - before) * 100000 / $(getconf CLK_TCK) / ${1})) us a statement"
    before=$now
    shift
  done
