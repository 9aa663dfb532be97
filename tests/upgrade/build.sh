#!/usr/bin/env bash
# Builds another version of hexad in target/NAME, and prints the path of its binary.
#
#   tests/upgrade/build.sh NAME [PATCH] < SOURCES.tar
set -euo pipefail
folder=$(realpath -m "$(dirname "$0")/../../target/$1")
rm -rf "$folder/source"
mkdir -p "$folder/source"
# With their own dates, Cargo might take the files for those that it built last time.
tar -x --touch -C "$folder/source"
if [ $# -gt 1 ]; then patch --quiet --fuzz 0 --strip 1 --directory "$folder/source" < "$2" >&2; fi
(cd "$folder/source" && cargo build --quiet --locked --bin hexad --target-dir "$folder")
echo "$folder/debug/hexad"
