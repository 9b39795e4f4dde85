#!/usr/bin/env bash
# A read and a write of every row of one table, across three flips and clean-up, beside 300 short writes a second.
#   long-jobs.sh SECONDS ROWS DIGITS
# Both jobs compute compound interest to DIGITS places for each row. Rows that are left after SECONDS
# skip that, so choose DIGITS high to fix the length, or low to have the write catch up at full cost.
# Needs psql and pgbench. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# = 3 ] || usage
seconds=$1 rows=$2 digits=$3
calm=${CALM:-60}

sql() { psql -XqAt -v ON_ERROR_STOP=1 -c "$1"; }
now() { date +%s.%N; }

rm -rf "$WORK/long-jobs"
mkdir "$WORK/long-jobs"
cd "$WORK/long-jobs"
trap 'stop_cluster cluster' EXIT
start_cluster cluster
"$TURNTABLE" blob retention 1 --dir cluster >/dev/null
sql "CREATE TABLE loans (id bigint PRIMARY KEY, paid bigint NOT NULL, swept int NOT NULL, rate numeric NOT NULL)"
sql "INSERT INTO loans SELECT id, 0, 0, 1 + id / 1e9 FROM generate_series(1, $rows) AS g (id)"
accrues="CASE WHEN clock_timestamp() < statement_timestamp() + interval '$seconds s'
  THEN power(rate::numeric($((digits + 2)), $digits), 36.5) > 1 ELSE true END"
printf '%s\n' "\\set id random_zipfian(1, $rows, 1.001)" "UPDATE loans SET paid = paid + 1 WHERE id = :id" >short.sql

# traffic NAME: short writes in runs of ten seconds, until the file NAME.over is there.
traffic() {
  local run=0
  # pgbench names its log by its process id, which can come round again.
  while [ ! -e "$1.over" ]; do
    pgbench -n -M prepared -f short.sql -c 30 -R 300 -T 10 -l --log-prefix "$1.log.$((run += 1))" >>"$1.out" 2>&1
  done
}

# The latencies count from when each write was due.
report() {
  cat "$1".log.* | awk '{ print $3 }' | sort -n | awk -v name="$1" '{ wait[NR] = $1 / 1000 }
    END { printf "%s: %d writes, p50 %.1f, p99 %.1f, worst %.1f ms\n", name, NR, wait[int(NR * .5)], wait[int(NR * .99)], wait[NR] }'
}

# Each engine's code is warm before anything is timed.
for phase in warm-b warm-a before; do
  sql "ALTER TABLE loans SET ENGINE $([ $phase = warm-b ] && echo b || echo a)"
  (sleep "$calm" && touch $phase.over) &
  traffic $phase
done
report before

attempts() { sql "SELECT sum(statements) FROM turntable.engines"; }
first_attempt=$(attempts)
traffic during &
short=$!
start=$(now)
psql -XqAt -v ON_ERROR_STOP=1 -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SELECT count(*), sum(paid) FROM loans" \
  -c '\timing on' -c "SELECT count(*), sum(paid) FROM loans WHERE $accrues" >read.out &
reader=$!
psql -XAt -v ON_ERROR_STOP=1 -c '\timing on' -c "UPDATE loans SET swept = swept + 1 WHERE $accrues" >write.out &
writer=$!
for engine in b a b; do
  sleep $((seconds / 8))
  echo "flip to $engine: $(psql -XqAt -c '\timing on' -c "ALTER TABLE loans SET ENGINE $engine")"
done
wait "$writer"
sql "SELECT 'the write committed on ' || engine || ' under epoch ' || epoch || ', computed under ' || computed_epoch
  FROM turntable.commits WHERE table_name = 'loans' AND computed_epoch < epoch ORDER BY computed_epoch LIMIT 1"
wait "$reader"
touch during.over
wait "$short"
echo "both jobs: $(awk "BEGIN { print int($(now) - $start) }") s"
cat read.out write.out
report during
echo "statements at the engines for each short write: $(awk "BEGIN { print ($(attempts) - $first_attempt) / $(cat during.log.* | wc -l) }")"
grep -h 'Clean-up deleted' cluster/logs/* | awk '{ for (i = 1; i < NF; i++) if ($i == "deleted") n += $(i + 1) } END { print "files cleaned up: " n }'

[ "$(sed -n 1p read.out)" = "$(sed -n 2p read.out)" ]
[ "$(sql "SELECT count(*), min(swept), max(swept), sum(paid) FROM loans")" = "$rows|1|1|$(cat ./*.log.* | wc -l)" ]
echo "both jobs were right, and every short write is there once"
