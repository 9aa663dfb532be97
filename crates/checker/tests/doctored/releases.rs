//! The same for graphs that `hexad load --replace` replaces.

use hexad_checker::history::Means;
use hexad_checker::shelf::Deed;

use super::*;

const GRAPH: Shelf = Shelf { serial: 3, items: 600, has_releases: true };

/// Publishes honest releases, and then has `act` make the next one, which is small or not.
fn release(is_small: bool, act: impl FnOnce(&mut Store)) -> Vec<Promise> {
    broken(|store| {
        for next in 2.. {
            store.shelve(GRAPH);
            store.fetch(GRAPH);
            let is_wanted = GRAPH.deed(next) == Deed::Replace && GRAPH.is_small_step(next) == is_small;
            if next > 20 && is_wanted && !store.lines(GRAPH).is_empty() {
                break;
            }
        }
        act(store);
        store.fetch(GRAPH);
    })
}

#[test]
fn honest_releases_pass_and_so_do_their_copies() {
    let honest = |store: &mut Store| {
        store.shelve(GRAPH);
        for means in [Means::Dump, Means::Backup] {
            store.copy(means, &store.quads(), store.commit);
        }
    };
    assert_eq!(release(true, honest), []);
    assert_eq!(release(false, honest), []);
}

#[test]
fn a_mixture_of_two_releases_is_caught() {
    for is_small in [false, true] {
        let mix = |store: &mut Store| {
            let old = store.lines(GRAPH).clone();
            store.shelve(GRAPH);
            store.lines(GRAPH).extend(old);
        };
        assert_eq!(release(is_small, mix), [Promise::Exact]);
    }
}

#[test]
fn a_graph_that_is_empty_between_two_releases_is_caught() {
    let in_two_commits = |store: &mut Store| {
        let start_us = store.call().start_us;
        store.lines(GRAPH).clear();
        store.commit += 1;
        store.fetch(GRAPH);
        let (change, call) = (store.apply_to(GRAPH), Call { start_us, ..store.call() });
        store.events.push(Event::Write(Write { call, change, reply: Ok(store.commit) }));
    };
    assert_eq!(release(false, in_two_commits), [Promise::Durable]);
}

#[test]
fn a_release_that_was_refused_must_not_appear_but_one_that_was_killed_may() {
    let fail = |failure| {
        release(true, |store| {
            let change = store.apply_to(GRAPH);
            store.reply(change, Err(failure));
        })
    };
    assert_eq!(fail(Failure::Lost(String::new())), []);
    assert_eq!(fail(Failure::LoadRefused(String::new())), [Promise::RefusedChangesNothing]);
}

#[test]
fn a_run_in_which_no_release_commits_fails() {
    let version = (1..).find(|&version| GRAPH.deed(version) == Deed::Replace).unwrap();
    let refusal = Err(Failure::LoadRefused(String::new()));
    assert_eq!(
        broken(|store| store.reply(Change::Shelve { shelf: GRAPH, version }, refusal)),
        [Promise::Evidence]
    );
}

#[test]
fn a_term_that_is_not_found_by_its_text_is_caught() {
    let respell = |missing: usize| {
        release(false, |store| {
            let row = |line: &String| {
                let (item, note) = line.strip_prefix('<')?.split_once("> <urn:check:note> \"")?;
                Some(format!("{item},{},", note.strip_suffix("\" .")?))
            };
            let rows = store.lines(GRAPH).iter().filter_map(row).skip(missing).collect();
            let answer = Answer { commit: store.commit, numbers: Vec::new(), rows };
            store.tell(Question::Respelled(GRAPH), Ok(answer));
        })
    };
    assert_eq!(respell(0), []);
    assert_eq!(respell(1), [Promise::Exact]);
}
