#!/usr/bin/env bash
# Random JSON-LD documents, read by hexad, by jsonld.js and by PyLD.
#
#   tests/json_ld/run.sh [DOCUMENTS [FIRST SEED]]
#
# It needs Python and Node.js. Their packages are installed into $JSON_LD_DIR.
set -euo pipefail
cd "$(dirname "$0")"
target=${CARGO_TARGET_DIR:-$PWD/../../target}
packages=${JSON_LD_DIR:-$target/json_ld}

if ! cmp --silent run.sh "$packages/installed-by"; then
  python3 -m pip install --quiet --upgrade --target "$packages/python" 'PyLD==3.3.0'
  npm install --silent --before 2026-09-15 --prefix "$packages" jsonld@9.0.0
  cp run.sh "$packages/installed-by"
fi
cargo build --quiet --workspace --example read_json_ld
export PYTHONPATH=$packages/python NODE_PATH=$packages/node_modules PYTHONDONTWRITEBYTECODE=1
python3 compare.py "$target/debug/examples/read_json_ld" "${1:-20000}" "${2:-0}"
