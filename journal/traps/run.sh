#!/usr/bin/env bash
# Plants each trap in a scratch copy of the files that it changes, and runs the simulation until a seed catches it.
#
#   journal/traps/run.sh [PATCH...]     default: all of them
#   SEEDS=5000 THREADS=8                how many seeds a trap may survive, and how many run at once
#
# A trap that random seeds seldom or never reach has a line "Test: SomeTest" above its changes, and that test must fail.
#
# Prints one line for each trap, and exits non-zero if one survives or no longer applies. The sources are not touched.
set -euo pipefail

here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
root=$(cd "$here/../.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

"$root/hawser" simulate --help >/dev/null # Builds, if need be.
cp -r "$root"/verify/tools/target/hawser-*/hawser-*/lib "$scratch/lib"
(($#)) || set -- "$here"/*.patch

plant() {
  local files file
  files=$(sed -n 's|^+++ b/||p' "$1")
  rm -rf "$scratch/src" "$scratch/classes"
  for file in $files; do
    mkdir -p "$scratch/src/$(dirname "$file")"
    cp "$root/$file" "$scratch/src/$file"
  done
  patch --silent -p1 -d "$scratch/src" <"$1" || return 1
  # shellcheck disable=SC2086
  (cd "$scratch/src" && javac -proc:none -nowarn -cp "$scratch/lib/*" -d "$scratch/classes" $files)
}

simulate() {
  local classes=$1
  shift
  java -XX:+UseParallelGC -cp "$classes$scratch/lib/*" dev.hawser.tools.ToolsMain simulate "$@"
}

# Prints the first failure of a test, which runs with the trap in a scratch copy of the whole repository.
first_failure() {
  local patch=$1 test=$2 source
  if [[ ! -d $scratch/tree ]]; then
    mkdir "$scratch/tree"
    (cd "$root" && git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T -) |
      tar -x -C "$scratch/tree"
  fi
  source=$(cd "$scratch/tree" && find . -name "$test.java" -print -quit)
  patch --silent -p1 -d "$scratch/tree" <"$patch"
  (cd "$scratch/tree" && mvn --batch-mode --quiet -Pquick --projects "${source%%/src/*}" --also-make test \
    -Dtest="$test" -Dsurefire.failIfNoSpecifiedTests=false 2>&1) >"$scratch/test.log" || true
  patch --silent --reverse -p1 -d "$scratch/tree" <"$patch"
  sed -n "s/^\[ERROR\]   \($test[.>].*\)/\1/p" "$scratch/test.log" | head -n 1 | cut -c1-200
}

status=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  if ! plant "$patch" >&2; then
    echo "$name | NO LONGER APPLIES"
    status=1
    continue
  fi
  test=$(sed -n 's/^Test: //p' "$patch")
  if [[ -n $test ]]; then
    failure=$(first_failure "$patch" "$test")
    echo "$name | ${failure:-SURVIVED $test}"
    [[ -n $failure ]] || status=1
    continue
  fi
  output=$(simulate "$scratch/classes:" --seeds "${SEEDS:-5000}" --max-failures 1 ${THREADS:+--threads "$THREADS"}) || true
  # Several seeds are running when the first fails, and the lowest failure is the one to report.
  seed=$(awk '/^seed .* FAILED/ { print $2 }' <<<"$output" | sort -n | head -n 1)
  if [[ -z $seed ]]; then
    echo "$name | SURVIVED"
    status=1
  elif ! simulate "" --from "$seed" --seeds 1 >/dev/null; then
    echo "$name | seed $seed FAILS WITHOUT THE TRAP TOO"
    status=1
  else
    # The checker's verdicts name their first anomaly on the next line.
    echo "$name | $(awk -v seed="$seed" '$1 == "seed" && $2 == seed { if (/anomalies$/) getline; print }' <<<"$output" |
      sed "s/^seed .* FAILED at [0-9.]* s: //; s/^/seed $seed | /" | cut -c1-200)"
  fi
done
exit $status
