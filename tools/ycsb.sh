#!/usr/bin/env bash
# Runs YCSB's core workloads, and prints a table. It fails if any operation did, or if any read had the wrong content.
#
#   tools/ycsb.sh                      loads a fresh local cluster, runs A, B, C, F, D and E, and deletes the cluster
#   CLUSTER=db1:7400 tools/ycsb.sh load a
#
# RECORDS (default 1000000), THREADS (256) and SECONDS_EACH (30) size it. YCSB_FLAGS go to YCSB, such as "-target 20000".
# BASE_PORT and TMPDIR place the local cluster. It needs Maven, and a JDK 25 in JAVA_HOME. See docs/ycsb.md.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
lib=$root/target/ycsb
dir=$(mktemp -d -t landfall-ycsb.XXXXXX)
records=${RECORDS:-1000000}
seconds=${SECONDS_EACH:-30}
# D and E insert, so they come last, as YCSB advises.
[[ $# -gt 0 ]] || set -- load a b c f d e

# What YCSB's files workloada to workloadf set.
properties() {
  case $1 in
  load) ;;
  a) echo readproportion=0.5 updateproportion=0.5 ;;
  b) echo readproportion=0.95 updateproportion=0.05 ;;
  c) echo readproportion=1 updateproportion=0 ;;
  d) echo readproportion=0.95 updateproportion=0 insertproportion=0.05 requestdistribution=latest ;;
  e) echo readproportion=0 updateproportion=0 scanproportion=0.95 insertproportion=0.05 maxscanlength=100 ;;
  f) echo readproportion=0.5 updateproportion=0 readmodifywriteproportion=0.5 ;;
  *) echo "$0: give load, or a workload from a to f, not $1" >&2 && return 1 ;;
  esac
}

run() {
  local mode=-load flags=() property
  local all="workload=site.ycsb.workloads.CoreWorkload recordcount=$records requestdistribution=zipfian dataintegrity=true
    operationcount=$((seconds * 500000)) landfall.cluster=$CLUSTER $(properties "$1")"
  # The time ends a run, before the count of operations does.
  [[ $1 == load ]] || mode=-t all+=" maxexecutiontime=$seconds"
  for property in $all; do flags+=(-p "$property"); done
  # shellcheck disable=SC2086
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseZGC --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$lib/*" site.ycsb.Client $mode -db io.landfall.ycsb.LandfallDb -threads "${THREADS:-256}" \
    "${flags[@]}" -p hdrhistogram.percentiles=50,99 ${YCSB_FLAGS:-} 2>"$dir/ycsb.err" |
    awk -F', ' -v name="$1" '
      { gsub(/[][]/, "", $1) }
      $2 ~ /^Throughput/ { rate = $3 }
      $2 ~ /^50thPercentile/ { p50 = $3 }
      $2 ~ /^99thPercentile/ && $1 !~ /CLEANUP|VERIFY/ { waits = waits sprintf("  %s %.1f/%.1f", tolower($1), p50 / 1000, $3 / 1000) }
      $2 ~ /^Return=/ && $2 != "Return=OK" { failed = failed sprintf("  FAILED: %s %s %d", $1, $2, $3) }
      END { printf "%-4s %7.0f/s%s%s\n", name, rate, waits, failed; exit failed != "" || rate == 0 }' ||
    { tail -n 5 "$dir/ycsb.err" >&2 && return 1; }
}

clean_up() {
  [[ ! -e $dir/cluster ]] || "$root/landfall" cluster down --dir "$dir/cluster" >/dev/null
  rm -rf "$dir"
}

trap clean_up EXIT
for workload; do properties "$workload" >/dev/null; done
rm -rf "$lib"
mvn -q -B -f "$root/pom.xml" -Dquick -DskipTests -Dycsb="$lib" -pl tools/ycsb -am package >&2
cp "$root"/tools/ycsb/target/landfall-ycsb-*.jar "$lib"
if [[ -z ${CLUSTER:-} ]]; then
  port=${BASE_PORT:-7400}
  CLUSTER=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 4)))
  "$root/landfall" cluster up --dir "$dir/cluster" --base-port "$port" >/dev/null
fi
echo "Operations a second, and each operation's p50/p99 in ms:"
for workload; do run "$workload"; done
[[ ! -e $dir/cluster ]] || "$root/tools/mishaps" "$dir/cluster"
