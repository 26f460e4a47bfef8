#!/usr/bin/env bash
# Runs ReadLoad on a fresh local cluster, with heaps so small that the caches hold little of the data. The arguments go to it.
# Run it from the root of the build to measure. BASE_PORT picks the ports.
set -euo pipefail
port=${BASE_PORT:-7400}
dir=$(mktemp -d -t landfall-reads.XXXXXX)
trap './landfall cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
LANDFALL_NODE_JAVA_OPTS=-Xmx1g ./landfall cluster up --dir "$dir" --base-port "$port" >/dev/null
./landfall java -XX:+UseZGC "$(dirname "$0")/ReadLoad.java" "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 4)))" "$dir" "$@"
