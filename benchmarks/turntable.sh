#!/usr/bin/env bash
# Usage: benchmarks/turntable.sh STEP...
# Loads Ledgerline once into $WORK/loaded, starts a cluster from a copy, and runs the steps in order.
#   main          the main job: 2,500 statements/s while every table moves to B
#   rate:N        N statements/s while every table moves to the other engine
#   one-table:N   N statements/s on one table that keeps flipping, 90% of them single-row inserts
#   hot-row:N     N updates/s of one row
# WARM_UP and DURING set the seconds of warm-up, and the least seconds of moving. See also common.sh.
set -euo pipefail
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[ "${1:-}" != --help ] || usage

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

status=0
destination=b
for step; do
  rate=${step#*:}
  small=(--schema "${step//[-:]/_}" --tables 2 --rows 1000 --rate "$rate" --connections 512 --warm-up 8)
  case $step in
    main | rate:*)
      [ "$step" != main ] || rate=2500
      bench "$step" "${size[@]}" --rate "$rate" --move $destination --warm-up "${WARM_UP:-60}" \
        --before 15 --during "${DURING:-0}" --after 0 || status=1
      [ $destination = b ] && destination=a || destination=b
      ;;
    one-table:*) bench "$step" "${small[@]}" --mix one_table --before 4 --during 8 --after 0 || status=1 ;;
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
