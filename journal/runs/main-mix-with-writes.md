# The main mix with writes: bca937f (old) against 780f4d12 (new), and the cost of `history`
Six nodes on 16 AMD EPYC cores, the client on 16 others, 100M triples, 50,000 written triples/s. Each cell has rounds 1 / 2 / 3. **Only round 2 was on a quiet host**: the virtual CPUs waited 0.7 s for the host's, against 83 s (old) and 44 s (new, both settings together) in round 1, and 38 s and 117 s in round 3.

| | old | new, `history` 1h | new, `history=0s` |
| --- | --- | --- | --- |
| 200/s: p99, ms (no measured query failed) | 132.2 / 31.4 / 45.8 | 31.9 / 30.5 / 38.6 | 28.9 / 28.0 / 37.9 |
| 200/s: CPU ms a query | 22.34 / 14.07 / 19.95 | 14.76 / 14.22 / 17.94 | 13.63 / 13.35 / 18.39 |
| 200/s: writes' p99, ms | 112 / 25 / 35 | 25 / 23 / 40 | 23 / 23 / 36 |
| 2,500/s: failed, of 29,947 / 30,116 / 30,256 | 190 / 1,746 / 3,959 | 8,778 / 3,413 / 11,589 | 4,432 / 2,752 / 11,094 |
| 2,500/s: answered a second | 2,468 / 2,363 / 2,186 | 1,780 / 2,231 / 1,533 | 2,125 / 2,273 / 1,604 |
| 2,500/s: p99 of the answered, ms | 417 / 487 / 958 | 255 / 171 / 502 | 160 / 157 / 465 |
| 2,500/s: CPU ms an answered query | 6.09 / 6.41 / 6.54 | 7.35 / 6.41 / 8.43 | 6.58 / 6.12 / 8.09 |
| 2,500/s: busy cores | 15.0 / 15.2 / 14.3 | 13.1 / 14.3 / 12.9 | 14.0 / 13.9 / 13.0 |
| 2,500/s: writes' p99, ms | 91 / 89 / 126 | 93 / 57 / 129 | 66 / 52 / 112 |

- None of 7,326 checked answers was wrong, no write failed, and the writes kept their rate. The commonest failure was always a 429. Counting failures, the p99 at 2,500/s is infinite in every run but old's first (486 ms).
- **Old against new.** At 200/s the quiet round shows no difference. 2,500/s overloads both. New failed more queries in every round (11.3% against 5.8% in the quiet one), with more cores idle, and answered the rest sooner. That suggests it refuses earlier; the cause was not examined.
- **`history`.** The default's CPU a query was +8.3 / +6.5 / -2.4% at 200/s, and +11.7 / +4.7 / +4.2% at 2,500/s, where it failed more queries in every round (11.3% against 9.1% in the quiet one). A cost under 5% is not shown. It ran second in round 2, and first in the others.
- **Caveats.** Runs were 15 s after 4 s of warm-up (200/s), then 12 s after 3 s (2,500/s), on just restarted nodes, from one client, without LTO. CPU is all the nodes', writes and refusals included. Overwritten versions are kept for `query_time_max` (10 minutes) anyway, so such short runs cannot show the cost of keeping an hour's, and the gap may be noise.

Method. Build each with `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --bin hexad`, and run `scripts/measure input`. Each binary loads once (`up` as below, `hexad load --endpoint http://127.0.0.1:7878 input/*.nt.gz`, 10 s of rest, `hexad cluster down --dir c`). Each round and column then starts from a fresh copy of that folder and a new record, with the new binary as client, for RATE 200 and then 2500:

    taskset -c 0-15 hexad cluster up --dir c --nodes 6 --port 7878 --memory 4096MiB   # last column: --set history=0s
    taskset -c 16-31 hexad bench --endpoint $(seq -s, -f http://127.0.0.%g:7878 6) --triples 100M --record w --write-rate 50000 --rate $RATE --warm-up $WARM_UP --duration $LENGTH --traffic-seed $((ROUND * 10000 + RATE)) --check 20 --timeout 10
