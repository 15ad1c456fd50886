#!/usr/bin/env bash
# Checks every model with Spin. A model must pass as written, and must fail with each of the
# BROKEN_* macros that it mentions, which shows that its assertions can catch that mistake.
set -euo pipefail

models=$(cd "$(dirname "$0")" && pwd)

# Prints one line, and fails unless the search ends as expected.
check() {
  local model=$1 variant=$2 scratch report
  scratch=$(mktemp -d)
  cp "$model" "$scratch/model.pml"
  report=$(cd "$scratch" && spin "-D$variant" -a model.pml &&
    gcc -O1 -DSAFETY -DCOLLAPSE -o pan pan.c && ./pan -E -m1000000 -w24)
  rm -r "$scratch"
  local name states
  name="$(basename "$model") $variant"
  states=$(awk '/states, stored/ { print $1 }' <<<"$report")
  if [[ $variant == BROKEN_* ]]; then
    grep -q 'assertion violated' <<<"$report" && echo "$name: caught after $states states" && return
  elif grep -q 'errors: 0' <<<"$report" && ! grep -qE 'too small|not completed' <<<"$report"; then
    echo "$name: holds in all $states states" && return
  fi
  printf '%s: FAILED\n%s\n' "$name" "$report"
  return 1
}
export -f check

for model in "$models"/*.pml; do
  for variant in AS_BUILT $(grep -o 'BROKEN_[A-Z_]\+' "$model" | sort -u); do
    printf '%s\0%s\0' "$model" "$variant"
  done
done | xargs -0 -n 2 -P "$(nproc)" bash -c 'check "$@"' check
