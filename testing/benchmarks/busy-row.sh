#!/usr/bin/env bash
# Usage: testing/benchmarks/busy-row.sh STEP...
# The traffic of the peak day's busiest row alone, on three writers: lone updates, and transfers to rows of 100 other
# tables. Prints each kind's rate and mean wait.
#   CLIENTS                     that many clients with no pause, in the peak day's mix
#   CLIENTS:LONE:PIECES:STEPS   the same with other weights than 20:8:2, for updates, transfers in one piece,
#                               and transfers that go statement by statement
# ROUND_TRIP_US, 6000 by default, holds between all processes. That needs root and a C compiler. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# -gt 0 ] || usage
delay=${ROUND_TRIP_US:-6000}
if [ "$delay" != 0 ]; then
  cc -O2 -pthread -o "$WORK/round-trip" "$benchmarks/round-trip.c"
  ROUND_TRIP_US=0 exec "$WORK/round-trip" "$delay" "$0" "$@"
fi

rm -rf "$WORK/cluster"
trap 'stop_cluster "$WORK/cluster"' EXIT
start_cluster "$WORK/cluster" --engines-a 3 --engines-b 1
cd "$WORK"
for table in busy {0..99}; do
  echo "CREATE TABLE t$table (id bigint PRIMARY KEY, balance bigint NOT NULL);"
  echo "INSERT INTO t$table SELECT id, 0 FROM generate_series(1, 50) id;"
done | psql -q -1 -v ON_ERROR_STOP=1

# Transfers take their tables in order, and the busy one stands in the middle.
busy='UPDATE tbusy SET balance = balance + 1 WHERE id = 1'
other='UPDATE t:t SET balance = balance - 1 WHERE id = :id'
later=('\set t random(50, 99)' '\set id random(1, 50)')
earlier=('\set t random(0, 49)' '\set id random(1, 50)')
printf '%s\n' "$busy;" >lone
printf '%s\n' "${later[@]}" "$busy\\; $other;" >piece-busy-first
printf '%s\n' "${earlier[@]}" "$other\\; $busy;" >piece-busy-last
printf '%s\n' "${later[@]}" "BEGIN\\; $busy;" "$other;" 'COMMIT;' >steps-busy-first
printf '%s\n' "${earlier[@]}" "BEGIN\\; $other;" "$busy;" 'COMMIT;' >steps-busy-last

for step; do
  IFS=: read -r clients lone pieces steps <<<"$step"
  echo "# $step"
  pgbench -n -c "$clients" -j 2 -T "${DURING:-8}" -f "lone@$((2 * ${lone:-20}))" \
    -f "piece-busy-first@${pieces:-8}" -f "piece-busy-last@${pieces:-8}" \
    -f "steps-busy-first@${steps:-2}" -f "steps-busy-last@${steps:-2}" |
    awk '/^SQL script/ { name = $4 } /^ - [0-9]+ transactions/ { rate = $NF + 0 }
      /^ - latency average/ { printf "%s %.1f/s %d ms\n", name, rate, $5 }'
done
