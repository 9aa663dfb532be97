//! The same for the clients of `--also`, and for peers of another cluster.

use hexad_checker::history::{Access, Bearer, Copy, Deadline, Digest, Door, Means, Role};
use hexad_checker::lane::{NAMESPACE, Triple};
use hexad_checker::record::copies;
use hexad_checker::shelf::{self, Deed, SMALL_ITEMS};

use super::*;

const SHELF: Shelf = Shelf { serial: 1, items: SMALL_ITEMS, has_releases: false };
const LARGE: Shelf = Shelf { serial: 2, items: SMALL_ITEMS + 1, has_releases: false };

impl Store {
    /// Does to the graph's text what the request says, so the checker's model of shelves is tested too.
    pub(super) fn apply_to(&mut self, shelf: Shelf) -> Change {
        self.commit += 1;
        let (version, lines) = self.shelves.entry(shelf).or_default();
        *version += 1;
        let deed = shelf.deed(*version);
        if !matches!(deed, Deed::Post | Deed::Load) {
            lines.clear();
        }
        if !deed.empties() {
            let filling = shelf.filling(*version).replace("_:receipt", &format!("_:b{}", self.commit));
            lines.extend(filling.lines().map(String::from));
        }
        Change::Shelve { shelf, version: *version }
    }

    pub(super) fn shelve(&mut self, shelf: Shelf) {
        let change = self.apply_to(shelf);
        self.reply(change, Ok(self.commit));
    }

    fn shelve_until_next_is(&mut self, deed: Deed) {
        loop {
            self.shelve(SHELF);
            self.fetch(SHELF);
            let (version, lines) = &self.shelves[&SHELF];
            if SHELF.deed(version + 1) == deed && !lines.is_empty() {
                return;
            }
        }
    }

    pub(super) fn lines(&mut self, shelf: Shelf) -> &mut BTreeSet<String> {
        &mut self.shelves.entry(shelf).or_default().1
    }

    pub(super) fn fetch(&mut self, shelf: Shelf) {
        let mut rows = Digest::default();
        self.lines(shelf).iter().for_each(|line| shelf::add_line(&mut rows, line));
        let answer = Answer { commit: self.commit, numbers: Vec::new(), rows };
        self.tell(Question::Shelf(shelf), if rows.count > 0 { Ok(answer) } else { Err(status(404, "")) });
    }

    pub(super) fn quads(&self) -> Vec<String> {
        let mut triples = Vec::<Triple>::new();
        for (lane, &last) in &self.versions {
            for step in (1..=last).map(|version| lane.step(version)) {
                triples.retain(|triple| !step.deletes.contains(triple));
                triples.extend(step.inserts);
            }
        }
        let term = |text: &String| match text.as_str() {
            "_:" => "_:b1".into(),
            _ if text.starts_with(NAMESPACE) => format!("<{text}>"),
            _ if text.starts_with("text") => format!("\"{text}\""),
            _ => format!("\"{text}\"^^<http://www.w3.org/2001/XMLSchema#integer>"),
        };
        let line = |triple: &Triple| triple.each_ref().map(term).join(" ");
        let draw = |subject: &str, name: &str, number: u64| {
            let triple = [format!("{NAMESPACE}{subject}"), format!("{NAMESPACE}{name}"), number.to_string()];
            format!("{} <{NAMESPACE}draws> .", line(&triple))
        };
        let mut quads: Vec<_> = triples.iter().map(|triple| line(triple) + " .").collect();
        quads.extend(
            self.tickets.iter().map(|(ticket, drew)| draw(&format!("ticket-{ticket}"), "drew", *drew)),
        );
        quads.push(draw("counter-0", "value", self.tickets.len() as u64));
        for (shelf, (_, lines)) in &self.shelves {
            quads.extend(
                lines.iter().map(|line| format!("{}<{}> .", line.trim_end_matches('.'), shelf.iri())),
            );
        }
        quads
    }

    pub(super) fn copy(&mut self, means: Means, quads: &[String], commit: u64) {
        let (call, shelves): (_, Vec<_>) = (self.call(), self.shelves.keys().copied().collect());
        let parts =
            copies::sort(quads.join("\n").as_bytes()).map(|all| all.into_reads(call, commit, &shelves));
        self.events.push(Event::Copy(Copy { means, call, parts }));
    }
}

#[test]
fn an_honest_shelf_passes_every_deed() {
    use Deed::*;
    let honest = |store: &mut Store| {
        [Put, Post, Delete, Clear, Drop, Refill]
            .into_iter()
            .for_each(|deed| store.shelve_until_next_is(deed));
        store.shelve_until_next_is(Post);
    };
    assert_eq!(broken(honest), []);
}

#[test]
fn a_step_that_leaves_a_triple_behind_is_caught() {
    for deed in [Deed::Put, Deed::Delete, Deed::Clear, Deed::Drop, Deed::Refill] {
        let careless = |store: &mut Store| {
            store.shelve_until_next_is(deed);
            let old = store.lines(SHELF).pop_last().unwrap();
            store.shelve(SHELF);
            store.lines(SHELF).insert(old);
            store.fetch(SHELF);
        };
        assert_eq!(broken(careless), [Promise::Exact], "{deed:?}");
    }
}

#[test]
fn a_drop_that_missed_the_objects_side_is_caught() {
    let half = |store: &mut Store| {
        store.shelve_until_next_is(Deed::Drop);
        let rows = SHELF.tagged(store.shelves[&SHELF].0, 0);
        store.shelve(SHELF);
        store.fetch(SHELF);
        store
            .tell(Question::Tagged(SHELF, 0), Ok(Answer { commit: store.commit, numbers: Vec::new(), rows }));
    };
    assert_eq!(broken(half), [Promise::Durable]);
}

#[test]
fn a_lost_step_and_a_lost_shelf_are_caught() {
    for is_all_lost in [false, true] {
        let lose = |store: &mut Store| {
            store.shelve_until_next_is(Deed::Post);
            let old = store.lines(SHELF).clone();
            store.shelve(SHELF);
            *store.lines(SHELF) = if is_all_lost { BTreeSet::new() } else { old };
            store.fetch(SHELF);
        };
        assert_eq!(broken(lose), [Promise::Durable]);
    }
}

#[test]
fn a_put_in_doubt_may_happen_once_and_a_refused_one_never() {
    let put = |code, is_undone| {
        broken(|store| {
            store.shelve_until_next_is(Deed::Put);
            let old = store.lines(SHELF).clone();
            let change = store.apply_to(SHELF);
            store.reply(change, Err(status(code, "")));
            store.fetch(SHELF);
            if is_undone {
                *store.lines(SHELF) = old;
                store.fetch(SHELF);
            }
        })
    };
    assert_eq!(put(504, false), []);
    assert_eq!(put(504, true), [Promise::Snapshot]);
    assert_eq!(put(503, false), [Promise::RefusedChangesNothing]);
}

#[test]
fn a_put_may_be_refused_as_cut_only_if_it_shrinks_a_large_shelf_and_is_not_applied() {
    let refuse = |is_wanted: fn(usize, usize) -> bool, is_applied: bool| {
        broken(|store| {
            let version = loop {
                store.shelve_until_next_is(Deed::Put);
                let (version, lines) = &store.shelves[&SHELF];
                if is_wanted(lines.len(), SHELF.filling(version + 1).lines().count()) {
                    break version + 1;
                }
            };
            let change = Change::Shelve { shelf: SHELF, version };
            store.reply(change, Err(status(400, "The document may be cut short.")));
            if is_applied {
                store.apply_to(SHELF);
                store.fetch(SHELF);
                store.reply(change, Ok(store.commit + 1));
                store.commit += 1;
            } else {
                store.fetch(SHELF);
                store.shelve(SHELF);
            }
            store.fetch(SHELF);
        })
    };
    let is_cut = |before, after| before >= 1000 && after < before / 2;
    assert_eq!(refuse(is_cut, false), []);
    assert_eq!(refuse(is_cut, true), [Promise::Snapshot]);
    assert_eq!(refuse(|before, after| before >= 1000 && after >= before, false), [Promise::ExplicitFailure]);
    assert_eq!(
        refuse(|before, after| before < 1000 && after < before / 2, false),
        [Promise::ExplicitFailure]
    );
}

#[test]
fn a_drop_that_is_too_large_and_a_shelf_that_is_not_read_are_caught() {
    let refuse = |store: &mut Store| {
        store.shelve_until_next_is(Deed::Drop);
        let version = store.shelves[&SHELF].0 + 1;
        store.reply(Change::Shelve { shelf: SHELF, version }, Err(status(422, "")));
    };
    assert_eq!(broken(refuse), [Promise::ExplicitFailure]);
    assert_eq!(broken(|store| store.shelve(SHELF)), [Promise::Evidence]);
}

#[test]
fn a_large_load_must_be_whole_and_must_have_met_a_fault() {
    let load = |meets_a_fault: bool, lost: usize| {
        broken(|store| {
            store.shelve(LARGE);
            if meets_a_fault {
                store.now_us -= 1;
                store.during(Due::Nothing, |store| store.now_us += 1);
            }
            (0..lost).for_each(|_| drop(store.lines(LARGE).pop_first()));
            store.fetch(LARGE);
        })
    };
    assert_eq!(load(true, 0), []);
    assert_eq!(load(true, 1), [Promise::Exact]);
    assert_eq!(load(false, 0), [Promise::Evidence]);
}

/// `doctor` is given the quads of the copy, and those of three commits earlier.
fn copied(doctor: impl Fn(&mut Vec<String>, Vec<String>)) -> Vec<Promise> {
    let [dump, backup] =
        [[Means::Backup, Means::Dump], [Means::Dump, Means::Backup]].map(|[honest, doctored]| {
            broken(|store| {
                store.shelve_until_next_is(Deed::Post);
                let old = store.quads();
                store.copy(honest, &old, store.commit);
                store.step(LANE);
                store.draw(5);
                store.shelve(SHELF);
                store.fetch(SHELF);
                let mut quads = store.quads();
                doctor(&mut quads, old);
                store.copy(doctored, &quads, store.commit);
            })
        });
    assert_eq!(dump, backup);
    dump
}

#[test]
fn a_copy_must_be_exactly_the_store() {
    assert_eq!(copied(|_, _| {}), []);
    assert_eq!(copied(|quads, _| drop(quads.remove(0))), [Promise::Exact]);
    assert_eq!(copied(|quads, _| quads.push(quads[0].clone())), [Promise::Exact]);
    assert_eq!(copied(|quads, _| drop(quads.pop())), [Promise::Durable]);
    assert_eq!(copied(|quads, _| quads.push("<a> <b> <c> .".into())), [Promise::Exact]);
    assert!(copied(|quads, _| quads.push("<a> <b".into())).contains(&Promise::Exact));
    assert_eq!(copied(|quads, _| quads.retain(|quad| !quad.contains("shelf-"))).len(), 1);
}

#[test]
fn a_copy_of_two_snapshots_is_caught() {
    for (part, promise) in
        [("record-1-", Promise::Exact), ("draws>", Promise::Durable), ("shelf-", Promise::Durable)]
    {
        let is_old = |quad: &String| quad.contains(part);
        let torn = |quads: &mut Vec<String>, old: Vec<String>| {
            quads.retain(|quad| !is_old(quad));
            quads.extend(old.into_iter().filter(is_old));
        };
        assert!(copied(torn).contains(&promise), "{part}");
    }
}

#[test]
fn a_stale_copy_and_a_run_without_a_restored_backup_are_caught() {
    let stale = |store: &mut Store| {
        let (quads, commit) = (store.quads(), store.commit);
        store.copy(Means::Dump, &quads, commit);
        store.step(LANE);
        store.copy(Means::Backup, &quads, commit);
    };
    assert_eq!(broken(stale), [Promise::Snapshot]);
    assert_eq!(broken(|store| store.copy(Means::Dump, &store.quads(), store.commit)), [Promise::Evidence]);
}

#[test]
fn a_timeout_that_a_running_node_overstays_is_caught() {
    let wait = |took_us, had_pulse| {
        broken(|store| {
            for (end_us, had_pulse) in [(500, true), (took_us, had_pulse)] {
                let call = Call { node: 1, start_us: 0, end_us };
                store.events.push(Event::Deadline(Deadline {
                    call,
                    timeout_us: 500,
                    had_pulse,
                    timed_out: true,
                }));
            }
        })
    };
    assert_eq!(wait(1_000_500, true), []);
    assert_eq!(wait(1_000_501, true), [Promise::Timeout]);
    assert_eq!(wait(9_000_000, false), []);
}

#[test]
fn a_key_that_is_forgotten_within_ten_minutes_is_caught() {
    let resend = |ages: &[(u64, u64)]| {
        broken(|store| {
            let (note, first_us) = (Change::Note { serial: 1 }, store.now_us);
            store.commit += 1;
            store.reply(note, Ok(store.commit));
            for &(age_s, commits_later) in ages {
                store.now_us = first_us + age_s * 1_000_000;
                store.commit += commits_later;
                store.reply(note, Ok(store.commit));
            }
        })
    };
    assert_eq!(resend(&[(599, 0), (600, 1)]), []);
    assert_eq!(resend(&[(599, 1)]), [Promise::AppliedOnce]);
    assert_eq!(resend(&[(300, 0)]), [Promise::Evidence]);
}

#[test]
fn a_door_that_opens_to_the_wrong_token_or_not_to_the_right_one_is_caught() {
    let (reader, writer) = (Bearer::Holder(Role::Read), Bearer::Holder(Role::Write));
    let knock = |third| {
        broken(|store| {
            for (bearer, door, opened) in
                [(writer, Door::Post, Some(true)), (reader, Door::Post, Some(false)), third]
            {
                let call = store.call();
                store.events.push(Event::Access(Access { call, bearer, door, opened }));
            }
        })
    };
    assert_eq!(knock((Bearer::Revoked, Door::Query, None)), []);
    assert_eq!(knock((Bearer::Revoked, Door::Metrics, Some(true))), [Promise::Access]);
    assert_eq!(knock((Bearer::Stranger, Door::Query, Some(true))), [Promise::Access]);
    assert_eq!(knock((Bearer::Expired, Door::Query, Some(true))), [Promise::Access]);
    assert_eq!(knock((Bearer::Limited, Door::OtherGraphs, Some(true))), [Promise::Access]);
    assert_eq!(knock((Bearer::Limited, Door::OtherUpdate, Some(true))), [Promise::Access]);
    assert_eq!(knock((reader, Door::Update, Some(true))), [Promise::Access]);
    assert_eq!(knock((writer, Door::Dump, Some(true))), [Promise::Access]);
    assert_eq!(knock((reader, Door::Fetch, Some(false))), [Promise::Access]);
}

#[test]
fn an_answer_from_another_clusters_node_is_caught() {
    let ask = |node| {
        broken(|store| {
            store.during(Due::Shunned, |store| {
                let (call, reply) = (Call { node, ..store.call() }, Ok(store.answer(Question::Tally)));
                store.events.push(Event::Read(Read {
                    call,
                    question: Question::Tally,
                    timeout_us: None,
                    reply,
                }));
            })
        })
    };
    assert_eq!(ask(1), []);
    assert_eq!(ask(2), [Promise::RefusesStrangers]);
}
