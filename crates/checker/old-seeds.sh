#!/usr/bin/env bash
# Repeats runs that have found bugs, exactly as they were. It needs root, eight idle cores, 32 GiB and an hour.
# journal/independent-check.md says what each found. journal/runs/checker.md has their verdicts.
set -u
failed=0
run() { target/release/hexad-checker run --dir "$(mktemp -d)" "$@" || failed=1; }
main_job=(--timed --nodes 30 --triples 30000000 --rest-ms 100)
cluster=(--shards=14 --set=log_retained_bytes=64000000 --set=hub_entries_min=20000)

run --seed 1007 --faults disks
run --seed 6006 --faults operations,lose-shard --also rivals --rest-ms 80
run --seed 1003 --faults large "${main_job[@]}" --seconds 400 --rate 80 --write-rate 25000 -- "${cluster[@]}"
run --seed 2003 --faults outages "${main_job[@]}" --seconds 300 --rate 50 --write-rate 15000 -- "${cluster[@]}"

export HEXAD_TOKEN=hexad_checker
also=(--also graphs,loads,copies,timeouts,late-keys,tokens)
run --seed 5008 --faults revoke:node,revoke:leader --also tokens
run --seed 7011 --faults copies:zone,changes --also releases,cycles,tokens,graphs --writers 2 --readers 2 --rest-ms 100
run --seed 5006 --faults disks,changes --rest-ms 80 --load-triples 900000 "${also[@]}"
run --seed 5005 --faults large,stranger:leader-zone --timed --nodes 30 --triples 10000000 --rest-ms 100 \
  --seconds 600 --rate 50 --write-rate 15000 "${also[@]}" -- "${cluster[@]}"
exit $failed
