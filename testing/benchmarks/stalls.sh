#!/usr/bin/env bash
# Usage: testing/benchmarks/stalls.sh RATE EVENT...
# Sends the peak day at RATE to a cluster in three zones while its tables keep moving, and prints each event's longest wait.
#   kill:WHO, freeze:WHO   WHO comes back after 8 s.
#   restart:WHO            WHO is replaced from $TURNTABLE, which also starts the cluster.
#   upgrade:WHO            WHO is replaced from $NEXT, the launcher of another build.
# WHO is a node's name, "leader", "zone" for the leader's, or "all". Add the seconds to allow, as in kill:zone:40.
# A write that loses its connection has no wait; the summary counts it as in doubt.
# NODES is the number of proxies, and of nodes of each engine: 3 by default. WARM_UP is as in turntable.sh. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[[ ${1:-} =~ ^[0-9]+$ ]] || usage
rate=$1
shift
dir=$WORK/zones

note() { echo "$(date -u +%FT%TZ),$*" >>"$WORK/stalls.events"; }

victims() {
  local leader
  leader=$("$TURNTABLE" status --dir "$dir" --json | jq -r '.nodes[] | select(.leader) | .name')
  jq -r --arg who "${1/leader/$leader}" --arg leader "$leader" '(.nodes[] | select(.name == $leader).zone) as $zone
    | .nodes[] | select(.name == $who or $who == "all" or $who == "zone" and .zone == $zone).name' "$dir/cluster.json"
}

strike() {
  local node names starts=()
  mapfile -t names < <(victims "${1#*:}")
  note "$1"
  for node in "${names[@]}"; do
    # A load balancer would drop a frozen proxy's clients.
    if [[ $1 = kill:* || $node = proxy-* ]]; then signal=KILL; else signal=STOP; fi
    kill -$signal "$(cat "$dir/run/$node.pid")"
  done
  sleep 8
  note "its return"
  for node in "${names[@]}"; do
    if [[ $1 = kill:* || $node = proxy-* ]]; then
      "$TURNTABLE" node start "$node" --dir "$dir" >/dev/null &
      starts+=($!)
    else
      kill -CONT "$(cat "$dir/run/$node.pid")"
    fi
  done
  [ ${#starts[@]} = 0 ] || wait "${starts[@]}"
}

replace() {
  local names
  mapfile -t names < <(victims "${1#*:}")
  note "$1"
  "$2" restart --dir "$dir" "${names[@]}" >/dev/null
  note afterwards
}

play() {
  local event
  until grep -qs '^\(During\|Moving\)' "$WORK/stalls.txt"; do sleep 0.2; done
  note "only the move"
  sleep 5
  for event; do
    sleep "${event##*:}" &
    event=${event%:*}
    case $event in
      restart:*) replace "$event" "$TURNTABLE" ;;
      upgrade:*) replace "$event" "$NEXT" ;;
      *) strike "$event" ;;
    esac
    wait
  done
}

during=6
for event; do
  [[ $event =~ ^(restart|upgrade|kill|freeze):[^:]+:[0-9]+$ ]] || usage
  during=$((during + ${event##*:}))
done
rm -rf "$dir" "$WORK"/stalls.*
trap 'kill "${player:-}" 2>/dev/null || true; stop_cluster "$dir"' EXIT
"$TURNTABLE" up --dir "$dir" --port "$PORT" --memory "${MEMORY:-0}" --zones 3 \
  --{proxies,engines-a,engines-b}="${NODES:-3}" --detach >/dev/null
start_cluster "$dir"
play "$@" &
player=$!
status=0
bench stalls "${size[@]}" --mix peak_day --rate "$rate" --warm-up "${WARM_UP:-60}" --before 5 --during $during --after 0 || status=1
wait $player
awk -F, 'FNR == NR { at[++events] = $1; name[events] = $2; next }
  FNR > 1 {
    while (event < events && $1 >= at[event + 1]) event++
    seconds[event]++
    slow[event] += $5 > 50
    if ($7 > worst[event]) worst[event] = $7
  }
  END {
    for (i = 1; i <= events; i++)
      printf "%s: longest %d ms; p99 over 50 ms in %d of %d s\n", name[i], worst[i], slow[i], seconds[i]
  }' "$WORK/stalls.events" "$WORK/stalls.csv"
exit $status
