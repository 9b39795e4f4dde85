#!/usr/bin/env bash
# Usage: testing/benchmarks/turntable.sh STEP...
# Loads Ledgerline once into $WORK/loaded, starts a cluster from a copy, and runs the steps in order.
#   main          the main job: 2,500 statements/s while every table moves to B
#   rate:N        N statements/s while every table moves to the other engine
#   peak:N        the same as rate:N, on the peak day
#   burst:N       the same as rate:N, with the tables moved by a burst of ALTER TABLE
#   rising:N,N2   N statements/s with no move, and then each further rate until the cluster falls behind
#   payments:N    N of the peak day's payments a second, alone, while their tables keep flipping
#   cached        the same as rate:2500, with the result cache on
#   overload:N    the same as rate:N, then twice the rate for 20 s, then N again
#   deaths:N      the same as rate:N, then the catalog's leader, an engine and a blob node are killed in turn
#   one-table:N   N statements/s on one table that keeps flipping, 90% of them single-row inserts
#   hot-row:N     N updates/s of one row
# TRACE=2ms traces every transaction, and logs those that take so long, for traces.py.
# WARM_UP and DURING set the seconds of warm-up, and the least seconds of moving. BEFORE sets those of each rising rate.
# See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:-}" != --help ] || usage

# Kills a node every 20 s after the move, and starts each again 5 s later.
kill_in_turn() {
  local report=$1 engine=$2 node
  until grep -qs '^After the move' "$report"; do sleep 0.2; done
  for node in leader "engine-$engine-1" blob-1; do
    sleep 20 &
    [ "$node" != leader ] || node=$("$TURNTABLE" status --dir "$WORK/cluster" --json | jq -r '.nodes[] | select(.leader) | .name')
    sleep 3
    kill -KILL "$(cat "$WORK/cluster/run/$node.pid")"
    echo "$(date -u +%FT%TZ),$node killed" >>"${report%.txt}.events"
    sleep 5
    "$TURNTABLE" node start --dir "$WORK/cluster" "$node" >/dev/null
    wait
  done
}

trap '[ ! -d "$WORK/cluster" ] || stop_cluster "$WORK/cluster"' EXIT
rm -rf "$WORK/cluster"
if [ ! -d "$WORK/loaded" ]; then
  start_cluster "$WORK/cluster"
  load_ledgerline
  stop_cluster "$WORK/cluster"
  rm "$WORK"/cluster/logs/*
  mv "$WORK/cluster" "$WORK/loaded"
fi
[ $# -gt 0 ] || exit 0
cp -a "$WORK/loaded" "$WORK/cluster"
sync
start_cluster "$WORK/cluster"
cp "$WORK"/cluster/run/*.pid "$WORK/cluster/logs"
[ -z "${TRACE:-}" ] || psql -q -c "ALTER ROLE $PGUSER SET turntable.trace_one_in = 1" \
  -c "ALTER ROLE $PGUSER SET turntable.trace_threshold = '$TRACE'"

status=0
destination=b
for step; do
  rate=${step#*:}
  small=(--schema "${step//[-:]/_}" --tables 2 --rows 1000 --rate "$rate" --connections 512 --warm-up 8)
  case $step in
    main | cached | rate:* | peak:* | burst:* | overload:* | deaths:*)
      [[ $step = *:* ]] || rate=2500
      case $step in
        cached) options=(--after 0 --result-cache) ;;
        peak:*) options=(--after 0 --mix peak_day) ;;
        burst:*) options=(--after 0 --one-by-one) ;;
        overload:*) options=(--after 0 --overload 20) ;;
        deaths:*)
          options=(--after 60)
          rm -f "$WORK/$step".{txt,events}
          kill_in_turn "$WORK/$step.txt" $destination &
          killer=$!
          ;;
        *) options=(--after 0) ;;
      esac
      bench "$step" "${size[@]}" --rate "$rate" --move $destination --warm-up "${WARM_UP:-60}" \
        --before 15 --during "${DURING:-0}" "${options[@]}" || status=1
      [[ $step != deaths:* ]] || kill "$killer" 2>/dev/null || true
      [ $destination = b ] && destination=a || destination=b
      ;;
    rising:*)
      bench "$step" "${size[@]}" --rate "${rate%%,*}" --then "${rate#*,}" --move none --warm-up "${WARM_UP:-60}" \
        --before "${BEFORE:-15}" || status=1
      ;;
    one-table:*) bench "$step" "${small[@]}" --mix one_table --before 4 --during 8 --after 0 || status=1 ;;
    payments:*) bench "$step" "${small[@]}" --mix payments --before 4 --during 8 --after 0 || status=1 ;;
    hot-row:*) bench "$step" "${small[@]}" --mix hot_row --before 8 --move none || status=1 ;;
    *) usage ;;
  esac
done

for file in "$WORK"/cluster/run/*.pid; do
  node=$(basename "$file" .pid)
  awk -v role="${node%-*}" '$1 == "VmRSS:" { print role, $2 / 1024 }' "/proc/$(cat "$file")/status"
done | awk '$2 > most[$1] { most[$1] = $2 }
  END { printf "resident MB"; for (role in most) printf " %s %d", role, most[role]; print "" }'
echo "warnings in logs: $(cat "$WORK"/cluster/logs/* | grep -cE ' (WARN|ERROR) ' || true)"
[ $status = 0 ]
