//! A shard's dictionary, as queries see it: the stored terms, and the attempt's temporary ones.
//!
//! A term that a query computes gets its id from the shard that would own it. So two equal terms have one
//! id wherever they were computed, and joins, `DISTINCT` and grouping never need to look at text.

use std::sync::Arc;

use hexad_model::{Error, Id, Order, Result, TermList};
use hexad_runtime::Message;
use hexad_scheduler::Job;
use hexad_store::Snapshot;

use super::{Tidy, Worker};
use crate::operator;
use crate::protocol::{FindAndCount, Intern, Interned, Target, TermsOf, WithEpoch};

/// Computed terms stay in memory up to this size, however short it is.
const SPILL_BYTES_MIN: f64 = 262_144.0;
const TERMS_PER_CHECKPOINT: usize = 128;

pub(super) async fn intern(worker: Arc<Worker>, request: Intern) -> Result<WithEpoch<Interned>> {
    let read = |snapshot: &Snapshot| {
        if snapshot.erased_at() > request.target.commit {
            return Err(worker.cannot("a purge has erased terms since the query began"));
        }
        let bands = worker.host.bands().at(request.target.commit);
        let stored = snapshot.ids_of(&request.terms, &bands)?;
        let were_stored = !stored.contains(&None)
            && snapshot.known_by(stored.iter().flatten().copied()) <= request.target.commit;
        Ok((stored, were_stored, snapshot.applied(), bands))
    };
    let _tidy = Tidy { worker: worker.clone(), attempt: request.target.attempt };
    let state = worker.state(request.target.attempt)?;
    let _alone = state.interning.lock().await;
    let Target { attempt, shard, commit, .. } = request.target;
    let snapshot = worker.catch_up(attempt, worker.host.dictionary(shard, commit)).await?;
    let (stored, were_stored, known_by, bands) =
        read(&snapshot).map_err(|error| worker.blame_disk(shard, error))?;
    drop(snapshot);
    // Terms that the snapshot has leave nothing behind, so this node needs no word of the end. A newer one may have had a
    // temporary id in a state that has since been dropped, which only the epoch of this state can show.
    if !were_stored {
        state.make_lasting();
    }
    let (spill_bytes_min, mut ids) =
        (worker.tuned(SPILL_BYTES_MIN) as usize, Vec::with_capacity(stored.len()));
    for (term, stored) in request.terms.iter().zip(stored) {
        ids.push(state.temporary_terms.lock().id(term, &bands, stored, spill_bytes_min)?);
        // Once the terms have spilled, each takes a read of the disk.
        if ids.len() % TERMS_PER_CHECKPOINT == 0 {
            worker.scheduler.checkpoint(&Job::for_call(request.target.priority), 0).await?;
        }
    }
    // After a restart the dictionary may lack a term that is newer than the snapshot, which would then get a second id.
    let epoch = if state.is_lasting() { state.epoch } else { worker.process_epoch };
    Ok((Interned { ids, known_by }, Some(epoch)))
}

pub(super) async fn find_and_count(
    worker: Arc<Worker>,
    FindAndCount { find, prefixes }: FindAndCount,
) -> Result<<FindAndCount as Message>::Reply> {
    let snapshot = worker.host.snapshot(find.shard, find.commit).await?;
    let read = || {
        let ids = snapshot.ids_of(&find.terms, &worker.host.bands())?;
        let count = |&(order, prefix): &(Order, [Id; 3])| {
            let prefix = Vec::from_iter(with_found(prefix, &ids).into_iter().filter(|id| id.is_bound()));
            operator::estimate(&snapshot, order, &prefix, None).map(|it| (it.entries, it.distinct_next))
        };
        let counts = prefixes.iter().map(count).collect::<Result<_>>()?;
        // With a later commit than it has to, the query that asks could not use the ids.
        let known_by = snapshot.known_by(ids.iter().flatten().copied());
        Ok(((ids, known_by), counts))
    };
    read().map_err(|error| worker.blame_disk(find.shard, error))
}

/// A prefix of a [`FindAndCount`], with the `ids` that were found.
pub(crate) fn with_found(prefix: [Id; 3], ids: &[Option<Id>]) -> [Id; 3] {
    prefix.map(|id| {
        ids.get(id.counter() as usize).filter(|_| id.is_temporary()).and_then(|it| *it).unwrap_or(id)
    })
}

pub(super) async fn terms_of(worker: Arc<Worker>, request: TermsOf) -> Result<WithEpoch<Option<TermList>>> {
    let ids = request.ids.column(0);
    let state =
        ids.iter().any(|id| id.is_temporary()).then(|| worker.state(request.target.attempt)).transpose()?;
    let read = |snapshot: &Snapshot| {
        let (mut terms, mut rest) = (TermList::default(), &ids[..]);
        while let Some(first) = rest.first() {
            let stored = rest.iter().take_while(|id| !id.is_temporary()).count();
            match &state {
                Some(state) if stored == 0 => {
                    let mut temporary = state.temporary_terms.lock();
                    terms.push(temporary.term(first.counter())?.ok_or_else(|| lost(&worker))?);
                }
                _ if worker.texts.read_through(
                    snapshot,
                    &rest[..stored],
                    request.max_bytes - terms.size_bytes(),
                    &mut terms,
                )? => {}
                _ => return Ok(None),
            }
            if terms.size_bytes() > request.max_bytes {
                return Ok(None);
            }
            rest = &rest[stored.max(1)..];
        }
        Ok(Some(terms))
    };
    let terms = worker.read(request.target, read).await.map_err(|error| match error {
        // Before a restart, this replica may have given out the id of a term that is newer than the snapshot.
        Error::Internal(missing) | Error::Unavailable(missing) => worker.cannot(missing),
        error => error,
    })?;
    Ok((terms, state.as_ref().map(|state| state.epoch)))
}

fn lost(worker: &Worker) -> Error {
    worker.cannot("the terms that the query computed were lost")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use futures::future::BoxFuture;
    use hexad_model::{BUCKETS, Bands, Bucket, Commit, Layout, ShardChanges, ShardId, Term};
    use hexad_runtime::sim;
    use hexad_scheduler::{Class, Job, Peers, Scheduler};
    use hexad_store::{Cache, ShardStore};
    use tokio::time::Instant;

    use super::*;
    use crate::{Host, Limits};

    const SHARD: ShardId = ShardId { start: 0, end: BUCKETS as Bucket };

    /// Its first reader loses its thread for a while, just after taking a snapshot.
    struct SlowOnce {
        store: Arc<ShardStore>,
        was_read: AtomicBool,
    }

    impl Host for SlowOnce {
        fn snapshot(&self, _: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>> {
            Box::pin(async move {
                let snapshot = self.store.snapshot(at);
                if !self.was_read.swap(true, Relaxed) {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                snapshot
            })
        }

        fn layout(&self, _: Commit) -> BoxFuture<'_, Result<Arc<Layout>>> {
            unreachable!("no task runs")
        }

        fn bands(&self) -> Bands {
            Bands::NONE
        }

        fn unchanged(&self, _: Id) -> BoxFuture<'_, Option<std::ops::RangeInclusive<Commit>>> {
            Box::pin(async { None })
        }

        fn report_corrupt(&self, _: ShardId, error: &Error) {
            panic!("{error}");
        }
    }

    /// An attempt at commit 0, on an empty store.
    struct Case {
        worker: Arc<Worker>,
        store: Arc<ShardStore>,
        target: Target,
        terms: TermList,
    }

    impl Case {
        fn new(env: &hexad_runtime::Env) -> Self {
            let store = Arc::new(ShardStore::open(env, "shard", SHARD, &Cache::new(&env.memory)).unwrap());
            let limits = Limits {
                operator_bytes: 0,
                batch_rows: 1,
                scramble_plans: false,
                spill_bytes: 0,
                long_tasks: 1,
            };
            let host = SlowOnce { store: store.clone(), was_read: false.into() };
            let scheduler = Scheduler::new(env);
            let worker =
                Worker::start(env, &scheduler, &Peers::start(env, &scheduler), host, limits).unwrap();
            let priority = Job::for_query(Class::default(), Instant::now(), Instant::now(), 1).priority();
            let target =
                Target { attempt: worker.begin(None, Box::new(drop)), shard: SHARD, commit: 0, priority };
            Self { worker, store, target, terms: [Term::iri("urn:new").as_ref()].into_iter().collect() }
        }

        /// The term's id, and the reply's epoch.
        async fn compute(&self) -> (Id, u64) {
            let request = Intern { target: self.target, terms: self.terms.clone() };
            let (interned, epoch) = intern(self.worker.clone(), request).await.unwrap();
            (interned.ids[0], epoch.unwrap())
        }

        fn write(&self) {
            let term_ids =
                self.terms.iter().map(|term| Id::stored(term.kind(), term.hashed_bucket(), 0)).collect();
            self.store
                .apply(1, &ShardChanges { term_ids, terms: self.terms.clone(), ..Default::default() })
                .unwrap();
        }
    }

    #[test]
    fn a_term_that_is_written_while_two_tasks_compute_it_has_one_id() {
        sim::run(0, async |world| {
            let case = Case::new(&world.start(1));
            let (first, second) = futures::join!(case.compute(), async {
                case.write();
                case.compute().await
            });
            assert_eq!(first.0, second.0);
        });
    }

    #[test]
    fn a_node_that_has_forgotten_an_attempt_gives_no_second_id_unnoticed() {
        sim::run(0, async |world| {
            let case = Case::new(&world.start(1));
            let (first, mut epoch) = case.compute().await;
            case.worker.forget(case.target.attempt, false);
            case.write();
            let (second, later_epoch) = case.compute().await;
            assert!(first == second || !crate::dispatch::ending::merge_epoch(&mut epoch, later_epoch));
        });
    }
}
