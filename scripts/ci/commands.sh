# What the steps in plan.py call. $CORES is the number of cores that a job may keep busy.
source scripts/common.sh

compile_jobs=$CORES
failures_to_show=${FAILURES_TO_SHOW:-20}
ulimit -c 0

# Debian has no ioredis, and no node-redis 4. ioredis 6 needs a newer Node than Debian's, and is
# tested where there is one.
install_node_clients() {
  [[ -d build/node/node_modules/ioredis5 && -d build/node/node_modules/redlock ]] && return
  command -v npm >/dev/null || install_packages node
  npm install --prefix build/node --loglevel=error --ignore-scripts --no-audit --no-fund \
    ioredis5@npm:ioredis@5.9.2 ioredis6@npm:ioredis@6.1.0 redis4@npm:redis@4.7.1 ioredis@5.9.2 \
    redlock@4.2.0 redis-semaphore@5.8.0 rate-limiter-flexible@11.10.0 connect-redis@8.1.0 \
    express-session@1.19.0 keyv@5.6.0 @keyv/redis@5.1.6
}

# Debian 12 has no ruff.
install_ruff() {
  local version=0.16.9
  [[ ! -x build/ruff/bin/ruff ]] || return 0
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$PWD/build/ruff" --channel conda-forge "ruff=$version"
  else
    /usr/bin/python3 -m pip install --quiet --target build/ruff "ruff==$version"
  fi
}

sources() { find include src bindings tests tools examples -name '*.cc' -o -name '*.[ch]'; }

check_format() {
  sources | xargs clang-format --dry-run -Werror
  if sources | grep '^src/' | grep -Ev 'test|_bench|base/serialize' |
    xargs grep -nE 'Serialize(As|To)String'; then
    say "These can fail unnoticed; use base/serialize.h"
    return 1
  fi
}

lint_python() {
  build/ruff/bin/ruff check --no-cache .
  /usr/bin/python3 -m mypy --cache-dir /dev/null
}

# unity_build NAME 'CMAKE_FLAG...' [TARGET...]. It compiles twelve sources at a time, which takes a
# third as long in all, but longer after a change to one.
unity_build() {
  configure "build/$1" -DCMAKE_BUILD_TYPE=Release -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld \
    -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=12 $2
  compile "build/$1" -k "$failures_to_show" "${@:3}"
}
build_plain() { unity_build plain "" "$@"; }
build_address() { unity_build address -DROAMTREE_SANITIZE=address,undefined "$@"; }
build_thread() { unity_build thread -DROAMTREE_SANITIZE=thread "$@"; }
build_planted() { unity_build planted -DROAMTREE_PLANTED_BUGS=ON "$@"; }
build_fuzz() {
  unity_build fuzz \
    "-DCMAKE_CXX_COMPILER=clang++-16 -DROAMTREE_FUZZ=ON -DROAMTREE_SANITIZE=address,undefined" "$@"
}

# build_release COMMIT FOLDER: builds that commit's programs once, into FOLDER/bin.
build_release() {
  local commit=$1 folder=$2
  [[ $(cat "$folder/commit" 2>/dev/null) != "$commit" ]] || return 0
  rm -rf "$folder"
  if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    say "The upgrade test is SKIPPED: it builds commit $commit, which this copy's git" \
      "history lacks. Use a full clone, or run: git fetch --unshallow"
    return 0
  fi
  mkdir -p "$folder/source"
  git archive "$commit" | tar -x -C "$folder/source"
  configure "$folder/source/build" -S "$folder/source" -DROAMTREE_TESTS=OFF
  compile "$folder/source/build" roamtree roamtree-bench
  mv "$folder/source/build/bin" "$folder/bin"
  rm -rf "$folder/source"
  echo "$commit" >"$folder/commit"
}

# The address sanitizer finds the same errors a tenth sooner if it keeps no whole stack for each
# allocation. To see those stacks, run the failed test by itself.
with_short_stacks() { ASAN_OPTIONS=malloc_context_size=3 "$@"; }

# A bug may make a simulated cluster grow for ever. A run takes well under a tenth of this.
limit_memory() { ulimit -v $((8 << 20)); }

# simulate BUILD FLAG...
simulate() {
  limit_memory
  "build/$1/bin/roamtree-sim" --jobs "$CORES" "${@:2}" | grep -avE '^ *[0-9]+ ( |calls$|faults$)'
}

check_planted_bugs() {
  limit_memory
  tools/sim/check-planted-bugs build/planted/bin/roamtree-sim
}

# passes_alone PROGRAM TEST. GoogleTest would also pass if it had no such test.
passes_alone() { "$1" --gtest_filter="$2" | tee "$TMPDIR/output" && grep -qF "OK ] $2" "$TMPDIR/output"; }

# run_pytest BUILD [FLAG...]. Debian's belongs to Debian's Python, which need not be first on the
# path. The tests mostly wait, so there are more workers than cores.
run_pytest() {
  ROAMTREE_BUILD=$PWD/build/$1 /usr/bin/python3 -m pytest tests -v -rfEs -n $((CORES * 3 / 2 + 1)) \
    --maxfail "$failures_to_show" "${@:2}"
}

# sanitized_pytest BUILD. Any process's report fails it, whether or not a test noticed that.
sanitized_pytest() {
  local reports=$PWD/build/$1/sanitizer-reports report code=0
  local options=log_path=$reports/process:print_summary=1
  rm -rf "$reports"
  mkdir "$reports"
  ASAN_OPTIONS=$options UBSAN_OPTIONS=$options TSAN_OPTIONS=$options ROAMTREE_TEST_RATE=500 \
    run_pytest "$1" -m sanitized || code=$?
  for report in $(grep -rl 'Sanitizer:' "$reports"); do
    cat "$report"
    code=1
  done
  return "$code"
}

# Starts two busy programs for each core. They end with the job.
crowd_the_cores() {
  for _ in $(seq $((2 * cores))); do sha256sum /dev/zero & done
}
