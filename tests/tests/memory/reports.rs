//! The answers that describe a cluster grow with its shards, and any number of clients may ask for them.

use std::io::{Read, Write};
use std::net::TcpStream;

use hexad_tests::Cluster;

use crate::peak_mib_during;

/// Each request holds what the other nodes have reported while it waits for the silent one.
#[test]
fn many_clients_that_ask_about_a_cluster_with_a_silent_node_stay_within_the_budget() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=64").memory("128MiB").start();
    cluster.pause(3);
    let (address, idle_mib) = (cluster.url(1).trim_start_matches("http://"), cluster.resident_mib(1));
    let request = format!("GET /admin/cluster HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    let mut answers = Vec::new();
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        let mut crowd = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
        crowd.iter_mut().for_each(|socket| socket.write_all(request.as_bytes()).unwrap());
        for mut socket in crowd {
            let mut answer = String::new();
            answers.extend(socket.read_to_string(&mut answer).map(|_| answer));
        }
    });
    cluster.resume(3);
    let is_whole = |answer: &String| answer.starts_with("HTTP/1.1 200") && answer.ends_with('}');
    assert!(answers.iter().any(is_whole));
    println!("the node grew from {idle_mib} to {peak_mib} MiB");
    assert!(peak_mib < idle_mib + 30);
}
