#!/usr/bin/env bash
# Usage: indexes.sh STEP...
#   load      makes a table of $ROWS payments (5,000,000) with three indexes, and keeps it for `reads`
#   reads     one client's mean wait by an index and by the primary key, on each engine, over 20,000 scattered rows
#   inserts   single-row inserts into a million rows, without and with three indexes, one of them unique
#   bulk      COPY of $BULK_ROWS rows (2,000,000), without and with them, here and in PostgreSQL
#   build     CREATE UNIQUE INDEX CONCURRENTLY on $ROWS rows, under 500 writes/s and flips; with KILL=1, engine A dies
# STEP_SECONDS is the length of each run, which follows a warm-up. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# -gt 0 ] || usage
# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"
rows=${ROWS:-5000000} seconds=${STEP_SECONDS:-2}

# create TABLE [indexed]
create() {
  sql -c "DROP TABLE IF EXISTS $1" -c "CREATE TABLE $1 (id bigint PRIMARY KEY, customer bigint NOT NULL, idem text NOT NULL,
    status text NOT NULL, amount numeric(12, 2), at timestamptz NOT NULL)"
  [ $# = 1 ] || sql -c "CREATE UNIQUE INDEX ON $1 (idem)" -c "CREATE INDEX ON $1 (customer, at)" -c "CREATE INDEX ON $1 (at)"
}

payments() {
  echo "SELECT i, abs(hashint8(i)::bigint) % ($1 / 10), md5(i::text), 'paid', i % 9973, to_timestamp(1735689600 + i * 5)
    FROM generate_series(1::bigint, $1) i"
}

# run CLIENTS SECONDS STATEMENT: prints the statements a second.
run() {
  printf '%s\n' "\\set i random(1, 20000) * $((rows / 20001))" '\set c :i / 10' '\set t 1735689600 + :i * 5' \
    '\set new random(100000000, 9000000000000000000)' "$3" >"$WORK/script.sql"
  pgbench -n -M prepared -c "$1" -j $(($1 < 8 ? $1 : 8)) -T "$2" --random-seed=$RANDOM -f "$WORK/script.sql" 2>"$WORK/pgbench.log" |
    sed -n 's/^tps = \([0-9]*\).*/\1/p'
}

# compare NAME BY_KEY BY_INDEX
compare() {
  run 16 $((2 * seconds + rows / 2500000)) "$2;"$'\n'"$3" >/dev/null
  awk -v name="$1" -v key="$(run 1 "$seconds" "$2")" -v index_="$(run 1 "$seconds" "$3")" \
    'BEGIN { printf "%s: key %.3f ms, index %.3f ms, %.2fx\n", name, 1000 / key, 1000 / index_, key / index_ }'
}

# timed COMMAND...: prints its seconds.
timed() {
  local from=$EPOCHREALTIME
  "$@"
  awk -v from="$from" -v until="$EPOCHREALTIME" 'BEGIN { printf "%.2f", until - from }'
}

load() {
  create payments indexed
  echo "load of $rows rows: $(timed sql -c "INSERT INTO payments $(payments "$rows")") s"
}

reads() {
  local engine all='SELECT * FROM payments WHERE'
  for engine in a b; do
    sql -c "ALTER TABLE payments SET ENGINE $engine"
    compare "$engine look-up" "$all id = :i" "$all idem = md5(:i::text)"
    compare "$engine next 50" "$all id >= :i ORDER BY id LIMIT 50" "$all at >= to_timestamp(:t) ORDER BY at LIMIT 50"
    compare "$engine customer's 10" "$all id >= :i ORDER BY id LIMIT 10" "$all customer = :c ORDER BY at DESC LIMIT 10"
    compare "$engine update" 'UPDATE payments SET amount = amount + 1 WHERE id = :i' \
      'UPDATE payments SET amount = amount + 1 WHERE idem = md5(:i::text)'
  done
}

inserts() {
  local table clients values="VALUES (:new, :c, md5(:new::text), 'paid', 1, now())"
  create plain
  create indexed indexed
  for table in plain indexed; do
    sql -c "INSERT INTO $table $(payments 1000000)"
    run 64 $((2 * seconds)) "INSERT INTO $table $values" >/dev/null
  done
  for clients in 1 64; do
    # The two take turns, so that a machine's drift falls on both.
    for _ in $(seq $((5 * seconds))); do
      echo "$(run $clients 1 "INSERT INTO plain $values") $(run $clients 1 "INSERT INTO indexed $values")"
    done | awk -v clients=$clients '{ plain += $1; indexed += $2 }
      END { printf "inserts by %d: %d/s, indexed %d/s, %.2fx\n", clients, plain / NR, indexed / NR, plain / indexed }'
  done
}

bulk() {
  local server
  sql -c "\\copy ($(payments "${BULK_ROWS:-2000000}" | tr -d '\n')) TO '$WORK/payments.txt'"
  start_postgres
  for server in postgres turntable; do
    use $server
    create plain
    create indexed indexed
    # The first load warms the server.
    head -n 200000 "$WORK/payments.txt" | sql -c 'COPY indexed FROM STDIN' -c 'TRUNCATE indexed'
    awk -v server=$server -v plain="$(timed sql -c "\\copy plain FROM '$WORK/payments.txt'")" \
      -v indexed="$(timed sql -c "\\copy indexed FROM '$WORK/payments.txt'")" \
      'BEGIN { printf "bulk on %s: %.2f s, indexed %.2f s, %.2fx\n", server, plain, indexed, indexed / plain }'
  done
}

build() {
  local engine writers builder flips=0 engines=(b a) shown='' from
  create growing
  sql -c "INSERT INTO growing $(payments "$rows")"
  for engine in "${engines[@]}"; do
    sql -c "ALTER TABLE growing SET ENGINE $engine"
    run 8 $((5 * seconds)) "INSERT INTO growing VALUES (:new, :c, md5(:new::text), 'paid', 1, now());
      UPDATE growing SET amount = amount + 1 WHERE id = :i" >/dev/null
  done
  rm -f "$WORK"/waits.*
  pgbench -n -M prepared -c 8 -R 250 -T 3600 --max-tries 10 --random-seed=$RANDOM -l --log-prefix "$WORK/waits" \
    -f "$WORK/script.sql" >"$WORK/pgbench.log" 2>&1 &
  writers=$! from=$SECONDS
  sql -c 'CREATE UNIQUE INDEX CONCURRENTLY ON growing (idem)' &
  builder=$!
  while sleep 2 && kill -0 $builder 2>/dev/null; do
    shown+=" $(sql -At -c 'SELECT max(percent_done) FROM turntable.index_builds')"
    sql -c "ALTER TABLE growing SET ENGINE ${engines[flips++ % 2]}"
    [ $flips != 1 ] || [ -z "${KILL:-}" ] || restart_engine_a
  done
  wait $builder
  echo "build on $rows rows: $((SECONDS - from)) s, $flips flips, percent done:$shown"
  # An alarm is how pgbench ends its run and writes its log out.
  kill -ALRM $writers
  wait $writers
  cut -d ' ' -f 3 "$WORK"/waits.* | sort -n | awk '$1 !~ /^[0-9]/ { failed++; next } { wait[++n] = $1 / 1000 }
    END { printf "pairs of writes: %d, failed %d, p99 %.0f ms, worst %.0f ms\n", n, failed, wait[int(0.99 * n)], wait[n] }'
  sql -At -c "SELECT 'rows ' || count(*) || ', found by the index ' || (SELECT count(*) FROM growing WHERE idem = md5('7')) FROM growing"
}

# The builder is one of these.
restart_engine_a() {
  awk 1 "$WORK"/cluster/run/engine-a-*.pid | xargs kill -KILL
  sleep 1
  start_cluster "$WORK/cluster"
}

use turntable
for step; do
  case $step in
    load | reads | inserts | bulk | build) $step ;;
    *) usage ;;
  esac
done
