# shellcheck shell=bash
# Shared by the scripts here. Needs Linux and jq.
#   WORK       where data and reports go
#   PORT       the first of 100 free ports
#   TURNTABLE  the launcher of the checkout to measure; the load always comes from this checkout
#   SIZE       options of `turntable bench` that shrink Ledgerline, such as "--tables 200 --rows 50000"
#   MEMORY     the cluster's heap in MB; 0 for half of the machine
WORK=${WORK:-/tmp/turntable-benchmarks}
PORT=${PORT:-27100}
benchmarks=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
TURNTABLE=${TURNTABLE:-$benchmarks/../../turntable}
read -ra size <<<"${SIZE:-}"
mkdir -p "$WORK"
# Until a server of ours is chosen, no client may reach a default one.
export PGHOST=127.0.0.1 PGPORT=$PORT

usage() {
  sed -n '2,/^[^#]/s/^# \{0,1\}//p' "$0" >&2
  exit 2
}

start_cluster() {
  "$TURNTABLE" up --dir "$1" --port "$PORT" --memory "${MEMORY:-0}" --detach "${@:2}" >/dev/null
  # shellcheck source=/dev/null
  . "$1/env"
}

stop_cluster() {
  "$TURNTABLE" down --dir "$1" >/dev/null
}

# Creates the tables, with next to no traffic.
load_ledgerline() {
  "$benchmarks/../../turntable" bench "${size[@]}" --move none --connections 20 --rate 20 --warm-up 0 --before 1 \
    --job-seconds 1
}

# The clock ticks that the given processes have used. One that has ended counts as none.
ticks() {
  local pid
  for pid; do cat "/proc/$pid/stat" 2>/dev/null || true; done |
    awk '{ sub(/.*\) /, ""); sum += $12 + $13 } END { print sum + 0 }'
}

# Lines of "name ticks": the wall clock, the machine, and each role of the cluster in $WORK/cluster.
cpu_by_role() {
  local file node children
  awk -v hz="$(getconf CLK_TCK)" '{ printf "wall %d\n", $1 * hz }' /proc/uptime
  awk '$1 == "cpu" { print "all", $2 + $3 + $4 + $7 + $8 }' /proc/stat
  for file in "$WORK"/postgres/*/postmaster.pid; do
    [ -s "$file" ] || continue
    mapfile -t children < <(pgrep -P "$(head -n 1 "$file")")
    echo "postgres $(ticks "${children[@]}")"
  done
  for file in "$WORK"/cluster/run/*.pid "$WORK"/postgres/pgbouncer-*.pid; do
    [ -s "$file" ] || continue
    node=$(basename "$file" .pid)
    echo "${node%-*} $(ticks "$(cat "$file")")"
  done
}

# bench NAME OPTION...: runs `turntable bench`, keeps $WORK/NAME.{txt,json,csv,slowest}, and prints a summary
# with the cores that each role kept busy from the first timed second until the audit.
bench() {
  local out=$WORK/$1 line status=0
  echo "# $1"
  shift
  rm -f "$out".{json,cpu-from,cpu-until}
  "$benchmarks/../../turntable" bench --json "$out.json" --timeline "$out.csv" --slowest "$out.slowest" "$@" 2>&1 |
    tee "$out.txt" |
    while read -r line; do
      case $line in
        Before* | Steady*) [ -f "$out.cpu-from" ] || cpu_by_role >"$out.cpu-from" ;;
        Rising* | Auditing*) [ -f "$out.cpu-until" ] || cpu_by_role >"$out.cpu-until" ;;
      esac
    done || status=$?
  if [ ! -f "$out.json" ]; then
    tail -n 2 "$out.txt"
    return "$status"
  fi
  jq -rf "$benchmarks/summary.jq" "$out.json"
  awk 'FNR == NR { used[$1] -= $2; next } { used[$1] += $2 }
    END {
      printf "cores"
      for (role in used) if (role != "wall" && used[role] > 0) printf " %s %.1f", role, used[role] / used["wall"]
      print ""
    }' "$out.cpu-from" "$out.cpu-until"
  return "$status"
}

# library PROGRAM ARGUMENT...: runs a program of libraries/ with the peers' jars and the product's.
# JAVA_HOME or the PATH must give Java 25.
library() {
  local jars=$benchmarks/libraries/target/dependency product=$benchmarks/../../target/current java
  "$benchmarks/../../turntable" --version >/dev/null
  [ -d "$jars" ] || "$benchmarks/../../mvnw" -B -q -f "$benchmarks/libraries/pom.xml" dependency:copy-dependencies >&2
  java=${JAVA_HOME:+$JAVA_HOME/bin/}java
  "$java" -XX:+UseParallelGC --sun-misc-unsafe-memory-access=allow \
    -cp "$product/*:$jars/*" "$benchmarks/libraries/$1.java" "${@:2}"
}
