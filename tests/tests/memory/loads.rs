//! The calls and files of a load that are short, and are decoded into much or answered with much.

use std::io::{Read, Write};
use std::net::TcpStream;

use hexad_log::{Confinement, LoadId, LoadOutcome, LoadRecord, LoadStep, ShardCounters};
use hexad_model::{Id, ShardId, TermKind};
use hexad_node::load::{Call, GetLayout, TermsOf};
use hexad_tests::{Cluster, Reply};
use xxhash_rust::xxh3::xxh3_64;

use crate::{assert_within_budget, peak_mib_during};

const CONFINED: &str = "/confined";
const ADMIN: &str = "";

/// A node that lets a load be silent for as long as the test takes.
fn start() -> Cluster {
    Cluster::builder().nodes(1).memory("128MiB").set("load_timeout", "1h").start()
}

fn call<C: Call>(cluster: &Cluster, prefix: &str, call: &C) -> Reply {
    let request = cluster.request(1, "POST", &format!("{prefix}{}", C::PATH));
    request.header("Hexad-Graph", "urn:own").bare_body(postcard::to_stdvec(call).unwrap()).send()
}

fn open(cluster: &Cluster, prefix: &str) -> LoadId {
    let reply = call(cluster, prefix, &LoadRecord::Open { token: 1 }).ok();
    let Ok(LoadOutcome::Done(load)) = postcard::from_bytes(&reply.body) else { panic!() };
    load
}

#[test]
fn uploads_that_wait_for_memory_do_not_hold_the_ids_of_their_load() {
    let cluster = start();
    let load = open(&cluster, CONFINED);
    let counts = ShardCounters::new(ShardId::ALL, |_, _| 1);
    for step in [LoadStep::StartTerms(ShardId::ALL), LoadStep::ReserveIds(counts)] {
        call(&cluster, CONFINED, &LoadRecord::Step(load, step)).ok();
    }
    let (address, idle_mib) = (cluster.url(1).trim_start_matches("http://"), cluster.resident_mib(1));
    let head = format!(
        "PUT {CONFINED}/load/files/{load}/0/4096/terms{:048} HTTP/1.1\r\nHost: {address}\r\nHexad-Graph: urn:own\r\n\
         Content-Length: 100\r\n\r\n",
        0
    );
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        let mut crowd = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
        crowd.iter_mut().for_each(|socket| socket.write_all(head.as_bytes()).unwrap());
        // Fewer than half are let in or may wait. The others are turned away.
        crowd.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        hexad_tests::wait_until("most are refused", || {
            crowd.retain_mut(|socket| socket.read(&mut [0]).is_err());
            crowd.len() < 100
        });
    });
    // The ids take 192 KiB, which for all of them would be 37 MiB.
    println!("the node grew from {idle_mib} to {peak_mib} MiB");
    assert!(peak_mib < idle_mib + 25);
}

#[test]
fn a_call_for_the_terms_of_millions_of_ids_is_refused() {
    let cluster = start();
    let terms = TermsOf { shard: ShardId::ALL, at: 0, ids: vec![Id(1); 9_000_000] };
    assert_eq!(call(&cluster, ADMIN, &terms).status, 400);
    assert_within_budget(&cluster, 1);
}

#[test]
fn a_file_with_a_huge_root_is_refused_unread() {
    let cluster = start();
    let (load, mut file) = (open(&cluster, ADMIN), vec![1; 8 << 20]);
    let footer = [&(8u32 << 20).to_le_bytes()[..], &[0; 8], &4u32.to_le_bytes()].concat();
    file.extend([&footer[..], &(xxh3_64(&footer) as u32).to_le_bytes(), b"hexadsto"].concat());
    let reply = cluster.request(1, "PUT", &format!("/load/files/{load}/0/4096/huge")).bare_body(file).send();
    assert!(reply.status == 400 && reply.text().contains("memory allows"), "{}", reply.text());
}

#[test]
fn an_administrator_cannot_have_the_log_keep_long_owners_or_any_number_of_hubs() {
    let cluster = start();
    let confinement = Confinement { owner: "x".repeat(500_000), graph: Id::DEFAULT_GRAPH, hash_key: 0 };
    assert_eq!(call(&cluster, ADMIN, &LoadRecord::OpenConfined { token: 2, confinement }).status, 400);

    let objects = (0..100_000).map(|counter| Id::stored(TermKind::Iri, 0, counter)).collect();
    call(&cluster, ADMIN, &LoadRecord::Step(open(&cluster, ADMIN), LoadStep::PinHubs(objects))).ok();
    let reply = call(&cluster, ADMIN, &GetLayout { at_least: u64::MAX }).ok();
    assert_eq!(
        postcard::from_bytes::<<GetLayout as Call>::Reply>(&reply.body).unwrap().0.hubs.iter().len(),
        32 << 10
    );
}
