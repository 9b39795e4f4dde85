#!/usr/bin/env bash
# Usage: testing/benchmarks/tpch.sh STEP...
# Runs the TPC-H queries, each RUNS times (3 by default), and prints the fastest and slowest pass in ms.
#   load:SCALE   generates the data, and loads it into PostgreSQL, Turntable and DuckDB
#   postgres     also records the answers
#   a, b         an engine, through the endpoint; its answers are compared with PostgreSQL's
#   duckdb       in its own process, with no protocol in between
# Needs Debian's postgresql-15, and duckdb on the PATH. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:-}" != --help ] || usage
# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"

files=$WORK/tpch

# copy STREAMS FILE...
copy() {
  # shellcheck disable=SC2016
  printf '%s\n' "${@:2}" | sort -V | xargs -P "$1" -n 1 bash -c \
    'name=${0##*/}; psql -Xq -v ON_ERROR_STOP=1 -c "COPY ${name%%.*} FROM STDIN (DELIMITER '"'|'"')" <"$0"'
}

# copy_into SERVER STREAMS_FOR_EACH_TABLE
copy_into() {
  local from=$SECONDS
  use "$1"
  sql -f "$tpch_schema" -f "$files/views.sql"
  copy "$2" "$files"/lineitem.*.tbl &
  copy "$2" "$files"/[cnoprs]*.tbl
  wait $!
  echo "$1: copied in $((SECONDS - from)) s, $2 at a time into a table"
}

load_postgres() {
  copy_into postgres 4
  # Without these indexes the correlated subqueries take hours. By default a scan gets few workers.
  sql -c "SET max_parallel_maintenance_workers = 8" \
    -c 'CREATE INDEX ON lineitem (l_partkey, l_suppkey)' -c 'CREATE INDEX ON orders (o_custkey)' \
    -c "ALTER TABLE lineitem SET (parallel_workers = $(($(nproc) / 2)))" \
    -c "ALTER TABLE orders SET (parallel_workers = $(($(nproc) / 2)))"
  vacuumdb -qz -j 8
}

load_duckdb() {
  local table
  {
    sed -z -E 's/,\s*PRIMARY KEY \([^)]*\)| PRIMARY KEY//g' "$tpch_schema"
    for table in region nation part supplier partsupp customer orders lineitem; do
      echo "COPY $table FROM '$files/$table.*.tbl' (DELIMITER '|', HEADER false);"
    done
    cat "$files/views.sql"
  } | duckdb -bail "$files/duckdb"
}

load() {
  library TpchFiles "$files" "$1"
  start_postgres -c fsync=off -c max_wal_size=2GB
  { load_postgres && load_duckdb; } &
  local others=$!
  copy_into turntable 1
  sql -c ANALYZE
  wait $others
  rm "$files"/*.tbl
}

# Each run of one query, in ms. The last answer goes to the given file.
times_of() {
  local query=$1 answer=$2 run
  if [ "$step" = duckdb ]; then
    { echo -e '.timer on\n.mode trash'; for ((run = 0; run < ${RUNS:-3}; run++)); do cat "$query"; done; } |
      duckdb -readonly "$files/duckdb" | awk '/^Run Time/ { print $5 * 1000 }'
  else
    {
      printf '%s\n' '\timing on'
      for ((run = 0; run < ${RUNS:-3}; run++)); do echo "\\o $answer" && cat "$query"; done
    } | sql -At -f - | awk '$1 == "Time:" { print $2 }'
  fi
}

run_queries() {
  local query different=()
  for query in "$files"/q??.sql; do
    times_of "$query" "$query.$step" | sort -n | paste -sd ' ' || true
    [[ $step != [ab] ]] || cmp -s <(sort "$query.$step") <(sort "$query.postgres") || different+=("${query##*/}")
  done >"$files/$step.times"
  awk -v step="$step" '{ each = each sprintf(" %d", $1); best += $1; worst += $NF; logs += log($1 + 0.1) }
    END { printf "%s: total %d (slowest runs %d), geometric mean %d; each%s\n", step, best, worst, exp(logs / NR), each }' \
    "$files/$step.times"
  [[ $step != [ab] ]] || echo "answers that differ: ${different[*]:-none}"
}

for step; do
  case $step in
    load:*) load "${step#*:}" ;;
    postgres)
      restart_peers 20 session 20
      use postgres
      PGOPTIONS="-c work_mem=256MB -c max_parallel_workers_per_gather=$(nproc) -c statement_timeout=120s" run_queries
      ;;
    a | b)
      use turntable
      PGOPTIONS+=" -c turntable.engine=$step -c statement_timeout=120s" run_queries
      ;;
    duckdb) run_queries ;;
    *) usage ;;
  esac
done
