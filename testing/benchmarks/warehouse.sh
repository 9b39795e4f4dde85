#!/usr/bin/env bash
# Usage: testing/benchmarks/warehouse.sh STEP...
# Large statements on one node of each engine, beside DuckDB in its own format and process.
#   load:tpch:SCALE, load:tpcds:SCALE   generates the data, and loads it into both
#   tpch:ENGINE, tpcds:ENGINE           the fastest of RUNS runs (3) of each query, with the answers compared.
#                                       QUERIES="01 06" picks some.
#   writes:ROWS                         COPY in and out, and an upsert and a MERGE of a tenth, also on PostgreSQL
#   beside:SECONDS                      look-ups and writes of one row, alone and beside four clients of TPC-H
# Needs Debian's postgresql-15, and PyPI's duckdb for $PYTHON. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:---help}" != --help ] || usage
# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"

measure() { "${PYTHON:-python3}" "$benchmarks/warehouse.py" "$WORK" "$@"; }

start_cluster "$WORK/cluster" --proxies 1 --engines-a 1 --engines-b 1
for step; do
  IFS=: read -r verb what scale <<<"$step"
  case $verb in
    load)
      library "${what^}Files" "$WORK/$what" "$scale"
      [ "$what" != tpch ] || cat "$tpch_schema" "$WORK/tpch/views.sql" >"$WORK/tpch/schema.sql"
      measure load "$what"
      ;;
    tpch | tpcds) measure queries "$verb" "$what" ;;
    writes)
      start_postgres
      measure writes "$what" "port=${ports[postgres]} user=postgres dbname=postgres"
      stop_postgres
      ;;
    beside) measure beside "$what" ;;
    *) usage ;;
  esac
done
