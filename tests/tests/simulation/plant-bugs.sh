#!/usr/bin/env bash
# Shows that the simulation can fail: plants each bug in turn in a copy of the source, and expects it to be
# caught. No switch for any of them exists in the real code.
#
#   tests/tests/simulation/plant-bugs.sh [BUG…]
set -euo pipefail
root=$(cd "$(dirname "$0")/../../.." && pwd)
copy=$root/target/planted

# A replacement that no longer matches is an error, so that a bug cannot quietly stop being planted.
replace() {
    local text
    text=$(<"$1")
    [[ $text == *"$2"* ]] || { echo "$1 no longer holds: $2" >&2; exit 2; }
    printf '%s\n' "${text/"$2"/"$3"}" >"$1"
}

acknowledge_before_sync() {
    replace crates/log/src/storage/writer.rs $'file.append(&bytes)?;\n        file.sync()?;' 'file.append(&bytes)?;'
}

# All attempts of a query share one id, and the batches of one that was given up are still taken.
no_attempt_check() {
    replace crates/node/src/query/mod.rs 'let now_unix_ms = ' 'let now_unix_ms = self.env().random.below(1 << 40) as i64; let _ = '
    replace crates/exec/src/coordinator/mod.rs 'self.begin()' 'self.begin(attempt.now_unix_ms as u64)'
    replace crates/exec/src/worker/mod.rs 'fn begin(&self)' 'fn begin(&self, nonce: u64)'
    replace crates/exec/src/worker/mod.rs 'nonce: self.env.random.u64()' 'nonce'
    replace crates/exec/src/worker/mod.rs 'attempts.abandoned.contains(&id)' 'false'
}

# A voter that finds a log on its disk trusts it, as in plain Raft.
vote_on_restart() {
    replace crates/log/src/voter/mod.rs 'abstention: Abstention::default(),' \
        'abstention: if applied > 1 { Abstention::over() } else { Abstention::default() },'
    replace crates/log/src/voter/abstention.rs 'impl Abstention {' \
        'impl Abstention { pub fn over() -> Self { Self { stage: Stage::Over, ..Self::default() } }'
}

read_before_catching_up() {
    replace crates/node/src/replicas/mod.rs 'self.0.store_at(shard, at).await?;' \
        'self.0.store_at(shard, 0).await?; let at = at.min(store.applied());'
}

# An I/O error counts as damage, and a voter forgets that it has set committed entries aside.
failed_read_cuts_the_log() {
    replace crates/runtime/src/disk.rs '_ => Error::Disk(format!("cannot read' '_ => Error::Corrupt(format!("cannot read'
    replace crates/log/src/storage/open.rs 'let last = scan.tail.last;' \
        'let last = scan.tail.last; scan.known_committed = 0;'
}

unknown_format_cuts_the_log() {
    replace crates/log/src/storage/scan.rs 'read_frame(&bytes, offset).map_err(in_file)?' \
        'read_frame(&bytes, offset).unwrap_or(None)'
    replace crates/log/src/storage/open.rs 'let last = scan.tail.last;' \
        'let last = scan.tail.last; scan.known_committed = 0;'
}

# A recovery does not learn from the stores which of a deposed leader's entries were never committed.
replay_a_deposed_leader() {
    replace crates/node/src/recovery/history.rs 'if agreed < shared_end {' 'if false {'
}

bugs=("$@")
[[ $# -gt 0 ]] || bugs=(acknowledge_before_sync no_attempt_check vote_on_restart read_before_catching_up
    failed_read_cuts_the_log unknown_format_cuts_the_log replay_a_deposed_leader)
for bug in "${bugs[@]}"; do
    rm -rf "$copy" && mkdir -p "$copy"
    (cd "$root" && git ls-files -z | xargs -0 cp --parents -t "$copy")
    cd "$copy"
    "$bug"
    test=(cargo test --quiet --target-dir "$root/target/planted-build" -p hexad-tests --test simulation)
    "${test[@]}" --no-run 2>build.log || { cat build.log; exit 2; }
    if HEXAD_SEEDS=${HEXAD_SEEDS:-0..200} "${test[@]}" >test.log 2>&1; then
        echo "$bug: NOT CAUGHT"
        exit 1
    fi
    echo "$bug: caught by $(grep -c '^seed [0-9]*:' test.log) seeds, such as"
    grep -m 3 '^seed [0-9]*:' test.log | cut -c 1-200
done
