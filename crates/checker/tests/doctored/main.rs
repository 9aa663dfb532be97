//! The checker can fail: an honest history passes, and each way of doctoring it is caught, under the promise
//! that it breaks.

mod extras;
mod releases;
mod rivals;

use std::collections::{BTreeMap, BTreeSet};

use hexad_checker::check::check;
use hexad_checker::check::model::Model;
use hexad_checker::history::{Answer, Call, Change, Due, Event, Failure, Promise, Read, Window, Write};
use hexad_checker::lane::Lane;
use hexad_checker::main_job::triples;
use hexad_checker::question::{Question, Scope};
use hexad_checker::shelf::Shelf;

const LANE: Lane = Lane(1);
const OTHER: Lane = Lane(4);
const STEP_US: u64 = 100_000;

/// An honest store that serves one request at a time. Tests tamper with its state, or with its record.
#[derive(Default)]
struct Store {
    events: Vec<Event>,
    now_us: u64,
    commit: u64,
    versions: BTreeMap<Lane, u64>,
    tickets: Vec<(u64, u64)>,
    /// Each one's version and N-Triples.
    shelves: BTreeMap<Shelf, (u64, BTreeSet<String>)>,
}

impl Store {
    fn new() -> Self {
        let mut store = Self::default();
        store.events.push(Event::Memory { node: 1, bytes: 100, budget_bytes: 100 });
        for ticket in 1..=4 {
            store.step(LANE);
            store.step(OTHER);
            store.draw(ticket);
            store.read(Question::Chains(LANE));
            store.read(Question::Tally);
        }
        store
    }

    fn call(&mut self) -> Call {
        self.now_us += STEP_US;
        Call { node: 1, start_us: self.now_us - STEP_US + 1, end_us: self.now_us }
    }

    fn reply(&mut self, change: Change, reply: Result<u64, Failure>) {
        let call = self.call();
        self.events.push(Event::Write(Write { call, change, reply }));
    }

    fn apply(&mut self, lane: Lane) -> Change {
        self.commit += 1;
        let version = self.versions.entry(lane).or_default();
        *version += 1;
        Change::Step { lane, version: *version }
    }

    fn step(&mut self, lane: Lane) {
        let change = self.apply(lane);
        self.reply(change, Ok(self.commit));
    }

    fn draw(&mut self, ticket: u64) {
        self.commit += 1;
        self.tickets.push((ticket, self.tickets.len() as u64 + 1));
        self.reply(Change::Draw { ticket }, Ok(self.commit));
    }

    fn answer(&self, question: Question) -> Answer {
        let count = self.tickets.len() as u64;
        let versions = self.versions.iter().map(|(lane, &version)| (lane.0, version));
        let numbers = match question.scope() {
            Scope::One(lane) => versions.filter(|&(key, _)| key == lane.0).collect(),
            Scope::All => versions.collect(),
            Scope::Base | Scope::MainJob | Scope::Shelf(_) => Vec::new(),
            Scope::Draws if question == Question::Tally => vec![(0, count), (1, count)],
            Scope::Draws => self.tickets.clone(),
        };
        Answer { commit: self.commit, numbers, rows: Model::default().rows(question, &self.versions) }
    }

    fn tell(&mut self, question: Question, reply: Result<Answer, Failure>) {
        let call = self.call();
        self.events.push(Event::Read(Read { call, question, timeout_us: None, reply }));
    }

    fn read(&mut self, question: Question) {
        self.read_doctored(question, |_| {});
    }

    fn read_doctored(&mut self, question: Question, doctor: impl FnOnce(&mut Answer)) {
        let mut answer = self.answer(question);
        doctor(&mut answer);
        self.tell(question, Ok(answer));
    }

    fn during(&mut self, due: Due, act: impl FnOnce(&mut Self)) {
        let start_us = self.now_us;
        act(self);
        let window = Window {
            fault: "test".into(),
            struck: vec![2],
            serving: vec![1],
            start_us,
            end_us: self.now_us,
            due,
        };
        self.events.push(Event::Window(window));
    }
}

/// The promises that are broken, if the run ends with its usual audit.
fn broken(act: impl FnOnce(&mut Store)) -> Vec<Promise> {
    let mut store = Store::new();
    act(&mut store);
    store.read(Question::Everything);
    store.read(Question::Tickets);
    check(&store.events, true).violations.into_keys().collect()
}

fn status(code: u16, body: &str) -> Failure {
    Failure::Status { code, body: body.into() }
}

#[test]
fn an_honest_history_passes() {
    assert_eq!(broken(|_| {}), []);
}

#[test]
fn a_write_that_timed_out_may_happen_late_or_never() {
    let late = |store: &mut Store| {
        store.reply(Change::Step { lane: LANE, version: 5 }, Err(status(504, "")));
        store.reply(Change::Step { lane: OTHER, version: 5 }, Err(Failure::Lost(String::new())));
        store.read(Question::Receipts);
        store.apply(LANE);
    };
    assert_eq!(broken(late), []);
}

#[test]
fn a_lost_step_is_caught() {
    assert_eq!(broken(|store| *store.versions.get_mut(&LANE).unwrap() -= 1), [Promise::Durable]);
}

#[test]
fn a_lost_lane_is_caught() {
    assert_eq!(broken(|store| store.versions.retain(|&lane, _| lane != LANE)), [Promise::Durable]);
}

#[test]
fn a_lost_draw_is_caught() {
    assert!(broken(|store| store.tickets.truncate(3)).contains(&Promise::Durable));
}

#[test]
fn a_stale_snapshot_is_caught() {
    let stale = |store: &mut Store| {
        let old = store.answer(Question::Chains(LANE));
        store.step(LANE);
        store.tell(Question::Chains(LANE), Ok(old));
    };
    assert_eq!(broken(stale), [Promise::Snapshot]);
}

#[test]
fn a_snapshot_older_than_one_that_was_read_is_caught() {
    let backwards = |store: &mut Store| {
        store.read_doctored(Question::Tally, |answer| answer.commit += 1);
        store.read(Question::Tally);
        store.commit += 1;
    };
    assert_eq!(broken(backwards), [Promise::Snapshot]);
}

#[test]
fn a_read_of_a_later_commit_is_caught() {
    let early = |store: &mut Store| {
        let change = store.apply(LANE);
        store.read_doctored(Question::Reach(LANE), |answer| answer.commit -= 1);
        store.reply(change, Ok(store.commit));
    };
    assert_eq!(broken(early), [Promise::Snapshot]);
}

#[test]
fn a_write_that_comes_and_goes_is_caught() {
    let flicker = |store: &mut Store| {
        let change = store.apply(LANE);
        store.reply(change, Err(status(504, "")));
        store.read(Question::Chains(LANE));
        store.versions.insert(LANE, 4);
        store.commit += 1;
    };
    assert_eq!(broken(flicker), [Promise::Snapshot]);
}

#[test]
fn rows_of_another_version_are_caught() {
    let shapes =
        [Question::Chains, Question::Arrivals, Question::Triangles, Question::Fan].map(|of| of(LANE));
    for question in shapes.into_iter().chain([Question::Kind(0), Question::Receipts, Question::Everything]) {
        let torn = |store: &mut Store| {
            let old = store.answer(question);
            store.step(LANE);
            store.read_doctored(question, |answer| answer.rows = old.rows);
        };
        assert_eq!(broken(torn), [Promise::Exact], "{question:?}");
    }
}

#[test]
fn a_missing_row_and_a_duplicate_are_caught_even_together() {
    let rows: Vec<String> = LANE.step(4).inserts.iter().map(|triple| triple.join(",")).collect();
    for (missing, doubled) in [(&rows[..1], &rows[..0]), (&rows[..0], &rows[..1]), (&rows[..1], &rows[1..2])]
    {
        let doctor = |answer: &mut Answer| {
            missing.iter().for_each(|row| answer.rows.remove(row));
            doubled.iter().for_each(|row| answer.rows.add(row));
        };
        assert_eq!(broken(|store| store.read_doctored(Question::Everything, doctor)), [Promise::Exact]);
    }
}

#[test]
fn a_delete_that_did_not_happen_is_caught() {
    let doctor = |answer: &mut Answer| answer.numbers.insert(0, (LANE.0, 3));
    assert_eq!(broken(|store| store.read_doctored(Question::Chains(LANE), doctor)), [Promise::Exact]);
}

#[test]
fn half_a_draw_is_caught() {
    let doctor = |answer: &mut Answer| answer.numbers[1].1 -= 1;
    assert_eq!(broken(|store| store.read_doctored(Question::Tally, doctor)), [Promise::Exact]);
}

#[test]
fn a_count_from_another_commit_is_caught() {
    let doctor = |answer: &mut Answer| answer.numbers = vec![(0, 3), (1, 3)];
    assert_eq!(broken(|store| store.read_doctored(Question::Tally, doctor)), [Promise::Snapshot]);
}

#[test]
fn write_skew_is_caught() {
    let skew = |store: &mut Store| {
        store.draw(5);
        store.tickets[4].1 = 4;
    };
    assert!(broken(skew).contains(&Promise::Serializable));
}

#[test]
fn a_commit_in_the_past_is_caught() {
    let past = |store: &mut Store| {
        let change = store.apply(LANE);
        store.reply(change, Ok(store.commit - 1));
        store.commit += 1;
    };
    assert!(broken(past).contains(&Promise::Serializable));
}

#[test]
fn a_key_with_two_commits_is_caught() {
    let again = |store: &mut Store| store.reply(Change::Draw { ticket: 1 }, Ok(store.commit));
    assert_eq!(broken(again), [Promise::AppliedOnce]);
}

#[test]
fn a_draw_applied_twice_is_caught() {
    let twice = |store: &mut Store| {
        store.commit += 1;
        store.tickets.push((4, 5));
    };
    assert!(broken(twice).contains(&Promise::AppliedOnce));
}

#[test]
fn a_refused_write_that_happened_is_caught() {
    for refusal in [status(503, ""), status(409, ""), Failure::LoadRefused(String::new())] {
        let step = |store: &mut Store| {
            let change = store.apply(LANE);
            store.reply(change, Err(refusal.clone()));
        };
        assert_eq!(broken(step), [Promise::RefusedChangesNothing]);
        let draw = |store: &mut Store| {
            store.commit += 1;
            store.tickets.push((5, 5));
            store.reply(Change::Draw { ticket: 5 }, Err(refusal.clone()));
        };
        assert_eq!(broken(draw), [Promise::RefusedChangesNothing]);
    }
}

#[test]
fn a_500_and_a_malformed_answer_are_caught() {
    for failure in [status(500, ""), status(400, ""), Failure::Malformed(String::new())] {
        assert_eq!(broken(|store| store.tell(Question::Tally, Err(failure))), [Promise::ExplicitFailure]);
    }
}

#[test]
fn only_a_large_update_may_be_too_large() {
    let refuse =
        |lane, version| broken(|store| store.reply(Change::Step { lane, version }, Err(status(413, ""))));
    assert_eq!(refuse(Lane(3), 1), []);
    assert_eq!(refuse(LANE, 5), [Promise::ExplicitFailure]);
}

#[test]
fn any_success_in_the_hard_case_is_caught() {
    let read = |store: &mut Store| store.during(Due::OnlyErrors, |store| store.read(Question::Tally));
    assert_eq!(broken(read), [Promise::CatchesUpFirst]);
    let write = |store: &mut Store| store.during(Due::OnlyErrors, |store| store.step(LANE));
    assert_eq!(broken(write), [Promise::CatchesUpFirst]);
}

#[test]
fn a_zone_that_is_alone_may_answer_but_acknowledge_nothing_new() {
    let read = |store: &mut Store| store.during(Due::OnlyReads, |store| store.read(Question::Tally));
    assert_eq!(broken(read), []);
    let write = |store: &mut Store| store.during(Due::OnlyReads, |store| store.step(LANE));
    assert_eq!(broken(write), [Promise::Durable]);
}

#[test]
fn a_write_that_only_one_zone_could_recover_is_caught() {
    let with_lags = |lags: [u64; 3]| {
        broken(|store| {
            store.step(LANE);
            let reached =
                ["a", "b", "c"].map(String::from).into_iter().zip(lags.map(|lag| store.commit - lag));
            let event = Event::Recoverable { reached: reached.collect(), at_us: u64::MAX };
            store.events.push(event);
        })
    };
    assert_eq!(with_lags([0, 1, 0]), []);
    assert_eq!(with_lags([0, 1, 1]), [Promise::Durable]);
}

#[test]
fn a_lost_shard_must_be_named_and_the_others_served() {
    let without = |body: &str, is_served: bool| {
        broken(|store| {
            store.during(Due::Without(vec!["0000-2048".into()]), |store| {
                store.tell(Question::Everything, Err(status(503, body)));
                let point = is_served.then(|| store.answer(Question::Point(0)));
                store.tell(Question::Point(0), point.ok_or(status(503, body)));
            })
        })
    };
    assert_eq!(without("shard 0000-2048", true), []);
    assert_eq!(without("sorry", true), [Promise::ExplicitFailure]);
    assert_eq!(without("shard 0000-2048", false), [Promise::Available]);
}

#[test]
fn a_lost_shard_excuses_a_504_only_once_a_short_timeout_has_run_out() {
    let without = |code, timeout_us, took_us: u64, is_named: bool| {
        broken(|store| {
            store.during(Due::WithoutQuorum(vec!["0000-2048".into()]), |store| {
                let call = store.call();
                let call = Call { end_us: call.start_us + took_us, ..call };
                let (question, reply) = (Question::Everything, Err(status(code, "timed out")));
                store.events.push(Event::Read(Read { call, question, timeout_us, reply }));
                while store.call().end_us < call.end_us {}
                if is_named {
                    store.tell(question, Err(status(503, "shard 0000-2048")));
                }
            })
        })
    };
    assert_eq!(without(504, Some(5_000), 6_000, true), []);
    assert_eq!(without(504, Some(5_000), 6_000, false), [Promise::ExplicitFailure]);
    assert_eq!(without(504, Some(7_000), 6_000, true), [Promise::ExplicitFailure]);
    assert_eq!(without(504, None, 6_000, true), [Promise::ExplicitFailure]);
    assert_eq!(without(504, Some(5_000_000), 5_001_000, true), [Promise::ExplicitFailure]);
    assert_eq!(without(503, Some(5_000), 6_000, true), [Promise::ExplicitFailure]);
}

#[test]
fn a_lost_shard_must_be_named_even_if_the_log_went_with_it() {
    let without = |body: &str| {
        let due = Due::WithoutQuorum(vec!["0000-2048".into()]);
        broken(|store| store.during(due, |store| store.tell(Question::Everything, Err(status(503, body)))))
    };
    assert_eq!(without("the log, and shard 0000-2048"), []);
    assert_eq!(without("the log"), [Promise::ExplicitFailure]);
}

#[test]
fn an_outage_over_two_seconds_is_caught() {
    let outage = |steps: u64| {
        broken(|store| {
            store.during(Due::Service, |store| {
                (0..steps).for_each(|_| store.read(Question::Tally));
                store.step(LANE);
            })
        })
    };
    assert_eq!(outage(19), []);
    assert_eq!(outage(20), [Promise::Available]);
}

#[test]
fn reads_that_stop_for_a_full_disk_are_caught() {
    let refuse = |store: &mut Store| store.tell(Question::Tally, Err(status(503, "")));
    assert_eq!(broken(|store| store.during(Due::Reads, refuse)), [Promise::Available]);
}

#[test]
fn one_byte_over_the_budget_and_a_crash_are_caught() {
    let over = Event::Memory { node: 2, bytes: 101, budget_bytes: 100 };
    let crash = Event::Observed { promise: Promise::Memory, what: "node 2 runs".into(), held: false };
    for event in [over, crash] {
        assert_eq!(broken(|store| store.events.push(event)), [Promise::Memory]);
    }
}

#[test]
fn a_run_that_proves_nothing_fails() {
    for events in [Vec::new(), Store::new().events] {
        assert_eq!(check(&events, false).violations.into_keys().collect::<Vec<_>>(), [Promise::Evidence]);
    }
}

/// The main job inserts two triples, and then deletes one of them.
fn run_main_job(store: &mut Store) {
    let updates = ["INSERT DATA {\n<a> <p> <b> .\n<a> <p> <c> .\n}\n", "DELETE DATA {\n<a> <p> <b> .\n};\n"];
    for (key, update) in (1..).zip(updates) {
        let [deleted, inserted] = triples::deleted_and_inserted(update);
        store.events.push(Event::Effect { key, deleted, inserted });
        store.commit += 1;
        store.reply(Change::Job { key }, Ok(store.commit));
    }
}

#[test]
fn an_export_must_be_exactly_what_the_main_job_wrote() {
    let export = |text: &str| {
        broken(|store| {
            run_main_job(store);
            let rows = triples::digest(text.as_bytes()).unwrap();
            store.read_doctored(Question::Export, |answer| answer.rows = rows);
        })
    };
    assert_eq!(export("<a> <p> <c> .\n<urn:check:x> <urn:check:link> <y> .\n"), []);
    assert_eq!(export(""), [Promise::Durable]);
    assert_eq!(export("<a> <p> <b> .\n"), [Promise::Exact]);
    assert_eq!(export("<a> <p> <c> .\n<a> <p> <c> .\n"), [Promise::Exact]);
    assert_eq!(broken(run_main_job), [Promise::Evidence]);
}

#[test]
fn the_main_job_is_held_to_what_the_lanes_were_told() {
    let stale = |store: &mut Store| store.read_doctored(Question::Job, |answer| answer.commit -= 1);
    assert_eq!(broken(stale), [Promise::Snapshot]);
}

#[test]
fn a_request_of_the_main_job_that_fails_for_one_lost_zone_is_caught() {
    let fail = |due| {
        broken(|store| store.during(due, |store| store.tell(Question::Job, Err(status(503, "the log")))))
    };
    assert_eq!(fail(Due::Service), [Promise::Available]);
    assert_eq!(fail(Due::Nothing), []);
}

#[test]
fn a_slow_status_is_caught() {
    let status = |took_us| broken(|store| store.events.push(Event::Status { took_us }));
    assert_eq!(status(2_000_000), []);
    assert_eq!(status(2_000_001), [Promise::Available]);
}

#[test]
fn a_503_that_names_no_shard_and_not_the_log_is_caught() {
    let refuse = |body| broken(|store| store.tell(Question::Job, Err(status(503, body))));
    assert_eq!(refuse("shard 0000-2048"), []);
    assert_eq!(refuse("node 4 is silent"), [Promise::ExplicitFailure]);
}

#[test]
fn a_node_that_finds_no_way_round_a_cut_link_is_caught() {
    let detour = |writes: usize| {
        broken(|store| {
            store.during(Due::Detour, |store| {
                (0..writes).for_each(|_| store.step(LANE));
                (0..2).for_each(|_| store.read(Question::Tally));
            })
        })
    };
    assert_eq!(detour(1), []);
    assert_eq!(detour(0), [Promise::Available]);
}

#[test]
fn an_answer_that_needs_a_replaced_process_is_caught() {
    let ask = |node, is_write: bool| {
        broken(|store| {
            store.during(Due::Replaced, |store| {
                let call = Call { node, ..store.call() };
                let event = if is_write {
                    Event::Write(Write { call, change: store.apply(LANE), reply: Ok(store.commit) })
                } else {
                    Event::Read(Read {
                        call,
                        question: Question::Tally,
                        timeout_us: None,
                        reply: Ok(store.answer(Question::Tally)),
                    })
                };
                store.events.push(event);
            })
        })
    };
    for is_write in [false, true] {
        assert_eq!(ask(1, is_write), []);
        assert_eq!(ask(2, is_write), [Promise::ReplacedCountsForNothing]);
    }
}

#[test]
fn the_side_of_a_replaced_process_may_repeat_only_what_was_acknowledged_before_the_cut() {
    let resend = |before: Option<Result<(), Failure>>, meanwhile: bool, commits_later: u64| {
        broken(|store| {
            let change = store.apply(LANE);
            if let Some(reply) = before {
                store.reply(change, reply.map(|()| store.commit));
            }
            store.during(Due::Replaced, |store| {
                if meanwhile {
                    store.reply(change, Ok(store.commit));
                }
                store.commit += commits_later;
                let call = Call { node: 2, ..store.call() };
                store.events.push(Event::Write(Write { call, change, reply: Ok(store.commit) }));
            })
        })
    };
    let caught = Promise::ReplacedCountsForNothing;
    assert_eq!(resend(Some(Ok(())), false, 0), []);
    assert!(resend(Some(Ok(())), false, 1).contains(&caught), "it was committed again");
    assert_eq!(resend(Some(Err(status(504, ""))), false, 0), [caught], "it was only sent before");
    assert_eq!(resend(None, true, 0), [caught], "the other side acknowledged it after the cut");
}

#[test]
fn two_sides_of_a_partition_that_both_commit_are_caught() {
    let fork = |store: &mut Store| {
        store.step(LANE);
        store.reply(Change::Step { lane: OTHER, version: 5 }, Ok(store.commit));
    };
    assert_eq!(broken(fork), [Promise::Durable, Promise::Serializable]);
}

#[test]
fn a_cyclic_join_or_a_closure_of_another_snapshot_is_caught() {
    let shapes = [Question::Squares, Question::Closure, Question::Ancestors].map(|of| of(LANE));
    for question in shapes.into_iter().chain([Question::AllTriangles, Question::AllReach]) {
        let torn = |store: &mut Store| {
            let old = store.answer(question).rows;
            let has_changed = (0..100).any(|_| {
                store.step(LANE);
                store.answer(question).rows != old
            });
            assert!(has_changed, "{question:?}");
            store.read_doctored(question, |answer| answer.rows = old);
        };
        assert_eq!(broken(|store| store.read(question)), [], "{question:?}");
        assert_eq!(broken(torn), [Promise::Exact], "{question:?}");
        assert_eq!(broken(|store| store.tell(question, Err(status(422, "")))), [Promise::Evidence]);
    }
}
