#!/usr/bin/env bash
# Random joins with a SERVICE at Virtuoso, Jena, Oxigraph and rdflib, each compared with a join of the whole answer.
#
#   tests/endpoints/run.sh target/release/hexad [FIRST_SEED END_SEED]
#
# It needs Python, Java, and Debian's virtuoso-opensource-7-bin and libapache-jena-java. A seed has 40 joins.
set -euo pipefail
hexad=$(realpath "$1")
cd "$(dirname "$0")"
export PYTHONPATH=$PWD/../../target/endpoints
[[ -d $PYTHONPATH/rdflib ]] || python3 -m pip install --quiet --target "$PYTHONPATH" pyoxigraph rdflib

printf '%s\n' rdflib virtuoso jena jena-tdb2 oxigraph |
  xargs --max-procs "$(nproc)" -I ENGINE python3 -B joins.py "$hexad" ENGINE "${2:-0}" "${3:-30}"
python3 -B paths.py "$hexad"
