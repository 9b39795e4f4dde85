#!/usr/bin/env bash
# Usage: benchmarks/peers.sh STEP...
# Loads Ledgerline once into PostgreSQL 15 in $WORK/postgres, and runs the steps in order.
#   postgres:N, pgbouncer:N, pgpool:N   Ledgerline at N statements/s, with no move. With N,N2,N3 the rate
#             rises until the server falls behind. CONNECTIONS sets the clients, 9,000 by default
#   commits   pgbench on PostgreSQL and Turntable: inserts into one table, and updates of one row
#   proxies   CPU time of PgBouncer, Pgpool-II and Turntable's proxies for a repeated statement
#   bulk      COPY in and a large result out, on PostgreSQL and Turntable
# Needs Debian's postgresql-15, pgbouncer and pgpool2. See also common.sh.
set -euo pipefail
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:-}" != --help ] || usage

PATH=/usr/lib/postgresql/15/bin:$PATH:/usr/sbin
peers=$WORK/postgres
declare -A ports=([postgres]=$((PORT + 90)) [pgbouncer]=$((PORT + 91)) [pgpool]=$((PORT + 92)))
clients=${CLIENTS:-200}
connections=${CONNECTIONS:-9000}
seconds=${STEP_SECONDS:-8}
ulimit -n "$(ulimit -Hn)"

# PostgreSQL and PgBouncer refuse to run as root.
unprivileged() {
  if [ "$(id -u)" = 0 ]; then (cd / && setpriv --reuid postgres --regid postgres --init-groups "$@"); else "$@"; fi
}

start_postgres() {
  unprivileged pg_ctl -s -w -D "$peers/data" -l "$peers/postgres.log" -o "$*" start
}

stop_postgres() {
  [ ! -f "$peers/data/postmaster.pid" ] || unprivileged pg_ctl -s -w -t 600 -D "$peers/data" -m fast stop
}

stop_peers() {
  local file pid
  for file in "$peers"/{pgbouncer,pgpool}.pid; do
    [ -f "$file" ] || continue
    pid=$(tr -d '\0' <"$file")
    # Those of Pgpool-II's children that wait for the accept lock ignore a request to stop.
    kill "$pid" || true
    sleep 1
    pgrep -P "$pid" | xargs -r kill -KILL 2>/dev/null || true
    timeout 60 tail --pid "$pid" -s 0.2 -f /dev/null || true
    rm -f "$file"
  done
  stop_postgres
}

# restart_peers MOST_CLIENTS POOL_MODE POOL_SIZE: PostgreSQL slows down with max_connections, so it
# gets no more than a step needs.
restart_peers() {
  stop_peers
  configure_proxies "$@"
  start_postgres -c max_connections=$(($3 + 100))
}

stop_all() {
  stop_peers
  [ ! -d "$WORK/cluster" ] || stop_cluster "$WORK/cluster"
}

configure() {
  local memory_mb=${MEMORY:-0}
  [ "$memory_mb" != 0 ] || memory_mb=$(awk '$1 == "MemTotal:" { print int($2 / 2048) }' /proc/meminfo)
  cat >>"$peers/data/postgresql.conf" <<END
port = ${ports[postgres]}
unix_socket_directories = '$peers'
shared_buffers = $((memory_mb / 3))MB
effective_cache_size = ${memory_mb}MB
work_mem = 64MB
max_wal_size = 32GB
checkpoint_timeout = 30min
random_page_cost = 1.1
jit = off
END
}

configure_proxies() {
  local most=$1 pool_mode=$2 pool_size=$3
  echo '"postgres" ""' >"$peers/users"
  cat >"$peers/pgbouncer.ini" <<END
[databases]
postgres = host=127.0.0.1 port=${ports[postgres]}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = ${ports[pgbouncer]}
unix_socket_dir =
auth_type = trust
auth_file = $peers/users
pool_mode = $pool_mode
max_client_conn = $((connections + clients + 50))
default_pool_size = $pool_size
listen_backlog = 4096
log_connections = 0
log_disconnections = 0
ignore_startup_parameters = extra_float_digits
pidfile = $peers/pgbouncer.pid
logfile = $peers/pgbouncer.log
END
  cat >"$peers/pgpool.conf" <<END
backend_clustering_mode = 'streaming_replication'
listen_addresses = '127.0.0.1'
port = ${ports[pgpool]}
pcp_listen_addresses = ''
socket_dir = '$peers'
pcp_socket_dir = '$peers'
backend_hostname0 = '127.0.0.1'
backend_port0 = ${ports[postgres]}
backend_weight0 = 1
sr_check_period = 0
failover_on_backend_error = off
sr_check_user = 'postgres'
num_init_children = $((most + 40))
serialize_accept = on
child_life_time = 0
load_balance_mode = off
check_temp_table = none
check_unlogged_table = off
# Otherwise a look-up that waits behind a long statement holds up every client.
enable_shared_relcache = off
max_pool = 1
pool_passwd = ''
pid_file_name = '$peers/pgpool.pid'
logdir = '$peers'
END
}

# Points the PG* variables at a server, and starts it if need be.
use() {
  if [ "$1" = turntable ]; then
    start_cluster "$WORK/cluster"
    export PGOPTIONS="-c turntable.result_cache=off"
    return
  fi
  unset PGOPTIONS
  export PGHOST=127.0.0.1 PGPORT=${ports[$1]} PGUSER=postgres PGDATABASE=postgres
  if [ "$1" = pgbouncer ] && [ ! -f "$peers/pgbouncer.pid" ]; then
    unprivileged pgbouncer -d -q "$peers/pgbouncer.ini"
  elif [ "$1" = pgpool ] && [ ! -f "$peers/pgpool.pid" ]; then
    unprivileged pgpool -n -D -f "$peers/pgpool.conf" -F /dev/null >"$WORK/pgpool.log" 2>&1 &
  fi
  for _ in {1..600}; do
    if pg_isready -q; then return; fi
    sleep 0.2
  done
  echo "$1 did not start; see the logs in $WORK" >&2
  return 1
}

sql() {
  psql -Xq -v ON_ERROR_STOP=1 -c 'SET client_min_messages = error' "$@"
}

# closed_loop CLIENTS STATEMENTS [OPTION...]: prints the transactions a second.
closed_loop() {
  pgbench -n -M prepared -c "$1" -j 8 -T "$seconds" -f <(echo "$2") "${@:3}" 2>"$WORK/pgbench.log" |
    awk '$1 == "tps" { printf "%d", $3 }'
}

ledgerline() {
  local server=$1 rates=$2 options=()
  if [ "$server" = pgbouncer ]; then
    # Before 1.21, pooling by transaction loses named prepared statements.
    restart_peers "$connections" transaction "${POOL_SIZE:-$((3 * $(nproc)))}"
    options=(--unnamed)
  else
    restart_peers "$connections" session "$connections"
  fi
  [[ $rates != *,* ]] || options+=(--then "${rates#*,}")
  use "$server"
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
    pgbouncer) cat "$peers/pgbouncer.pid" ;;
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
    echo -n "$server: $rows rows in, out (s)"
    for _ in 1 2 3; do
      sql -c 'DROP TABLE IF EXISTS bulk' \
        -c 'CREATE TABLE bulk (id bigint PRIMARY KEY, amount numeric(12,2), name text, made timestamptz)'
      echo -n " $({ time sql -c 'COPY bulk FROM STDIN (FORMAT csv)' <"$WORK/bulk.csv"; } 2>&1),"
      echo -n "$({ time sql -At -o /dev/null -c 'SELECT * FROM bulk'; } 2>&1)"
    done
    echo
  done
}

trap stop_all EXIT
rm -rf "$WORK/cluster"
if [ ! -f "$peers/loaded" ]; then
  rm -rf "$peers"
  mkdir "$peers"
  [ "$(id -u)" != 0 ] || chown postgres "$peers"
  unprivileged initdb -A trust -U postgres -E UTF8 --locale C "$peers/data" >/dev/null
  configure
  # The loader's ANALYZE uses one core, so keep it short and repeat it in full on all of them.
  start_postgres -c max_connections=200 -c fsync=off -c default_statistics_target=1 -c autovacuum=off
  use postgres
  load_ledgerline
  PGOPTIONS="-c default_statistics_target=100" vacuumdb -qz -j "$(nproc)"
  stop_postgres
  sync
  touch "$peers/loaded"
fi

status=0
for step; do
  case $step in
    postgres:* | pgbouncer:* | pgpool:*) ledgerline "${step%:*}" "${step#*:}" || status=1 ;;
    commits | proxies | bulk)
      restart_peers "$clients" session $((2 * clients))
      $step
      ;;
    *) usage ;;
  esac
done
[ $status = 0 ]
