#!/usr/bin/env bash
# Usage: testing/benchmarks/stalls.sh RATE EVENT...
# Sends the peak day at RATE to a cluster in three zones while its tables keep moving, and prints each event's longest wait.
#   kill:WHO, freeze:WHO   WHO is a node's name, "leader", or "zone" for the leader's. It comes back after 8 s.
#   restart                every node is replaced from $TURNTABLE
#   upgrade                every node is replaced from this checkout
# FAULT_S and RESTART_S are the seconds allowed for each event. WARM_UP is as in turntable.sh. See also common.sh.
set -euo pipefail
# shellcheck source=testing/benchmarks/common.sh
. "$(dirname "$0")/common.sh"
[[ ${1:-} =~ ^[0-9]+$ ]] || usage
rate=$1
shift
dir=$WORK/zones

note() { echo "$(date -u +%FT%TZ),$*" >>"$WORK/stalls.events"; }

seconds_for() { if [[ $1 = *:* ]]; then echo "${FAULT_S:-45}"; else echo "${RESTART_S:-150}"; fi; }

victims() {
  local leader
  leader=$("$TURNTABLE" status --dir "$dir" --json | jq -r '.nodes[] | select(.leader) | .name')
  jq -r --arg who "${1/leader/$leader}" --arg leader "$leader" '(.nodes[] | select(.name == $leader).zone) as $zone
    | .nodes[] | select(.name == $who or $who == "zone" and .zone == $zone).name' "$dir/cluster.json"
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

play() {
  local event
  until grep -qs '^\(During\|Moving\)' "$WORK/stalls.txt"; do sleep 0.2; done
  note "only the move"
  sleep 10
  for event; do
    sleep "$(seconds_for "$event")" &
    case $event in
      restart) note restart && "$TURNTABLE" restart --dir "$dir" >/dev/null && note afterwards ;;
      upgrade) note upgrade && "$benchmarks/../../turntable" restart --dir "$dir" >/dev/null && note afterwards ;;
      *) strike "$event" ;;
    esac
    wait
  done
}

during=12
for event; do
  [[ $event =~ ^(restart|upgrade|(kill|freeze):.+)$ ]] || usage
  during=$((during + $(seconds_for "$event")))
done
rm -rf "$dir" "$WORK"/stalls.*
trap 'kill "${player:-}" 2>/dev/null || true; stop_cluster "$dir"' EXIT
"$TURNTABLE" up --dir "$dir" --port "$PORT" --memory "${MEMORY:-0}" --zones 3 --detach >/dev/null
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
    if ($6 > worst[event]) worst[event] = $6
  }
  END {
    for (i = 1; i <= events; i++)
      printf "%s: longest %d ms; p99 over 50 ms in %d of %d s\n", name[i], worst[i], slow[i], seconds[i]
  }' "$WORK/stalls.events" "$WORK/stalls.csv"
exit $status
