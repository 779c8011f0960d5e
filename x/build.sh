set -e
b() { CORES=32 bash -c 'source scripts/ci/commands.sh; install_packages build test; build_plain roamtree roamtree-bench' >log.$1 2>&1 || { tail -30 log.$1; exit 1; }; mkdir -p out/$1; cp build/plain/bin/roamtree build/plain/bin/roamtree-bench out/$1; }
b A
git apply x/toN.patch; b N
git apply x/toM.patch
sed -i 's|^  // Whether an attempt that is ready rests on a hold|  bool has_attempts() const { return !attempts_.empty(); }\n&|' src/home/atomic/coordinator.h
b M
