//! A loader without the admin role tries everything that could harm what is not its own graph.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, ShardCounters, Staged};
use hexad_model::{Error, Id, Order, Result, ShardId, Side, Term, TermKind, TermRef};
use hexad_node::Node;
use hexad_node::load::confined::{ConfinedClient, ListKind, ListWriter};
use hexad_node::load::{Call, IdsOf, WriteQuads};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use tokio::time::Instant;

use crate::for_each_seed;

type List = (String, Vec<u8>);

struct Loader {
    client: ConfinedClient,
    nodes: Vec<Arc<Node>>,
    load: LoadId,
}

impl Loader {
    async fn open(cluster: &TestCluster, owner: &str, token: u64) -> Self {
        let client = ConfinedClient::new(owner.into(), "urn:own").unwrap();
        let opened = client.append(&cluster.node(1), LoadRecord::Open { token }).await;
        let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
        Self { client, nodes: cluster.running(), load }
    }

    async fn step(&self, step: LoadStep) -> Result<LoadOutcome> {
        self.client.append(&self.nodes[0], LoadRecord::Step(self.load, step)).await
    }

    async fn send(&self, list: &List) -> Result<()> {
        self.send_to(ShardId::ALL, list).await
    }

    async fn send_to(&self, shard: ShardId, (name, bytes): &List) -> Result<()> {
        for node in &self.nodes {
            let mut upload = self.client.upload(node, self.load, shard, name, bytes.len() as u64).await?;
            upload.append(bytes.clone().into()).await?;
            upload.finish().await?;
        }
        Ok(())
    }

    /// Sends the triple in every ordering, and commits it.
    async fn commit(&self, triple: [Id; 3]) -> Result<LoadOutcome> {
        self.step(LoadStep::PinHubs(Vec::new())).await?;
        let lists = Order::ALL.map(|order| list_of(order, triple));
        for list in &lists {
            self.send(list).await?;
        }
        self.step(LoadStep::Commit(vec![staged(&lists.each_ref())])).await
    }

    /// Reserves one id for a term like this one.
    async fn reserve(&self, term: TermRef<'_>) -> Id {
        self.reserve_many(term, 1).await
    }

    async fn reserve_many(&self, term: TermRef<'_>, count: u64) -> Id {
        self.step(LoadStep::StartTerms(ShardId::ALL)).await.unwrap();
        let place = (term.kind(), term.hashed_bucket());
        let counts =
            ShardCounters::new(ShardId::ALL, |kind, bucket| count * u64::from((kind, bucket) == place));
        let Ok(LoadOutcome::Counters(_, first)) = self.step(LoadStep::ReserveIds(counts)).await else {
            panic!()
        };
        Id::stored(place.0, place.1, first.get(place.0, place.1))
    }
}

fn terms(terms: &[TermRef<'_>]) -> List {
    let mut bytes = Vec::new();
    let mut writer = ListWriter::new(&mut bytes, ListKind::Terms);
    terms.iter().for_each(|&term| writer.push_term(term).unwrap());
    (writer.finish().unwrap(), bytes)
}

fn triples(order: Order, keys: &[[Id; 3]]) -> List {
    let mut bytes = Vec::new();
    let mut writer = ListWriter::new(&mut bytes, ListKind::Triples(order));
    keys.iter().for_each(|&key| writer.push_triple(key).unwrap());
    (writer.finish().unwrap(), bytes)
}

/// A list of one triple, which is given as subject, predicate and object.
fn list_of(order: Order, triple: [Id; 3]) -> List {
    triples(order, &[order.positions().map(|position| triple[position])])
}

fn staged(lists: &[&List]) -> Staged {
    let files = lists.iter().map(|(name, _)| name.clone()).collect();
    Staged { shard: ShardId::ALL, files, holders: vec![1, 2, 3], offered_after: u64::MAX }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T>) {
    assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
}

async fn intern(node: &Node, iri: &str) -> Id {
    let terms = [Term::iri(iri).as_ref()].into_iter().collect();
    node.intern(&terms, Instant::now() + Duration::from_secs(5)).await.unwrap()[0]
}

#[test]
fn a_confined_client_cannot_reach_other_loads_or_graphs() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let node = cluster.node(1);
        let (own, rivals) =
            (Loader::open(&cluster, "one", 1).await, Loader::open(&cluster, "other", 2).await);
        let Ok(LoadOutcome::Done(admins)) = LoadRecord::Open { token: 3 }.answer(&node).await else {
            panic!()
        };
        for load in [rivals.load, admins] {
            let intruder = Loader { client: own.client.clone(), nodes: cluster.running(), load };
            assert_refused(intruder.step(LoadStep::Abort).await);
            assert_refused(intruder.send(&triples(Order::Spo, &[])).await);
        }
        assert_refused(own.client.append(&node, LoadRecord::Expire { idle_since: u64::MAX }).await);
        assert_eq!(cluster.layout().loads.len(), 3);

        let other_graph = intern(&node, "urn:other").await;
        for graph in [other_graph, Id::DEFAULT_GRAPH] {
            assert_refused(own.step(LoadStep::ClearAtCommit(graph)).await);
        }
        assert_refused(
            own.step(LoadStep::ReserveIds(ShardCounters::new(ShardId::ALL, |_, _| 1 << 30))).await,
        );
        // A step goes into every voter's log, so it may be no larger than an honest one.
        let no_shard = ShardId { start: 0, end: u16::MAX };
        assert_refused(own.step(LoadStep::ReserveIds(ShardCounters::new(no_shard, |_, _| 0))).await);
        let long_name = (format!("terms{}", "a".repeat(1 << 16)), Vec::new());
        assert_refused(own.step(LoadStep::AdoptTerms(staged(&[&long_name]))).await);
        own.step(LoadStep::PinHubs(vec![other_graph])).await.unwrap();
        assert_eq!(cluster.layout().hubs.iter().len(), 0);

        let [own_graph, other] = ["urn:own", "urn:other"].map(Term::iri);
        let write = |replaced: Option<&Term>, graph| WriteQuads {
            key: 1,
            replaced_graph: replaced.cloned(),
            terms: vec![own_graph.clone(), other.clone()],
            quads: vec![([0, 0, 0], graph)],
        };
        for write in
            [write(Some(&other), Some(0)), write(None, Some(1)), write(None, None), write(None, Some(9))]
        {
            assert_refused(own.client.write(&node, write, 0).await);
        }
        own.client.write(&node, write(Some(&own_graph), Some(0)), 0).await.unwrap();
    });
}

#[test]
fn a_small_load_that_waited_until_its_key_expired_is_not_applied_again() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let (node, graph) = (cluster.node(1), Term::iri("urn:own"));
        let replace = |key| WriteQuads {
            key,
            replaced_graph: Some(graph.clone()),
            terms: vec![graph.clone()],
            quads: vec![([0, 0, 0], Some(0))],
        };
        let before = node.log().known_commit();
        let commit = replace(1).commit(&node, "loader", before).await.unwrap();
        assert_eq!(replace(1).commit(&node, "loader", before).await, Ok(commit));
        tokio::time::sleep(Duration::from_secs(800)).await;
        replace(2).commit(&node, "loader", node.log().known_commit()).await.unwrap();
        assert!(matches!(replace(1).commit(&node, "loader", before).await, Err(Error::Timeout(_))));
    });
}

#[test]
fn a_confined_client_cannot_spoil_the_dictionary() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let inline = Term::typed("1", "http://www.w3.org/2001/XMLSchema#integer");
        for (token, bad) in (1..).zip(["<not an iri", "_a.", "@EN x", "?", inline.as_ref().encoded()]) {
            let (loader, bad) = (Loader::open(&cluster, "one", token).await, TermRef::from_encoded(bad));
            loader.reserve(bad).await;
            assert_refused(loader.send(&terms(&[bad])).await);
            loader.step(LoadStep::Abort).await.unwrap();
        }

        let loader = Loader::open(&cluster, "one", 0).await;
        let term = Term::iri("urn:term");
        let mut others = (0..).map(|number| Term::iri(&format!("urn:{number}")));
        let twin = others.find(|it| it.as_ref().hashed_bucket() == term.as_ref().hashed_bucket()).unwrap();
        loader.reserve(term.as_ref()).await;
        let [honest, rival] = [&term, &twin].map(|term| terms(&[term.as_ref()]));
        for list in [
            terms(&[]),
            terms(&[term.as_ref(), twin.as_ref()]),
            terms(&[Term::iri("urn:elsewhere").as_ref()]),
            (honest.0.clone(), rival.1.clone()),
        ] {
            assert_refused(loader.send(&list).await);
        }
        let unsent = loader.step(LoadStep::AdoptTerms(staged(&[&honest]))).await;
        assert!(matches!(unsent, Ok(LoadOutcome::TooFewZones(_))), "{unsent:?}");
        loader.send(&honest).await.unwrap();
        loader.send(&rival).await.unwrap();
        assert_refused(loader.step(LoadStep::AdoptTerms(staged(&[&honest, &rival]))).await);
        loader.step(LoadStep::AdoptTerms(staged(&[&honest]))).await.unwrap();
        loader.step(LoadStep::PinHubs(Vec::new())).await.unwrap();
        assert_refused(loader.step(LoadStep::Commit(vec![staged(&[&rival])])).await);
    });
}

#[test]
fn a_confined_client_can_store_only_valid_triples_of_terms_that_exist() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let node = cluster.node(1);
        let id = intern(&node, "urn:term").await;
        let hole = Loader::open(&cluster, "one", 1).await.reserve(Term::iri("urn:term").as_ref()).await;
        let loader = Loader::open(&cluster, "one", 2).await;
        loader.step(LoadStep::PinHubs(Vec::new())).await.unwrap();

        let (integer, unused) = (Id::from_parts(8, 5), Id::stored(TermKind::Iri, 0, 1000));
        let objects = [hole, unused, Id::UNBOUND, Id::MAX, Id::temporary(TermKind::Iri, 0, 0)];
        for object in objects {
            assert_refused(loader.commit([id, id, object]).await);
        }
        for keys in [
            vec![[integer, id, id]],
            vec![[id, integer, id]],
            vec![[id, id, id], [id, id, id]],
            vec![[id, id, integer], [id, id, id]],
        ] {
            assert_refused(loader.send(&triples(Order::Spo, &keys)).await);
        }

        let lists = Order::ALL.map(|order| triples(order, &[[id; 3]]));
        let commit = LoadStep::Commit(vec![staged(&lists.each_ref())]);
        assert!(
            matches!(loader.step(commit.clone()).await, Ok(LoadOutcome::TooFewZones(_))),
            "nobody holds the files"
        );
        for list in &lists {
            loader.send(list).await.unwrap();
        }
        assert!(matches!(loader.step(commit).await, Ok(LoadOutcome::Committed(_))));
        assert_eq!(count_rows(&node, "GRAPH <urn:own> { ?s ?p ?o }").await, 1);
        assert_eq!(count_rows(&node, "{ ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } }").await, 1);
    });
}

#[test]
fn a_list_that_repeats_a_term_is_refused() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let (loader, term) = (Loader::open(&cluster, "one", 1).await, Term::iri("urn:term"));
        let mut others = (0..).map(|number| Term::iri(&format!("urn:z{number}")));
        let twin = others.find(|it| it.as_ref().hashed_bucket() == term.as_ref().hashed_bucket()).unwrap();
        loader.reserve_many(term.as_ref(), 3).await;
        for list in [[&term, &term, &twin], [&term, &twin, &term]] {
            assert_refused(loader.send(&terms(&list.map(Term::as_ref))).await);
        }
    });
}

#[test]
fn an_id_that_lost_its_term_to_an_older_one_is_refused_in_every_position_and_every_load() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let (loader, term) = (Loader::open(&cluster, "one", 1).await, Term::iri("urn:term"));
        let (lost, list) = (loader.reserve(term.as_ref()).await, terms(&[term.as_ref()]));
        loader.send(&list).await.unwrap();
        // The term was still new when its list came.
        let id = intern(&cluster.node(2), "urn:term").await;
        loader.step(LoadStep::AdoptTerms(staged(&[&list]))).await.unwrap();
        for loader in [loader, Loader::open(&cluster, "other", 2).await] {
            for triple in [[lost, id, id], [id, lost, id], [id, id, lost]] {
                assert_refused(loader.commit(triple).await);
            }
            assert!(matches!(loader.commit([id; 3]).await, Ok(LoadOutcome::Committed(_))));
        }
    });
}

#[test]
fn a_commit_is_refused_unless_all_orderings_hold_the_same_triples() {
    for_each_seed(async |world| {
        let config = TestConfig { shards: Some(2), ..TestConfig::new(3) };
        let cluster = TestCluster::start_with(world, config).await;
        let (node, [low, high]) = (cluster.node(1), ShardId::ALL.halves().unwrap());
        let iri_in = |shard: ShardId| {
            let mut iris = (0..).map(|number| format!("urn:{number}"));
            iris.find(|iri| shard.contains(Term::iri(iri).as_ref().hashed_bucket())).unwrap()
        };
        let (subject, object) = (intern(&node, &iri_in(low)).await, intern(&node, &iri_in(high)).await);
        let loader = Loader::open(&cluster, "one", 1).await;
        loader.step(LoadStep::PinHubs(Vec::new())).await.unwrap();
        let mut honest = Vec::new();
        for (side, shard) in Side::BOTH.into_iter().zip([low, high]) {
            let lists = side.orders().map(|order| list_of(order, [subject, subject, object]));
            for list in &lists {
                loader.send_to(shard, list).await.unwrap();
            }
            honest.push(Staged { shard, ..staged(&lists.each_ref()) });
        }
        let commit = async |change: &dyn Fn(&mut Vec<Staged>)| {
            let mut staged = honest.clone();
            change(&mut staged);
            loader.step(LoadStep::Commit(staged)).await
        };
        for (index, (side, shard)) in Side::BOTH.into_iter().zip([low, high]).enumerate() {
            assert_refused(commit(&|staged| _ = staged.remove(index)).await);
            for (position, order) in side.orders().into_iter().enumerate() {
                assert_refused(commit(&|staged| _ = staged[index].files.remove(position)).await);
                let other = list_of(order, [subject, object, object]);
                loader.send_to(shard, &other).await.unwrap();
                assert_refused(commit(&|staged| staged[index].files[position] = other.0.clone()).await);
            }
        }
        assert!(matches!(commit(&|_| ()).await, Ok(LoadOutcome::Committed(_))));
    });
}

#[test]
fn a_confined_load_that_is_kept_alive_ends_all_the_same() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.confined_load_time_max = Duration::from_secs(30);
        let cluster = TestCluster::start_with(world, config).await;
        let (loader, opened) = (Loader::open(&cluster, "one", 1).await, Instant::now());
        while loader.step(LoadStep::KeepAlive).await.unwrap() != LoadOutcome::Aborted {
            assert!(opened.elapsed() < Duration::from_secs(60));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(opened.elapsed() >= Duration::from_secs(30));
    });
}

fn decodes<T: Call>(call: impl serde::Serialize) -> bool {
    postcard::from_bytes::<T>(&postcard::to_stdvec(&call).unwrap()).is_ok()
}

#[test]
fn a_call_that_would_grow_as_it_is_decoded_or_answered_is_refused() {
    let lookup = |ends: Vec<u32>| decodes::<IdsOf>((ShardId { start: 0, end: 1 }, 0_u64, "<a:<b:", ends));
    assert!(lookup(vec![3, 6]) && lookup(vec![0; IdsOf::TERMS_MAX]));
    assert!(!lookup(vec![6, 0, 6]) && !lookup(vec![7]) && !lookup(vec![0; IdsOf::TERMS_MAX + 1]));

    let write = |terms, quads| {
        let (terms, quads) = (vec![Term::iri(""); terms], vec![([0; 3], None); quads]);
        decodes::<WriteQuads>(WriteQuads { key: 0, replaced_graph: None, terms, quads })
    };
    assert!(write(4 * WriteQuads::QUADS_MAX, WriteQuads::QUADS_MAX));
    assert!(!write(4 * WriteQuads::QUADS_MAX + 1, 1) && !write(1, WriteQuads::QUADS_MAX + 1));
}

#[test]
fn dictionaries_that_one_client_keeps_adding_hold_up_no_other_load() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.flush_interval = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        let (term, id) = (Term::iri("urn:term"), intern(&cluster.node(1), "urn:term").await);
        for token in 0..40 {
            let (loader, list) = (Loader::open(&cluster, "one", token).await, terms(&[term.as_ref()]));
            loader.reserve(term.as_ref()).await;
            loader.send(&list).await.unwrap();
            loader.step(LoadStep::AdoptTerms(staged(&[&list]))).await.unwrap();
            loader.step(LoadStep::Abort).await.unwrap();
        }
        let outcome = Loader::open(&cluster, "other", 40).await.commit([id; 3]).await;
        assert!(matches!(outcome, Ok(LoadOutcome::Committed(_))), "{outcome:?}");
    });
}
