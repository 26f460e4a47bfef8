#!/usr/bin/env bash
# Checks the models with Spin: the properties hold, each REACH_ goal can happen, and each BUG_ is caught.
#   testing/models/check.sh [MODEL...]   all models by default
#   JOBS=4                     searches at once; one for each core by default
#   DEEP=1                     instead, the larger bounds on each model's "Deep:" lines: minutes and gigabytes each
set -euo pipefail
cd "$(dirname "$0")"
for tool in spin cc; do
  command -v $tool >/dev/null || { echo "$tool is missing. Install it, for example with: apt install spin gcc" >&2; exit 2; }
done

# Prints one search a line: the result that it must have, the model, and its flags.
searches() {
  local model=$1 name
  if [[ -n ${DEEP:-} ]]; then
    sed -n "s|^ \* Deep: |holds $model |p" "$model.pml"
    return
  fi
  echo "holds $model"
  for name in $(grep -o 'BUG_[A-Z_]\+' "$model.pml" | sort -u); do echo "violated $model -D$name"; done
  for name in $(grep -o 'REACH_[A-Z_]\+' "$model.pml" | sort -u); do echo "violated $model -DREACH=$name"; done
}

search() {
  local expected=$1 model=$2 result optimize=-O1 slots=22
  shift 2
  if [[ -n ${DEEP:-} ]]; then optimize=-O2 slots=26; fi
  cd "$(mktemp -d -p "$scratch")"
  cp "$models/$model.pml" "$models"/*.h .
  { spin "$@" -a "$model.pml" && cc "$optimize" -w -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -n -m200000 -w"$slots"; } >report 2>&1
  if grep 'assertion violated' report | grep -qv 'invalid array index'; then
    result=violated
  elif grep -q 'errors: 0' report && ! grep -qE 'too small|not completed|out of memory' report; then
    result="holds in $(awk '/states, stored/ {print $1}' report) states"
  else
    result="unfinished: $(head -3 report)"
  fi
  if [[ $result != "$expected"* ]]; then
    echo "FAILED  $model $*: expected \"$expected\", got \"$result\""
    return 1
  fi
  echo "ok      $model${*:+ $*}: $result"
}

models=$PWD
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export -f search
export models scratch
[[ $# -gt 0 ]] || set -- former-members.pml old-disks.pml $(ls ./*.pml | grep -vE 'former-members|old-disks')   # the slowest go first
for model in "$@"; do searches "$(basename "$model" .pml)"; done |
  xargs -P "${JOBS:-$(getconf _NPROCESSORS_ONLN)}" -L1 bash -c 'search "$@"' search
echo "Every search ended as it should."
