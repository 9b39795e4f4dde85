#!/usr/bin/env bash
# Usage: writes.sh SERVER... [-- LOAD...]
# Closed-loop pgbench on `turntable` or `postgres`. Prints each load's transactions a second, and the server's
# microseconds of processor time for each. A load is NAME:CLIENTS, and its name is one of:
#   insert      single rows into one table
#   row         updates of one row
#   keyed       updates of any of 100,000 rows
#   transfer    a transaction over two of those rows, in two tables
#   pair        the same, always on one pair of rows
#   tpcb        pgbench's own TPC-B at scale 10
# After "piped-", the last three send each transaction in one piece.
# For comparison, it also has these reads:
#   key         one of those rows, by a prepared statement; "literal" puts the key in the text
#   rows        10,000 rows of pgbench's accounts
#   columns     a table's columns, from information_schema
#   connect     a key read on a new connection
# With EXPLAIN=1 it also prints the mean steps of Turntable's transactions, and its busiest threads.
# STEP_SECONDS is the length of each run, which follows a warm-up of the same length. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# -gt 0 ] || usage
# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"
seconds=${STEP_SECONDS:-5}

servers=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do servers+=("$1") && shift; done
loads=("${@:2}")
[ ${#loads[@]} -gt 0 ] ||
  loads=(insert:200 row:8 row:200 keyed:1 transfer:1 transfer:64 tpcb:64 piped-tpcb:64 pair:64 piped-pair:64)

create_tables() {
  sql -c 'DROP TABLE IF EXISTS events, debits, credits' -c 'CREATE TABLE events (id bigint PRIMARY KEY, n int)'
  for table in debits credits; do
    sql -c "CREATE TABLE $table (id int PRIMARY KEY, n bigint NOT NULL)" \
      -c "INSERT INTO $table SELECT i, 0 FROM generate_series(1, 100000) i"
  done
  pgbench -q -i -s 10 -I dtGp 2>"$WORK/pgbench.log"
}

script() {
  local rows=100000
  case $1 in
    piped-*) script "${1#piped-}" | sed -e 's/^BEGIN;/\\startpipeline\n&/' -e 's/^END;/&\n\\endpipeline/' ;;
    insert) printf '%s\n' '\set id random(1, 9000000000000000000)' 'INSERT INTO events VALUES (:id, 1);' ;;
    row) echo 'UPDATE debits SET n = n + 1 WHERE id = 1;' ;;
    keyed) printf '%s\n' "\\set id random(1, $rows)" 'UPDATE debits SET n = n + 1 WHERE id = :id;' ;;
    transfer | pair)
      [ "$1" = transfer ] || rows=1
      printf '%s\n' "\\set from random(1, $rows)" "\\set to random(1, $rows)" 'BEGIN;' \
        'UPDATE debits SET n = n - 1 WHERE id = :from;' 'UPDATE credits SET n = n + 1 WHERE id = :to;' 'END;'
      ;;
    key | literal | connect) printf '%s\n' "\\set id random(1, $rows)" 'SELECT * FROM debits WHERE id = :id;' ;;
    rows) printf '%s\n' '\set id random(1, 990000)' 'SELECT * FROM pgbench_accounts WHERE aid BETWEEN :id AND :id + 9999;' ;;
    columns) echo "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'debits' ORDER BY 1;" ;;
    tpcb) pgbench --show-script=tpcb-like 2>&1 | tail -n +2 ;;
    *) usage ;;
  esac
}

server_ticks() {
  cpu_by_role | awk -v server="$1" '$1 != "wall" && $1 != "all" && ($1 == "postgres") == (server == "postgres") { sum += $2 }
    END { print sum + 0 }'
}

thread_ticks() {
  local file
  for file in "$WORK"/cluster/run/*.pid; do
    { cat /proc/"$(cat "$file")"/task/*/stat 2>/dev/null || true; } | awk -F '[()]' -v node="$(basename "$file" .pid)" '
      { gsub(/ /, "_", $2); split($3, field, " "); print node "/" $2 "/" $1, field[12] + field[13] }'
  done
}

explain() {
  awk -v ticks="$((seconds * $(getconf CLK_TCK)))" 'FNR == NR { before[$1] = $2; next }
    { printf "%6d%% %s\n", 100 * ($2 - before[$1]) / ticks, $1 }' "$WORK/threads" <(thread_ticks) | sort -rn | sed -n 1,24p
  awk -F ' [|] ' 'NF > 2 {
      count++
      for (i = split($2, steps, ", "); i > 0; i--) {
        ms = steps[i]; sub(/.* /, "", ms); gsub(/-[0-9]+| [^ ]*$/, "", steps[i]); sum[steps[i]] += ms
      }
    }
    END { for (step in sum) printf "%6d us %s\n", 1000 * sum[step] / count, step }' "$WORK"/cluster/logs/proxy-*.log |
    sort -rn | sed -n 1,14p
}

# PostgreSQL's sessions take their processor time with them, so it is read while they run.
measure() {
  local clients=${2#*:} from until explained="" mode=(-M prepared)
  case $2 in
    literal:*) mode=(-M simple) ;;
    connect:*) mode=(-M simple -C) ;;
  esac
  if [ -n "${EXPLAIN:-}" ] && [ "$1" = turntable ]; then
    explained=yes
    sql -c "ALTER ROLE $PGUSER SET turntable.trace_one_in = 200"
  fi
  script "${2%:*}" >"$WORK/script.sql"
  pgbench -n "${mode[@]}" -s 10 -c "$clients" -j $((clients < 8 ? clients : 8)) -T $((2 * seconds + 1)) -P 1 \
    -f "$WORK/script.sql" >"$WORK/pgbench.out" 2>"$WORK/pgbench.log" &
  sleep "$seconds"
  from=$(server_ticks "$1")
  [ -z "$explained" ] || { thread_ticks >"$WORK/threads" && truncate -s 0 "$WORK"/cluster/logs/proxy-*.log; }
  sleep "$seconds"
  until=$(server_ticks "$1")
  [ -z "$explained" ] || explain
  wait $! || tail -n 3 "$WORK/pgbench.log"
  awk -v name="$1 $2" -v seconds="$seconds" -v cpu="$(((until - from) * 1000000 / $(getconf CLK_TCK)))" '
    $1 == "progress:" && $2 > seconds + 0.5 && $2 < 2 * seconds + 0.5 { count += $4 }
    END { printf "%-28s %7d/s %6d us\n", name, count / seconds, count ? cpu / count : 0 }' "$WORK/pgbench.log"
}

for server in "${servers[@]}"; do
  [ "$server" = turntable ] || restart_peers 300 session 300
  use "$server"
  create_tables
  for load in "${loads[@]}"; do measure "$server" "$load"; done
  stop_all
done
