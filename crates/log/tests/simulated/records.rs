//! What each kind of record does, and when it is refused.

use hexad_log::{LoadOutcome, LoadRecord, Outcome, ReadPattern, Reads, Record, ShardEvent, Write};
use hexad_model::{
    Commit, Error, GraphTarget, HubState, Id, Placement, Quad, Shard, Term, TermKind, TermList,
};
use hexad_runtime::sim;
use tokio::time::sleep;

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, insert, quad};

fn terms(names: impl IntoIterator<Item = String>) -> TermList {
    let terms: Vec<Term> = names.into_iter().map(|name| Term::iri(&name)).collect();
    terms.iter().map(Term::as_ref).collect()
}

async fn number(cluster: &Cluster, looked_up_at: Commit, names: &[&str]) -> Outcome {
    let terms = terms(names.iter().map(|name| name.to_string()));
    cluster.append(0, Record::Write(Write { looked_up_at, terms, ..Write::default() })).await.unwrap()
}

fn about(subject: Option<Id>, predicate: Option<Id>) -> ReadPattern {
    ReadPattern { subject, predicate, object: None, graph: GraphTarget::One(Id::DEFAULT_GRAPH) }
}

async fn conflicts(cluster: &Cluster, snapshot: Commit, pattern: ReadPattern) -> bool {
    let write = Write { reads: Some(Reads { snapshot, patterns: vec![pattern] }), ..Write::default() };
    cluster.append(0, Record::Write(write)).await.unwrap() == Outcome::Conflict
}

#[test]
fn racing_writers_get_the_same_id_and_the_shard_gets_it_once() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        let before = cluster.now(0).await;
        let Outcome::Committed { ids: first, .. } = number(&cluster, before, &["a", "b", "a"]).await else {
            panic!()
        };
        let Outcome::Committed { ids: second, .. } = number(&cluster, before, &["c", "b"]).await else {
            panic!()
        };
        assert_eq!((first[0], first[1]), (first[2], second[1]));

        let events = cluster.events(4, ALL_BUCKETS, 0).await.into_iter();
        let delivered = events.flat_map(|(_, event)| match event {
            ShardEvent::Changes(changes) => changes.term_ids,
            ShardEvent::Adopt { .. } | ShardEvent::Erase(_) => Vec::new(),
        });
        let (mut delivered, mut expected) = (delivered.collect::<Vec<_>>(), [first[0], first[1], second[0]]);
        delivered.sort();
        expected.sort();
        assert_eq!(delivered, expected);
    });
}

#[test]
fn a_lookup_older_than_the_leaders_memory_is_sent_back() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let before = cluster.now(0).await;
        for batch in 0..40 {
            let terms = terms((0..1000).map(|term| format!("http://example.org/{batch}/{term}")));
            cluster.write(0, Write { looked_up_at: cluster.now(0).await, terms, ..Write::default() }).await;
        }
        let Outcome::StaleLookup { at_least } = number(&cluster, before, &["a"]).await else { panic!() };
        assert!(matches!(number(&cluster, at_least, &["a"]).await, Outcome::Committed { .. }));
    });
}

#[test]
fn a_new_leader_knows_the_last_terms_and_quads_of_the_old_one() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        let (before, other) = (cluster.now(3).await, Some(quad(3).subject));
        let ids = |outcome| match outcome {
            Outcome::Committed { ids, .. } => ids,
            other => panic!("{other:?}"),
        };
        let first = ids(number(&cluster, before, &["a"]).await);
        cluster
            .write(3, Write { deletes: vec![quad(2)], clears: vec![GraphTarget::Named], ..insert(1) })
            .await;
        let (old, term) = (cluster.leader(), cluster.log(3).status().term);
        cluster.log(old).resign();
        sleep(2 * SECOND).await;
        assert!(cluster.leader() != old && cluster.log(cluster.leader()).status().term > term);

        assert_eq!(ids(number(&cluster, before, &["a"]).await), first);
        for written in [quad(1), quad(2)] {
            assert!(conflicts(&cluster, before, about(Some(written.subject), None)).await);
        }
        assert!(
            conflicts(&cluster, before, ReadPattern { graph: GraphTarget::Named, ..about(other, None) })
                .await
        );
        assert!(!conflicts(&cluster, before, about(other, None)).await);
    });
}

#[test]
fn a_write_conflicts_only_if_what_it_read_has_changed() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let before = cluster.now(0).await;
        let commit = cluster.write(1, insert(1)).await;
        let pattern = about(Some(quad(1).subject), None);
        assert!(conflicts(&cluster, before, pattern).await);
        assert!(!conflicts(&cluster, commit, pattern).await);
        assert!(!conflicts(&cluster, before, about(Some(quad(2).subject), None)).await);
        assert!(!conflicts(&cluster, before, ReadPattern { graph: GraphTarget::Named, ..pattern }).await);

        cluster.write(1, Write { clears: vec![GraphTarget::Named], ..Write::default() }).await;
        assert!(!conflicts(&cluster, commit, pattern).await);
        assert!(conflicts(&cluster, commit, ReadPattern { graph: GraphTarget::All, ..pattern }).await);
    });
}

#[test]
fn reading_a_term_that_did_not_exist_conflicts_with_its_first_use() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (snapshot, slot) = (cluster.now(0).await, Id::temporary(TermKind::Iri, 0, 0));
        let insert_if_absent = Record::Write(Write {
            looked_up_at: snapshot,
            terms: terms(["lock".into()]),
            inserts: vec![Quad { subject: slot, ..quad(1) }],
            reads: Some(Reads { snapshot, patterns: vec![about(Some(slot), None)] }),
            ..Write::default()
        });
        cluster.commit(1, insert_if_absent.clone()).await;
        assert_eq!(cluster.append(2, insert_if_absent).await, Ok(Outcome::Conflict));
    });
}

#[test]
fn a_read_older_than_the_window_conflicts_by_predicate() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (before, busy) = (cluster.now(0).await, quad(0).predicate);
        for batch in 0..10 {
            let inserts =
                (0..5000).map(|number| Quad { predicate: busy, ..quad(batch * 5000 + number) }).collect();
            cluster.write(0, Write { inserts, ..Write::default() }).await;
        }
        assert!(conflicts(&cluster, before, about(Some(quad(0).subject), Some(busy))).await);
        assert!(conflicts(&cluster, before, about(Some(quad(0).subject), None)).await);
        assert!(!conflicts(&cluster, before, about(None, Some(quad(1).predicate))).await);
    });
}

#[test]
fn a_record_that_can_never_fit_says_so() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let quads = (cluster.log(0).record_bytes_max() / size_of::<Quad>()) as u64;
        let write = |count| Write { inserts: (0..count).map(quad).collect(), ..Write::default() };
        assert!(matches!(cluster.append(1, Record::Write(write(quads))).await, Err(Error::OverBudget(_))));
        cluster.write(1, write(quads - 10)).await;
        assert_eq!(cluster.inserted(2).await.len() as u64, quads - 10);
    });
}

async fn split(cluster: &Cluster) -> Outcome {
    let log = cluster.log(0);
    let layout = log.layout_at_least(log.read_commit().await.unwrap().layout_version).await.unwrap();
    let halve =
        |shard: &Shard| shard.id.halves().unwrap().map(|id| Shard { id, replicas: shard.replicas.clone() });
    let shards = layout.placement.shards().iter().flat_map(halve).collect();
    let placement = Placement::new(layout.placement.members().to_vec(), shards).into();
    cluster.append(0, Record::SetPlacement { layout_version: layout.version, placement }).await.unwrap()
}

#[test]
fn a_hubs_entry_is_not_moved_back_to_life() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        let hub = quad(0).object;
        let [kept, deleted] = [1, 2].map(|number| Quad { object: hub, ..quad(number) });
        cluster.write(0, Write { inserts: vec![kept, deleted], ..Write::default() }).await;
        let read_at = cluster.commit(0, Record::StartHubs { objects: vec![hub] }).await;
        cluster.write(0, Write { deletes: vec![deleted], ..Write::default() }).await;

        let move_entries =
            async |quads| cluster.append(0, Record::MoveHubEntries { read_at, quads }).await.unwrap();
        assert_eq!(move_entries(vec![kept, deleted]).await, Outcome::Conflict);
        assert!(matches!(move_entries(vec![kept]).await, Outcome::Committed { .. }));
        cluster.write(0, Write { clears: vec![GraphTarget::All], ..Write::default() }).await;
        assert_eq!(move_entries(vec![kept]).await, Outcome::Conflict);

        assert!(matches!(split(&cluster).await, Outcome::Refused(why) if why.contains("spreading")));
        let finished = cluster.commit(0, Record::FinishHubs { objects: vec![hub] }).await;
        let hubs = cluster.log(5).layout_at_least(finished).await.unwrap().hubs.clone();
        let states = [read_at - 1, read_at, finished].map(|commit| hubs.state(hub, commit));
        assert_eq!(states, [HubState::Plain, HubState::Spreading, HubState::Spread]);
        assert!(matches!(move_entries(vec![kept]).await, Outcome::Refused(_)));
        assert!(matches!(split(&cluster).await, Outcome::Committed { .. }));
    });
}

#[test]
fn a_placement_needs_the_current_layout_and_no_open_load() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let old = cluster.log(0).layout();
        let opened = cluster.append(0, Record::Load(LoadRecord::Open { token: 1 })).await.unwrap();
        let Outcome::Load(LoadOutcome::Done(load)) = opened else { panic!() };
        assert_eq!(cluster.log(1).layout_at_least(load).await.unwrap().loads, [load]);
        let stale = Record::SetPlacement { layout_version: old.version, placement: old.placement.clone() };
        assert!(matches!(cluster.append(0, stale).await, Ok(Outcome::Refused(_))));
        assert!(matches!(split(&cluster).await, Outcome::Refused(why) if why.contains("load")));
    });
}
