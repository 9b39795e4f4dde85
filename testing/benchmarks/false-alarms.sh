#!/usr/bin/env bash
# Usage: testing/benchmarks/false-alarms.sh SECONDS
# Runs Ledgerline on a sound engine B, beside statements whose answers SQL leaves partly open, and fails if drift is reported.
# Half of those go to a verified table, where each is compared. Needs psql and pgbench. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[[ ${1:-} =~ ^[0-9]+$ ]] || usage

trap 'stop_cluster "$WORK/cluster"' EXIT
rm -rf "$WORK/cluster"
start_cluster "$WORK/cluster"
for table in open_0 open_1; do
  psql -qv ON_ERROR_STOP=1 <<SQL
CREATE TABLE $table (id int PRIMARY KEY, kind int, amount numeric(12,2), rate double precision, note text, at timestamptz);
CREATE INDEX ON $table (kind);
INSERT INTO $table SELECT i, nullif(i % 7, 0), i % 50 * 1.25, 1.0 / i, 'n' || i % 9, timestamptz '2024-03-01' + i * interval '5 hours'
  FROM generate_series(1, 2000) i;
ALTER TABLE $table SET ENGINE b;
SQL
done
psql -qc "CALL turntable.verify_table('public', 'open_1', true)"

pgbench -n -c 2 -R 3 -T "$1" --max-tries 10 -f "$benchmarks/open-answers.sql" >"$WORK/open-answers.txt" &
"$TURNTABLE" bench --tables 2000 --rows 200000 --connections 200 --rate 300 --warm-up 10 --before 10 --after "$1"
wait $!
cat "$WORK/open-answers.txt"
psql -c 'SELECT id, found_by, statement_a FROM turntable.drift'
[ "$(psql -Atc 'SELECT count(*) FROM turntable.drift')" = 0 ]
