#!/usr/bin/env bash
# SHACL on a real cluster, against the W3C's core tests and against pySHACL.
#
#   tests/clients/shacl.sh target/release/hexad data-shapes/data-shapes-test-suite/tests
set -euo pipefail
hexad=$(realpath "$1")
suite=$(realpath "$2")
cd "$(dirname "$0")"
export PYTHONPATH=$PWD/../../target/shacl
port=${SHACL_PORT:-17978}
[[ -d $PYTHONPATH/pyshacl ]] || python3 -m pip install --quiet --target "$PYTHONPATH" pyshacl

cluster=$(mktemp -d)
trap '"$hexad" cluster down --dir "$cluster"; rm -rf "$cluster"' EXIT
"$hexad" cluster up --dir "$cluster" --nodes 3 --shards 4 --port "$port" --memory 256MiB --owner $$
python3 shacl.py "http://127.0.0.1:$port" w3c "$suite"
python3 shacl.py "http://127.0.0.1:$port" random 0 300
