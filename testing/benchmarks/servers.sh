# shellcheck shell=bash
# Starts and stops PostgreSQL 15, PgBouncer and Pgpool-II in $WORK/postgres. Source it after common.sh.
PATH=/usr/lib/postgresql/15/bin:$PATH:/usr/sbin
peers=$WORK/postgres
declare -A ports=([postgres]=$((PORT + 90)) [pgbouncer]=$((PORT + 91)) [pgpool]=$((PORT + 92)))
clients=${CLIENTS:-200}
# shellcheck disable=SC2034
tpch_schema=${benchmarks:?}/../system-tests/src/test/resources/turntable/system/tpch/schema.sql
connections=${CONNECTIONS:-9000}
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

# Two copies follow the primary, and a commit waits until either has synced it.
start_standbys() {
  local n
  for n in 1 2; do
    rm -rf "$peers/standby$n"
    unprivileged pg_basebackup -h 127.0.0.1 -p "${ports[postgres]}" -U postgres -D "$peers/standby$n" -R -c fast -N &
  done
  wait
  sync
  for n in 1 2; do
    unprivileged pg_ctl -s -w -D "$peers/standby$n" -l "$peers/standby$n.log" \
      -o "-p $((PORT + 92 + n)) -c hot_standby=off -c shared_buffers=4GB" start
  done
}

stop_peers() {
  local file pid standby
  for file in "$peers"/{pgbouncer-*,pgpool}.pid; do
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
  for standby in "$peers"/standby?; do
    [ ! -f "$standby/postmaster.pid" ] || unprivileged pg_ctl -s -w -D "$standby" -m immediate stop
    rm -rf "$standby"
  done
}

# restart_peers MOST_CLIENTS POOL_MODE POOL_SIZE [SETTING...]: PostgreSQL slows down with max_connections, so it
# gets no more than a step needs.
restart_peers() {
  stop_peers
  configure_proxies "$@"
  start_postgres -c max_connections=$(($3 + 100)) "${@:4}"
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
maintenance_work_mem = 1GB
max_worker_processes = $(($(nproc) + 8))
max_parallel_workers = $(nproc)
END
}

# Before 1.21, PgBouncer loses named statements between transactions.
bouncer_keeps_statements() {
  pgbouncer --version 2>/dev/null | awk -F '[ .]' 'NR == 1 { new = $2 > 1 || $3 >= 21 } END { exit !new }'
}

configure_proxies() {
  local most=$1 pool_mode=$2 pool_size=$3 n
  bouncers=$([ "$pool_mode" = transaction ] && echo "${BOUNCERS:-4}" || echo 1)
  echo '"postgres" ""' >"$peers/users"
  for n in $(seq "$bouncers"); do cat >"$peers/pgbouncer-$n.ini" <<END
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
default_pool_size = $((pool_size / bouncers))
so_reuseport = 1
$(! bouncer_keeps_statements || echo max_prepared_statements = 1000)
listen_backlog = 4096
log_connections = 0
log_disconnections = 0
ignore_startup_parameters = extra_float_digits
pidfile = $peers/pgbouncer-$n.pid
logfile = $peers/pgbouncer-$n.log
END
  done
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
  if [ "$1" = pgbouncer ] && [ ! -f "$peers/pgbouncer-1.pid" ]; then
    for n in $(seq "$bouncers"); do unprivileged pgbouncer -d -q "$peers/pgbouncer-$n.ini"; done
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

trap stop_all EXIT
if [ ! -d "$peers" ]; then
  mkdir "$peers"
  [ "$(id -u)" != 0 ] || chown postgres "$peers"
  unprivileged initdb -A trust -U postgres -E UTF8 --locale C "$peers/data" >/dev/null
  configure
fi
