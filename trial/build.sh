set -e
scripts/build roamtree roamtree-bench roamtree_library >build.log 2>&1 || { tail -30 build.log; exit 1; }
sed 's/\.own_thread = threads}/.own_thread = threads, .credentials = getenv("ROAMTREE_CREDENTIALS") ?: ""}/' ../shared/speed/trials/loadgen.cc > loadgen.cc
L=$(dirname $(find $PWD/build -name libroamtree.so | head -1))
g++ -O2 -std=c++20 loadgen.cc -Iinclude -L$L -Wl,-rpath,$L -lroamtree -o loadgen
if [ ! -d trial ]; then R=$PWD; cp -r ../shared/speed/prototype .; cd prototype; sh ./build $R; fi
