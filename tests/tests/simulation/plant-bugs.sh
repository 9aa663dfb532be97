#!/usr/bin/env bash
# Shows that the simulation can fail: plants each bug in turn in a copy of the source, and expects it to be
# caught. No switch for any of them exists in the real code.
#
#   tests/tests/simulation/plant-bugs.sh [BUG…]
#   tests/tests/simulation/plant-bugs.sh --patterns     only checks that each can still be planted
set -euo pipefail
root=$(cd "$(dirname "$0")/../../.." && pwd)
copy=$root/target/planted
# Seeds are run in batches, until one catches the bug.
batch=40
seeds_max=${SEEDS_MAX:-400}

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

# A record is sent again while the leader could still take the copy that went astray.
leave_a_stray_copy() {
    replace crates/log/src/client/append.rs 'let has_rival = ' 'let has_rival = false && '
}

# All attempts of a query share one id, and the batches of one that was given up are still taken.
no_attempt_check() {
    replace crates/node/src/query/attempts.rs 'let now_unix_ms = ' 'let now_unix_ms = self.node.env().random.below(1 << 40) as i64; let _ = '
    replace crates/exec/src/engine/attempt.rs 'worker.begin(' 'worker.begin(self.now_unix_ms as u64, '
    replace crates/exec/src/worker/attempts.rs 'fn begin(&self,' 'fn begin(&self, nonce: u64,'
    replace crates/exec/src/worker/attempts.rs 'nonce: self.env.random.u64()' 'nonce'
    replace crates/exec/src/worker/attempts.rs 'attempts.abandoned.contains(&id)' 'false'
}

# A voter that finds a log on its disk trusts it, as in plain Raft.
vote_on_restart() {
    replace crates/log/src/voter/mod.rs 'Abstention::new(' 'if applied > 1 { Abstention::over } else { Abstention::new }('
    replace crates/log/src/voter/abstention.rs 'impl Abstention {' \
        'impl Abstention { pub fn over(_: Position, _: &HardState, _: bool) -> Self { Self { stage: Stage::Over, ..Self::default() } }'
}

# The shards vouch for a large update's reads without looking at their runs and memtables.
recheck_only_clears() {
    replace crates/store/src/touched.rs 'entry.commit() > after && matches(' 'entry.commit() == 0 && matches('
}

erase_what_was_just_written() {
    replace crates/log/src/sequencer/purge.rs '_ = ids.remove(id)' '_ = (&mut ids).contains(id)'
}

take_ids_from_before_an_erasure() {
    replace crates/log/src/voter/leader.rs 'if found_since < erased_at' 'if found_since > erased_at'
}

keep_erased_ids_for_writes() {
    replace crates/node/src/write/cache.rs '!purge.outdates(' 'true || !purge.outdates('
}

keep_erased_ids_for_queries() {
    replace crates/exec/src/engine/constants.rs 'if layout.purge.outdates(' 'if false && layout.purge.outdates('
}

give_a_term_two_ids_in_one_query() {
    replace crates/exec/src/worker/dictionary.rs 'if snapshot.erased_at() >' 'if false && snapshot.erased_at() >'
}

recall_erased_terms() {
    replace crates/log/src/sequencer/mod.rs 'entry.index <= state.layout.purge.erased_at' 'entry.index == 0'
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
    replace crates/node/src/recovery/history.rs 'doubted.min(last)' 'last'
}

# A cluster is known only by its name, and a founder that is alone in its zone founds it on any empty folder.
found_on_an_empty_folder() {
    replace crates/node/src/membership/mod.rs 'let Some((member, epoch)) = census.member_to_join() else {' \
        'let Some((member, epoch)) = census.member_to_join() else {
            if self.0.config.founders.len() == 1 && self.coordinator() == Some(self.env().node) {
                return self.found_here(self.0.config.access.clone()).await.map(drop);
            }'
    replace crates/node/src/membership/founding.rs 'if !silent.is_empty() {' \
        'if !silent.is_empty() && config.founders.len() > 1 {'
    replace crates/node/src/membership/founding.rs 'RandomId(self.env().random.u128())' \
        'RandomId(if config.founders.len() > 1 { self.env().random.u128() } else { 1 })'
    replace crates/node/src/membership/witnesses.rs 'if roster.is_in_touch ||' 'if true ||'
}

# Voters whose disks are unmounted count as if they had never held anything.
trust_empty_folders() {
    replace crates/log/src/voter/survey.rs '!allows_stand_ins(' 'false && !allows_stand_ins('
}

# Any empty folder declares its voter's disk lost.
declare_every_disk_lost() {
    replace crates/log/src/voter/abstention.rs '&& !is_loss_declared' '&& !is_loss_declared && false'
}

# The empty folder of a member without a vote declares its disk lost.
trust_empty_members() {
    replace crates/log/src/voter/lifecycle.rs '(true, false) => Folder::Empty' '(true, false) => Folder::Blank'
}

# Any part of a zone can be declared lost.
lose_most_of_a_zone() {
    replace crates/log/src/voter/roll_call.rs 'if !self.has_zone_majority(node)' 'if false'
}

# A member that restarts knows only of the commits that its stores have flushed.
forget_the_last_commit() {
    replace crates/node/src/membership/last_commit.rs 'it.epoch == epoch' 'it.epoch == epoch && false'
    replace crates/node/src/membership/shown_commit.rs '== found' '== found && false'
}

# A voter is known by its number alone, and a process that has been replaced goes on.
count_a_replaced_process() {
    replace crates/log/src/incarnation/mod.rs 'if latest <= known.own {' 'if true {'
    replace crates/log/src/incarnation/mod.rs 'vector.get(&sender) >=' 'true || vector.get(&sender) >='
    replace crates/log/src/voter/abstention.rs '== Some(&sender)' '== Some(&sender) || true'
    replace crates/log/src/voter/abstention.rs 'latest.get(node) != Some(old)' 'false && latest.get(node) != Some(old)'
}

accept_a_stale_report() {
    replace crates/node/src/recovery/apply.rs 'Some(report) if report.is_same_as(current) =>' 'Some(_) =>'
}

# A log is of no use behind its first damaged entry, even to stores that have synced that.
stop_at_a_damaged_entry() {
    replace crates/node/src/recovery/salvage.rs 'let is_any_damaged = reports' 'let is_any_damaged = false && reports'
}

# A load adds to the graph that it was to replace.
keep_a_replaced_graph() {
    replace crates/log/src/loads.rs 'open.cleared_graph = Some(graph);' 'let _ = graph;'
}

# Any two zones acknowledge a write, whichever shards they lack.
count_zones_that_lack_a_shard() {
    replace crates/log/src/state/zones.rs 'zones.iter().filter(|zone| zone.has(shard))' 'zones.iter().filter(|zone| zone.has(shard) || true)'
}

# A relay answers from its last round but one, which began before the query did.
relay_the_last_round() {
    local file=crates/log/src/client/sharing.rs
    replace $file 'struct Sharing {' 'struct Sharing { last: Mutex<Option<(News, Commit)>>,'
    replace $file 'slack).await?, caller)' 'slack).await.map(|new| node.sharing.last.lock().replace(new).unwrap_or(new))?, caller)'
}

# The test that must catch each bug.
declare -A tests=(
    [acknowledge_before_sync]=hold_under_faults
    [no_attempt_check]=hold_under_faults
    [vote_on_restart]=hold_under_faults
    [read_before_catching_up]=hold_under_faults
    [failed_read_cuts_the_log]=files_cannot_be_read
    [unknown_format_cuts_the_log]=files_cannot_be_read
    [replay_a_deposed_leader]=recovery_from_one_zone
    [found_on_an_empty_folder]=changes_and_mistakes
    [trust_empty_folders]=unmounted_disks
    [declare_every_disk_lost]=nobody_has_declared_lost
    [trust_empty_members]=members_on_empty_folders
    [lose_most_of_a_zone]=without_lost_members
    [forget_the_last_commit]=saw_later_commits
    [count_a_replaced_process]=an_operator
    [accept_a_stale_report]=an_operator_loses_only
    [stop_at_a_damaged_entry]=a_recovery_
    [count_zones_that_lack_a_shard]=with_dead_nodes
    [recheck_only_clears]=commit_as_loads
    [erase_what_was_just_written]=purges_under
    [take_ids_from_before_an_erasure]=purges_under
    [keep_erased_ids_for_writes]=purges_under
    [keep_erased_ids_for_queries]=purges_under
    [give_a_term_two_ids_in_one_query]=purges_under
    [recall_erased_terms]=purges_under
    [keep_a_replaced_graph]=an_operator_loses_only
    [relay_the_last_round]=relayed_snapshots
    [leave_a_stray_copy]=no_short_cut
)
# Its suite, unless that is the whole cluster's.
declare -A suites=([relay_the_last_round]=simulated [leave_a_stray_copy]=simulated)

only_patterns=false
[[ ${1:-} != --patterns ]] || { only_patterns=true; shift; }
bugs=("$@")
[[ $# -gt 0 ]] || mapfile -t bugs < <(printf '%s\n' "${!tests[@]}" | sort)
mkdir -p "$copy"
missed=0
for bug in "${bugs[@]}"; do
    # Only files that differ are copied, so that only what a bug touches is built again.
    cd "$root"
    git ls-files -z | while IFS= read -r -d '' file; do
        cmp -s "$file" "$copy/$file" || cp --parents -t "$copy" "$file"
    done
    cd "$copy"
    # A module that has moved would otherwise be found twice.
    find crates tests -name '*.rs' | while IFS= read -r file; do [[ -e $root/$file ]] || rm "$file"; done
    "$bug"
    if $only_patterns; then
        echo "$bug: can be planted"
        continue
    fi
    test=(cargo test --quiet --target-dir "$root/target/planted-build" --workspace --test "${suites[$bug]:-simulation}" "${tests[$bug]}")
    "${test[@]}" --no-run 2>build.log || { cat build.log; exit 2; }
    for ((end = batch; end <= seeds_max; end += batch)); do
        HEXAD_SEEDS=$((end - batch))..$end "${test[@]}" >"$bug.log" 2>&1 && continue
        echo "$bug: caught by $(grep -c '^seed [0-9]*:' "$bug.log") of the first $end seeds, such as"
        grep -m 3 '^seed [0-9]*:' "$bug.log" | cut -c 1-200
        continue 2
    done
    echo "$bug: NOT CAUGHT by $seeds_max seeds"
    missed=1
done
exit "$missed"
