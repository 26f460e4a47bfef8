#!/usr/bin/env bash
# Ages a local cluster, and then restarts and replaces a node under load. Only that last run is checked.
#
#   FILL='--rate 40000 --seconds 130 --ramp 10' return.sh --rate 30000 --seconds 100
#
# Prints the p99 of every tenth second of the filling, the CPU and memory as it ages, and then the p99 of every second.
# With no arguments it only fills, and checks that. FILL then needs --timeline.
set -u
landfall=${LANDFALL:-$(dirname "$0")/../../../landfall} port=${BASE_PORT:-7400} dir=$(mktemp -d -t landfall-return.XXXXXX)
nodes=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 3)))
pids() { python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"]))' <"$dir/cluster.json"; }
status() { curl -s "http://127.0.0.1:$((port + $1))/v1/status?groups=true"; }
since() { echo "$1 $(($(date +%s%3N) - began)) ms"; }
kill_last() { kill -9 "$(pids | cut -d' ' -f5)"; sleep 1; began=$(date +%s%3N); }
trap '"$landfall" cluster down --dir "$dir" >/dev/null; rm -rf "$dir" "/dev/shm/landfall-${cluster:-none}@"*' EXIT
"$landfall" cluster up --dir "$dir" --base-port "$port" ${NODE_FLAGS:+-- $NODE_FLAGS} >/dev/null
cluster=$(status 0 | python3 -c 'import json, sys; print(json.load(sys.stdin)["cluster"])')
[[ -z ${RETENTION:-} ]] || "$landfall" retention --cluster "$nodes" $RETENTION >/dev/null

touch "$dir"/{fill,run}
"$landfall" bench --cluster "$nodes" $FILL >"$dir/fill" 2>&1 &
filling=$!
python3 - "$dir/fill" "${EVERY:-20}" $filling $(pids) <<'END'
import os, re, sys, time
file, every, bench, *pids = sys.argv[1:]
before = 0, 0, 0
print("second millions us median-p99 GiB:", end="")
while "Checking" not in (text := open(file).read()) and os.path.exists(f"/proc/{bench}"):
    lines = re.findall(r"(\d+) s .* p99 +([\d.]+) ms +(\d+) committed", text.replace(",", ""))
    if lines and int(lines[-1][0]) >= before[0] + int(every):
        ticks = sum(sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) for pid in pids)
        pages = max(int(open(f"/proc/{pid}/statm").read().split()[1]) for pid in pids)
        now = int(lines[-1][0]), int(lines[-1][2]), ticks
        p99 = sorted(float(line[1]) for line in lines[-int(every):])
        print(f" {now[0]} {now[1] / 1e6:.1f} {(ticks - before[2]) * 1e4 / max(1, now[1] - before[1]):.0f} {p99[len(p99) // 2]:.0f} {pages / 2**18:.2f};", end="", flush=True)
        before = now
    time.sleep(0.05)
END
if (($#)); then kill $filling; else wait $filling; fi
echo " $(du -sm "$dir/node-4/state" | cut -f1) MiB of state"
if (($# == 0)); then
  tr -d , <"$dir/fill" | awk -v every="${EVERY:-20}" '$5 == "ms" && $1 ~ /^[0-9]+$/ {print int($1 / every), $4}' | sort -k1,1n -k2,2n |
    awk -v every="${EVERY:-20}" 'BEGIN {printf "median p50:"} ++seen[$1] == int(every / 2) {printf " %.0f", $2} END {print ""}'
  grep -E '^(bookings|For each|It took|vm:|Every|.* offered:)|[Ww]rong' "$dir/fill" | tr -s ' '
  exit
fi

"$landfall" bench --cluster "$nodes" "$@" >"$dir/run" 2>&1 &
running=$!
second() { grep -c ' open$' "$dir/run"; }
after() { while (($(second) < $1)) && kill -0 $running && ! grep -q Checking "$dir/run"; do sleep 0.2; done; }
after "${RESTART_AT:-10}"
kill_last
"$landfall" cluster start 4 --dir "$dir" >/dev/null
since "Restarted in"
after $(($(second) + 15))
echo "Wiped in second $(second)"
kill_last
rm -rf "$dir/node-4"
"$landfall" cluster start 4 --dir "$dir" >/dev/null
since "Served after"
for _ in $(seq 150); do
  status 4 | python3 -c 'import json, sys; sys.exit(any(g.get("catchingUp") or "leader" not in g for g in json.load(sys.stdin)["groups"]))' && break
  sleep 1
done
since "Votes in every group after"
wait $running
echo "p99: $(tr -d , <"$dir/run" | sed -n 's/.* p99 *\([0-9]*\).* open$/\1/p' | xargs)"
grep -E '^(bookings|For each|Every|.* offered:)|[Ww]rong' "$dir/run" | tr -s ' '
