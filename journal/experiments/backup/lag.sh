#!/usr/bin/env bash
# lag.sh ARGUMENTS...: one timeline of a follower's age, of what it says, and of `landfall bench ARGUMENTS`.
set -euo pipefail
landfall=$(dirname "$0")/../../../landfall
dir=$(mktemp -d -t landfall-lag.XXXXXX)
port=${BASE_PORT:-7400}
nodes=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 4)))
trap 'kill $(jobs -p) 2>/dev/null || true; "$landfall" cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
"$landfall" cluster up --dir "$dir" --base-port "$port" ${NODE_FLAGS:+-- $NODE_FLAGS} >/dev/null
backup=("$landfall" backup --to "${BACKUP_TO:-$dir/backup}" --cluster "$nodes" ${BACKUP_OPTIONS:-})
"${backup[@]}" >/dev/null
began=$(date +%s%3N)
stamp() { while read -r line; do echo "$(($(date +%s%3N) - began)) $1 $line"; done; }
"${backup[@]}" --follow --full-every "${FULL_EVERY:-20s}" > >(stamp backup) 2>&1 &
while sleep 0.5; do
  echo $(($(date +%s%3N) - $(curl -s "127.0.0.1:$port/v1/status" | grep -oP '"backedUpMillis": ?"\K[0-9]+')))
done > >(stamp age) &
"$landfall" bench --cluster "$nodes" "$@" 2>&1 | stamp bench
