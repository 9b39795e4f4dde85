#!/usr/bin/env bash
# Usage: testing/benchmarks/payments.sh SERVER STEP...
# The peak day's payments alone, on a new `turntable` or on `replicated`, which is PostgreSQL with two standbys.
# That has no pooler, so give it few connections. STYLE is piece, serializable, function or orm. TIDY=1 makes them tidy.
#   STYLE:N         N payments a second, and then the same while their tables keep flipping
#   steady-STYLE:N  without the flips. Offer more than it can serve to find its best rate
# ROUND_TRIP_US, 1000 by default, holds between all processes. Unless it is 0, that needs root and a C compiler.
# A further :C gives a step C connections in place of 512. WARM_UP sets the seconds before the first step, and BEFORE
# and DURING those of each. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ $# -gt 1 ] || usage
delay=${ROUND_TRIP_US:-1000}
if [ "$delay" != 0 ]; then
  cc -O2 -pthread -o "$WORK/round-trip" "$benchmarks/round-trip.c"
  ROUND_TRIP_US=0 exec "$WORK/round-trip" "$delay" "$0" "$@"
fi
CONNECTIONS=${CONNECTIONS:-512}
rm -rf "$WORK/cluster"
# shellcheck source=testing/benchmarks/servers.sh
. "$benchmarks/servers.sh"

if [ "$1" = replicated ]; then
  restart_peers "$connections" session 100 "-c synchronous_standby_names='ANY 1 (*)'"
  start_standbys
fi
use "${1/replicated/postgres}"

status=0
warm_up=${WARM_UP:-12}
for step in "${@:2}"; do
  IFS=: read -r style rate count <<<"${step#steady-}"
  move=(--during "${DURING:-12}" --after 0)
  [[ $step != steady-* ]] || move=(--move none)
  bench "$step" --schema payments --tables 2 --rows 1000 --mix payments --payments "$style" --rate "$rate" ${TIDY:+--tidy} \
    --connections "${count:-$connections}" --warm-up "$warm_up" --before "${BEFORE:-3}" "${move[@]}" || status=1
  warm_up=1
done
[ $status = 0 ]
