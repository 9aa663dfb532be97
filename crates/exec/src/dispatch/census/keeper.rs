//! Counts ranges on every shard, for whichever nodes ask, and counts them again before they are asked for again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, Layout, Result, Shard};
use hexad_scheduler::{Class, ClientKey, Job};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::shelf::{Age, DatedTally, Shelf};
use super::{FetchTallies, OfferTallies, Question, Tallies, Tally, stored_ids};
use crate::protocol::{AttemptId, Estimate, Target};
use crate::worker::Worker;

/// How many counts the keeper adds unasked.
const POPULAR_MAX: usize = 256;
/// A count is kept fresh for this long after it was last asked for.
const INTEREST_TIME: Duration = Duration::from_secs(3_600);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// After counting what nobody waits for, the keeper rests at least this many times as long as that took.
const REST_PER_COUNT: u32 = 10;
/// A shard answers one call without giving way.
const QUESTIONS_PER_CALL_MAX: usize = 64;
/// Then a void count is given out after all, since a slow shard must not hold up queries that do not need it.
const WAIT_FOR_BETTER_MAX: Duration = Duration::from_millis(100);
/// Another replica is asked after this, and a shard is left out after that.
const ESTIMATE_TIME: Duration = Duration::from_millis(300);
const ESTIMATE_TIME_MAX: Duration = Duration::from_secs(2);
/// What a silent shard is taken to have of a range that no other shard has.
const SILENT_SHARD_ENTRIES: u64 = 10_000_000;

pub(super) struct Keeper {
    worker: Arc<Worker>,
    state: Mutex<State>,
    /// Something has become [`State::awaited`], or is of interest after a time when nothing was.
    asked: Notify,
    counted: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    shelf: Shelf,
    interests: BTreeMap<Question, Interest>,
    /// Queries wait for these, so they are counted first.
    awaited: BTreeSet<Question>,
}

struct Interest {
    asked_at: Instant,
    /// Of its last count, if every shard answered.
    commit: Option<Commit>,
}

impl State {
    fn age(&self, question: &Question, layout_version: Commit) -> Age {
        self.shelf.get(question).map_or(Age::Void, |dated| dated.age(layout_version, Instant::now()))
    }

    /// The counts that are not fresh. Those that no commit can have changed are made so at once.
    fn due(&mut self, layout_version: Commit, commit: Commit) -> Vec<Question> {
        let Self { shelf, interests, .. } = self;
        let (now, mut due) = (Instant::now(), Vec::new());
        interests.retain(|question, it| now < it.asked_at + INTEREST_TIME && shelf.get(question).is_some());
        for (&question, interest) in interests.iter() {
            match shelf.get(&question).filter(|dated| dated.age(layout_version, now) != Age::Fresh) {
                Some(dated) if interest.commit == Some(commit) => {
                    shelf.add(&vec![(question, DatedTally::new(dated.tally, layout_version, true))]);
                }
                Some(_) => due.push(question),
                None => {}
            }
        }
        due
    }
}

impl Keeper {
    pub fn start(worker: &Arc<Worker>) -> Arc<Self> {
        let (state, asked, counted) = Default::default();
        let keeper = Arc::new(Self { worker: worker.clone(), state, asked, counted });
        let (net, asked, offered) = (&worker.env.net, keeper.clone(), keeper.clone());
        net.handle(move |_, request: FetchTallies| asked.clone().answer(request));
        net.handle(move |_, OfferTallies(tallies)| {
            offered.state.lock().shelf.add(&tallies);
            std::future::ready(Ok(()))
        });
        worker.env.tasks.spawn_essential(keeper.clone().keep_counting()).detach();
        keeper
    }

    pub async fn answer(self: Arc<Self>, request: FetchTallies) -> Result<Tallies> {
        let FetchTallies { wanted, layout_version, takes_popular } = request;
        let mut counted = self.counted.subscribe();
        let void = || {
            let state = self.state.lock();
            Vec::from_iter(wanted.iter().filter(|it| state.age(it, layout_version) == Age::Void).copied())
        };
        let count = async {
            while let void @ [_, ..] = &void()[..] {
                if self.worker.host.layout(layout_version).await.is_err() {
                    return;
                }
                self.state.lock().awaited.extend(void);
                self.asked.notify_one();
                let _ = counted.changed().await;
            }
        };
        let has_all = wanted.iter().all(|question| self.state.lock().shelf.get(question).is_some());
        let _ = timeout(if has_all { WAIT_FOR_BETTER_MAX } else { 2 * ESTIMATE_TIME_MAX }, count).await;

        let (state, now) = (&mut *self.state.lock(), Instant::now());
        if state.interests.is_empty() {
            self.asked.notify_one();
        }
        let mut found = if takes_popular { state.shelf.by_popularity() } else { Vec::new() };
        found.retain(|(_, dated)| dated.age(layout_version, now) == Age::Fresh);
        found.truncate(POPULAR_MAX);
        for question in wanted {
            let Some(dated) = state.shelf.consult(&question) else { continue };
            state.interests.entry(question).or_insert(Interest { asked_at: now, commit: None }).asked_at =
                now;
            found.push((question, dated));
        }
        Ok(found.into_iter().map(|(question, dated)| (question, dated.sent(now))).collect())
    }

    /// One count runs at a time, so all who lack the same one share it.
    async fn keep_counting(self: Arc<Self>) {
        let (mut due, mut review_at) = (Vec::new(), Instant::now());
        loop {
            let Ok(layout) = self.worker.host.layout(0).await else {
                sleep(REVIEW_INTERVAL).await;
                continue;
            };
            let (commit, began) = (self.worker.host.known_commit().max(layout.version), Instant::now());
            let (mut questions, is_idle) = {
                let state = &mut *self.state.lock();
                if due.is_empty() && began >= review_at {
                    review_at = began + REVIEW_INTERVAL;
                    // Counts would not outlast the loads that are open, and replicas that are read take those more slowly.
                    due =
                        if layout.loads.is_empty() { state.due(layout.version, commit) } else { Vec::new() };
                }
                let mut questions = Vec::from_iter(
                    std::iter::from_fn(|| state.awaited.pop_first()).take(QUESTIONS_PER_CALL_MAX),
                );
                if questions.is_empty() {
                    questions = due.split_off(due.len().saturating_sub(QUESTIONS_PER_CALL_MAX));
                }
                (questions, state.interests.is_empty())
            };
            if questions.is_empty() {
                let rest = if is_idle { INTEREST_TIME } else { review_at - began };
                let _ = timeout(rest, self.asked.notified()).await;
                continue;
            }
            questions.retain(|question| self.state.lock().age(question, layout.version) != Age::Fresh);
            questions.sort_by_key(|question| question.is_for_stored);
            let alike = questions.chunk_by(|a, b| a.is_for_stored == b.is_for_stored);
            futures::future::join_all(alike.map(|questions| self.count(&layout, commit, questions))).await;
            self.counted.send_replace(());
            review_at =
                review_at.max(Instant::now() + (began.elapsed() * REST_PER_COUNT).min(ESTIMATE_TIME_MAX));
        }
    }

    /// The `questions` agree in [`Question::is_for_stored`]. A shard that does not answer is [made up for](completed).
    async fn count(&self, layout: &Layout, commit: Commit, questions: &[Question]) {
        let (Worker { env, peers, .. }, placement, now) = (&*self.worker, &layout.placement, Instant::now());
        let class = Class::of(ClientKey::of("census"), Duration::ZERO);
        let priority = Job::for_query(class, now, now + ESTIMATE_TIME_MAX, 1).priority();
        let attempt = AttemptId { entry: env.node, nonce: env.random.u64(), overlay: None };
        let zone = placement.zone_of(env.node).unwrap_or_default();
        let prefix = |it: &Question| (it.order, it.prefix.into_iter().filter(|id| id.is_bound()).collect());
        let ask = |shard: &Shard| {
            let request = Estimate {
                target: Target { attempt, shard: shard.id, commit, priority },
                prefixes: questions.iter().map(prefix).collect(),
                within: questions[0].is_for_stored.then(|| vec![stored_ids()]),
            };
            let (replicas, bucket) = (peers.preferred_replicas(placement, shard, zone), shard.id.start);
            async move {
                let answer = peers.first_answer(&replicas, request, ESTIMATE_TIME);
                Some((bucket, timeout(ESTIMATE_TIME_MAX, answer).await.ok()?.ok()?))
            }
        };
        let mut answers = FuturesUnordered::from_iter(placement.shards().iter().map(ask));
        let (mut tallies, mut silent_shards) = (vec![Tally::default(); questions.len()], 0);
        while let Some(answer) = answers.next().await {
            silent_shards += u64::from(answer.is_none());
            let Some((bucket, estimates)) = answer else { continue };
            for (tally, (entries, distinct)) in tallies.iter_mut().zip(estimates) {
                tally.entries += entries;
                tally.distinct += distinct;
                tally.densest =
                    std::cmp::max_by_key(tally.densest, (bucket, entries), |&(at, count)| (count, at));
            }
        }
        let state = &mut *self.state.lock();
        let is_whole = silent_shards == 0;
        for (tally, question) in tallies.iter_mut().zip(questions).filter(|_| !is_whole) {
            *tally = completed(*tally, silent_shards, state.shelf.get(question).map(|dated| dated.tally));
        }
        let dated = tallies.into_iter().map(|tally| DatedTally::new(tally, layout.version, is_whole));
        state.shelf.add(&questions.iter().copied().zip(dated).collect());
        for &question in questions {
            let interest =
                state.interests.entry(question).or_insert(Interest { asked_at: now, commit: None });
            interest.commit = is_whole.then_some(commit);
        }
    }
}

/// With bands, the silent shards may have all of a range. A count that is too high costs a plan one place to start, whereas one
/// that is too low has it scan the whole range.
fn completed(counted: Tally, silent_shards: u64, earlier: Option<Tally>) -> Tally {
    if let Some(earlier) = earlier {
        return std::cmp::max_by_key(earlier, counted, |tally| tally.entries);
    }
    let (entries, distinct) = match counted.densest.1 {
        0 => (SILENT_SHARD_ENTRIES, SILENT_SHARD_ENTRIES),
        entries => (entries, counted.distinct / (counted.entries / entries)),
    };
    Tally {
        entries: counted.entries + silent_shards * entries,
        distinct: counted.distinct + silent_shards * distinct,
        ..counted
    }
}

#[test]
fn silent_shards_never_make_a_range_look_short() {
    let tally = |entries, distinct, densest| Tally { entries, distinct, densest: (0, densest) };
    let sizes = |tally: Tally| (tally.entries, tally.distinct);
    assert_eq!(sizes(completed(tally(200, 20, 100), 3, None)), (500, 50));
    assert_eq!(sizes(completed(tally(0, 0, 0), 3, Some(tally(900, 90, 300)))), (900, 90));
    assert_eq!(completed(tally(0, 0, 0), 3, None).entries, 3 * SILENT_SHARD_ENTRIES);
}
