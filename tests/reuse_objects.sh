#!/usr/bin/env bash
# A compiler launcher for test_installing.py. If the build in $ROAMTREE_BUILD has the object that is
# asked for, it copies that, and only preprocesses the source, to show that its headers are found.
set -eu
command=("$@")
while [[ $1 != -o ]]; do shift; done
object=$2
built=$ROAMTREE_BUILD/${object#_deps/roamtree-build/}
[[ -f $built ]] || exec "${command[@]}"
"${command[@]}" -E
cp "$built" "$object"
