#!/usr/bin/env bash
# Five local nodes in three zones 80 ms apart, under load. Leaders prefer zone-0 from second 25, and that zone gets
# SIGNAL (STOP, or KILL) at second 60. The arguments go to `landfall bench`. Callers' links are not delayed.
set -euo pipefail
landfall=${LANDFALL:-$(dirname "$0")/../../../landfall}
port=${BASE_PORT:-7400}
dir=$(mktemp -d -t landfall-regions.XXXXXX)
field() { python3 -c "import json; c = json.load(open('$dir/cluster.json')); print($1)"; }
"$landfall" cluster up --dir "$dir" --base-port "$port" --zones 3 --test-faults >/dev/null
read -ra lost < <(field 'c["nodes"][0]["pid"], c["nodes"][3]["pid"]')
clean_up() {
  kill -KILL "${lost[@]}" 2>/dev/null || true
  "$landfall" cluster down --dir "$dir" >/dev/null
  rm -rf "/dev/shm/landfall-$(field 'c["cluster"]')@"* "$dir"
}
trap clean_up EXIT
for node in 0 1 2 3 4; do
  python3 -c "import json; print(json.dumps({'links': [{'node': n, 'delayMillis': 40} for n in range(5) if n % 3 != $node % 3]}))" |
    curl -sf -o /dev/null -H 'Content-Type: application/json' -d @- "127.0.0.1:$((port + node))/v1/admin/faults"
done
"$landfall" bench --cluster "127.0.0.1:$port" --collections 50 --rate 1000 --ramp 10 --seconds 75 --timeline "$@" 2>"$dir/progress" &
bench=$!
await_second() { until (($(grep -c ' open$' "$dir/progress") >= $1)); do kill -0 $bench && sleep 0.1; kill -0 $bench; done; }
await_second 25
"$landfall" leaders --dir "$dir" --prefer zone-0
await_second 59
grep -hE ' (WARN|ERROR) ' "$dir"/*.log || true
await_second 60
kill "-${SIGNAL:-STOP}" "${lost[@]}"
wait $bench
