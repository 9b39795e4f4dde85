#!/usr/bin/env bash
# Usage: testing/benchmarks/peers.sh STEP...
# Runs the steps in order. The first that needs Ledgerline loads it into PostgreSQL, in about 13 minutes.
#   postgres:N, pgbouncer:N, pgpool:N   Ledgerline at N statements/s, with no move. With N,N2,N3 the rate
#             rises until the server falls behind. CONNECTIONS sets the clients, 9,000 by default
#   replicated:N   the same on PostgreSQL with two standbys, committing on either, behind four PgBouncers
#   commits   pgbench on PostgreSQL and Turntable: inserts into one table, and updates of one row
#   proxies   CPU time of PgBouncer, Pgpool-II and Turntable's proxies for a repeated statement
#   bulk      COPY in and a large result out, on PostgreSQL and Turntable
#   iceberg   commits to one table with Iceberg's library, and its catalog in PostgreSQL
#   rewrites  an uncached rewrite by Turntable, Calcite and SQLGlot (which python3 must find):
#             a key look-up, a dashboard and TPC-H Q8
# Needs Debian's postgresql-15, pgbouncer and pgpool2. Behind a PgBouncer older than 1.21, clients name no
# prepared statements. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:-}" != --help ] || usage

# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"
seconds=${STEP_SECONDS:-8}

# closed_loop CLIENTS STATEMENTS [OPTION...]: prints the transactions a second.
closed_loop() {
  pgbench -n -M prepared -c "$1" -j 8 -T "$seconds" -f <(echo "$2") "${@:3}" 2>"$WORK/pgbench.log" |
    awk '$1 == "tps" { printf "%d", $3 }'
}

load() {
  [ ! -f "$peers/loaded" ] || return 0
  stop_peers
  # The loader's ANALYZE uses one core, so keep it short and repeat it in full on all of them.
  start_postgres -c max_connections=200 -c fsync=off -c default_statistics_target=1 -c autovacuum=off
  use postgres
  load_ledgerline >"$WORK/load.txt" 2>&1
  PGOPTIONS="-c default_statistics_target=100" vacuumdb -qz -j "$(nproc)"
  stop_postgres
  sync
  touch "$peers/loaded"
}

ledgerline() {
  local server=$1 rates=$2 options=() pool=${POOL_SIZE:-$((3 * $(nproc)))}
  case $server in
    pgbouncer) restart_peers "$connections" transaction "$pool" ;;
    replicated)
      restart_peers "$connections" transaction "$pool" "-c synchronous_standby_names='ANY 1 (*)'"
      start_standbys
      ;;
    *) restart_peers "$connections" session "$connections" ;;
  esac
  [[ $rates != *,* ]] || options+=(--then "${rates#*,}")
  case $server in pgbouncer | replicated) bouncer_keeps_statements || options+=(--unnamed) ;; esac
  use "${server/replicated/pgbouncer}"
  bench "$server-$connections" "${size[@]}" "${options[@]}" --rate "${rates%%,*}" --connections "$connections" \
    --move none --warm-up "${WARM_UP:-60}" --before "${BEFORE:-15}"
}

commits() {
  local server count update='UPDATE hot SET n = n + 1 WHERE id = 1;'
  local insert=$'\\set id random(1, 9000000000000000000)\nINSERT INTO events VALUES (:id, 1);'
  for server in postgres turntable; do
    use "$server"
    sql -c 'DROP TABLE IF EXISTS events, hot' -c 'CREATE TABLE events (id bigint PRIMARY KEY, n bigint)' \
      -c 'CREATE TABLE hot (id bigint PRIMARY KEY, n bigint)' -c 'INSERT INTO hot VALUES (1, 0)'
    closed_loop "$clients" "$insert" >/dev/null
    echo -n "$server: inserts/s $(closed_loop "$clients" "$insert")"
    for count in 8 "$clients"; do echo -n ", hot row/s with $count clients $(closed_loop "$count" "$update")"; done
    echo ", in BEGIN with 8 $(closed_loop 8 $'BEGIN;\n'"$update"$'\nCOMMIT;')"
  done
}

proxy_processes() {
  case $1 in
    turntable) awk 1 "$WORK"/cluster/run/proxy-*.pid ;;
    pgbouncer) cat "$peers/pgbouncer-1.pid" ;;
    pgpool) pgrep -P "$(tr -d '\0' <"$peers/pgpool.pid")" ;;
  esac
}

proxies() {
  local server pids before rate readers=$((clients / 4))
  local read=$'\\set id random(1, 1000)\nSELECT n FROM lookups WHERE id = :id;'
  for server in pgbouncer pgpool turntable; do
    use "$server"
    sql -c 'DROP TABLE IF EXISTS lookups' -c 'CREATE TABLE lookups (id bigint PRIMARY KEY, n bigint)' \
      -c 'INSERT INTO lookups SELECT g, g FROM generate_series(1, 1000) g'
    [ "$server" != turntable ] || closed_loop "$readers" "$read" >/dev/null
    mapfile -t pids < <(proxy_processes "$server")
    before=$(ticks "${pids[@]}")
    rate=$(closed_loop "$readers" "$read")
    echo "$server: $rate reads/s, $((($(ticks "${pids[@]}") - before) * 1000000 / $(getconf CLK_TCK) / rate / seconds)) us of proxy CPU each"
  done
}

bulk() {
  local server TIMEFORMAT=%R rows=${BULK_ROWS:-2000000}
  seq "$rows" | awk '{ printf "%d,%d.%02d,customer %d,2026-01-%02d 12:00:00+00\n", $1, $1 % 9973, $1 % 100, $1 * 7919 % 100003, $1 % 28 + 1 }' >"$WORK/bulk.csv"
  for server in postgres turntable; do
    use "$server"
    echo -n "$server: $rows rows in, out, out by COPY (s)"
    for _ in 1 2 3; do
      sql -c 'DROP TABLE IF EXISTS bulk' \
        -c 'CREATE TABLE bulk (id bigint PRIMARY KEY, amount numeric(12,2), name text, made timestamptz)'
      echo -n " $({ time sql -c 'COPY bulk FROM STDIN (FORMAT csv)' <"$WORK/bulk.csv"; } 2>&1),"
      echo -n "$({ time sql -At -o /dev/null -c 'SELECT * FROM bulk'; } 2>&1),"
      echo -n "$({ time sql -c 'COPY bulk TO STDOUT' >/dev/null; } 2>&1)"
    done
    echo
  done
}

iceberg() {
  use postgres
  library IcebergCommits "jdbc:postgresql://$PGHOST:$PGPORT/postgres?user=postgres" "$WORK/iceberg" 2>"$WORK/iceberg.log"
  rm -r "$WORK/iceberg"
}

rewrites() {
  library TpchFiles "$WORK/queries" 0.001
  cat "$benchmarks/libraries/rewrites.sql" "$WORK/queries/q08.sql" >"$WORK/rewrites.sql"
  library Rewrites "$tpch_schema" "$WORK/rewrites.sql"
  python3 "$benchmarks/libraries/rewrites.py" "$tpch_schema" "$WORK/rewrites.sql"
}

rm -rf "$WORK/cluster"
status=0
for step; do
  case $step in
    postgres:* | pgbouncer:* | pgpool:* | replicated:*)
      load
      ledgerline "${step%:*}" "${step#*:}" || status=1
      ;;
    commits | proxies | bulk | iceberg)
      restart_peers "$clients" session $((2 * clients))
      $step
      ;;
    rewrites) rewrites ;;
    *) usage ;;
  esac
done
[ $status = 0 ]
