#!/usr/bin/env bash
# Every phase of scripts/many-machines, in order, with processes for machines.
# Usage: [NODES=ON_EACH_MACHINE] [NO_TLS=1] rehearse.sh BINARY NEW_FOLDER MACHINES TRIPLES [PORT [OPTIONS OF found]]
set -euo pipefail
binary=$1 folder=$2 count=$3 triples=$4 port=${5:-7878}
script=$(dirname "$0")/../many-machines
servers=$(seq 0 $((count - 1)))
zones=(a b c)

client() { "$script" --kit "$folder/kit" --work "$folder/work/client" --out "$folder/out/client" "$@"; }
server() { "$script" --kit "$folder/kit" --index "$1" --work "$folder/work/$1" --out "$folder/out/server$1" "${@:2}"; }
on_all() {
  local index pids=()
  for index in $servers; do
    server "$index" "$@" &
    pids+=($!)
  done
  wait "${pids[@]}"
}

machines=()
for index in $servers; do machines+=("${zones[index * 3 / count]}=127.12.$((index / 250)).$((index % 250 + 1))"); done
client prepare "$binary" "${machines[@]}" --triples "$triples" --memory 256MiB --voter-memory 1GiB --port "$port" \
  --nodes "${NODES:-1}" ${NO_TLS:+--no-tls}
trap 'on_all kill 2>/dev/null' EXIT
on_all start
on_all sample --seconds 60 &
client found "${@:6}"
on_all load --one-in 2 --parts 2 -- --memory 128MiB
client settle --seconds 60
client survey
client probe count search search-by-filter small-graph
client bench main --rate 50 -- --write-rate 10k --duration 10 --warm-up 2 &
main_job=$!
sleep 8
client probe star --times 1
wait $main_job

client leader
on_all kill --if-leader
client watch --seconds 2 | tail -n 2
client climb varied --rates 100 200 --probe-seconds 2 --hold-seconds 5 --holds 1 -- \
  --write-rate 10k --mix varied --mix-seed 5 --warm-up 2 --failover 0.5
on_all kill 2>/dev/null || true
on_all start
client ready
client bench restarted -- --duration 5 --warm-up 2 --only lookup
on_all digest
client pack
client check "$folder/out/client"
client summarise "$folder"/out/server* --period 30
client breakdown "$folder"/out/server* --steps "$folder"/out/client/main-50.txt
