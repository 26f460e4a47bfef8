#!/usr/bin/env bash
# cost.sh RATE: within one run of the benchmark, the nodes' CPU with no feed, with a continuous backup, and with a reader
# of the cluster's stream. The benchmark's own lines, which follow, have the waits of those seconds.
set -euo pipefail
root=$(dirname "$0")/../../..
dir=$(mktemp -d -t landfall-cost.XXXXXX)
port=${BASE_PORT:-7400}
nodes=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 4)))
landfall=$root/landfall
trap 'kill $(jobs -p) 2>/dev/null || true; "$landfall" cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
ticks() { for pid in $(grep -oP '"pid" ?: \K[0-9]+' "$dir/cluster.json"); do cut -d' ' -f14,15 "/proc/$pid/stat"; done | awk '{sum += $1 + $2} END {print sum}'; }
phase() {
  local before=$(ticks) from=$SECONDS
  sleep 10
  echo "$2: $((($(ticks) - before) * 1000 / $1)) us a booking, from second $from"
}
"$landfall" cluster up --dir "$dir" --base-port "$port" >/dev/null
"$landfall" bench --cluster "$nodes" --rate "$1" --ramp 10 --seconds 600 >"$dir/bench" 2>&1 &
until grep -q p99 "$dir/bench"; do sleep 0.2; done
SECONDS=0
sleep 30
phase "$1" "No feed"
"$landfall" backup --to "$dir/backup" --cluster "$nodes" --follow >"$dir/backed-up" 2>&1 &
until grep -q 'and verified' "$dir/backed-up"; do sleep 0.2; done
sleep 6
phase "$1" "Backup"
curl -s "127.0.0.1:$port/v1/status" | grep -oP '"(backedUpMillis|cut\w*)": ?"[0-9]+"' | xargs echo "$(date +%s%3N)"
kill $!
"$landfall" retention --cluster "$nodes" --feed off >/dev/null
sleep 2
phase "$1" "No feed"
"$landfall" java "$root/tools/StreamLag.java" "$nodes" >"$dir/lags" &
sleep 10
phase "$1" "Stream"
echo "Its lags in ms: $(tail -n 12 "$dir/lags" | xargs)"
cat "$dir/backed-up"
grep p99 "$dir/bench"
