//! A copy of a cluster runs at other addresses beside the original, as in a drill.

use std::fs;

use hexad_node::load::{Call, GetIntroducer, INTRODUCER_HEADER, ReadCommit};
use hexad_tests::{NodeId, Request, wait_until};

use crate::machines::{Machines, files};
use crate::write_some;

/// The original with five writes, and a copy of it that has yet to start. The original then takes five more. The nodes
/// `given_up` are dead to the original when it is copied, and come back afterwards.
fn original_and_copy(zones: &[&'static str], given_up: &[NodeId]) -> (Machines, Machines) {
    let (mut original, mut copy) = (Machines::new(zones), Machines::new(zones));
    (original.settings, copy.settings) = ("voters_max = 3\n", "voters_max = 3\n");
    let ids = Vec::from_iter(1..=zones.len() as NodeId);
    if !given_up.is_empty() {
        original.settings = "voters_max = 3\ndead_after = '3s'\n";
    }
    original.start(&ids);
    original.init(1).unwrap();
    original.wait_ready(&ids);
    write_some(&original, 1, 0..5);
    let running = Vec::from_iter(ids.iter().copied().filter(|id| !given_up.contains(id)));
    original.stop(given_up);
    for id in given_up {
        let has_said = |node: &NodeId| {
            let log = original.log(*node);
            log.lines()
                .any(|line| line.contains("given up for dead") && line.contains(&format!("\"node\":{id}")))
        };
        wait_until("it is given up", || running.iter().any(has_said));
    }
    original.stop(&running);
    original.settings = copy.settings;
    for &id in &ids {
        for (path, bytes) in files(&original.data_dir(id)) {
            let path = copy.data_dir(id).join(path.strip_prefix(original.data_dir(id)).unwrap());
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
    original.start(&ids);
    original.wait_ready(&ids);
    write_some(&original, 1, 5..10);
    (original, copy)
}

fn call(url: String) -> Request {
    Request::new("POST", url).body("application/octet-stream", Vec::new())
}

/// What a load that begins at this node says of it in each call.
fn introducer(machines: &Machines, id: NodeId) -> String {
    postcard::from_bytes(&call(machines.url(id) + GetIntroducer::PATH).send().ok().body).unwrap()
}

fn status_of_call(url: String, introducer: &str) -> u16 {
    call(url + ReadCommit::PATH).header(INTRODUCER_HEADER, introducer).send().status
}

#[test]
fn a_copy_whose_nodes_start_one_by_one_serves_its_own_data_and_leaves_the_original_alone() {
    let (original, copy) = original_and_copy(&["a", "b", "c"], &[]);
    fs::remove_dir_all(copy.data_dir(2)).unwrap();
    for id in [1, 2] {
        copy.up(id, &[&format!("--only={id}"), "--replaces-lost-disk"]).unwrap();
        assert_eq!(copy.write(id, 99).status, 503, "it has found the original's voters");
    }
    copy.start(&[3]);
    copy.wait_ready(&[1, 2, 3]);
    write_some(&copy, 1, 20..23);
    assert_eq!([1, 2, 3].map(|id| (original.count(id), copy.count(id))), [(10, 8); 3]);

    // In a network of its own, a copy could have the same addresses for its peers.
    for (one, other) in [(&original, &copy), (&copy, &original)] {
        let (own, foreign) = (introducer(one, 1), introducer(other, 1));
        let names = own.split(';').next().unwrap();
        let disguised = foreign.replacen(foreign.split(';').next().unwrap(), names, 1);
        assert_eq!([own, disguised].map(|it| status_of_call(one.url(2), &it)), [200, 503]);
    }
}

/// The copy's layout has the original's address for that member, where a node of the same number is running.
#[test]
fn a_copy_waits_for_its_own_member_and_does_not_count_the_originals() {
    let (original, copy) = original_and_copy(&["a", "b", "c", "d"], &[]);
    copy.start(&[1, 2, 3]);
    wait_until("it names the member", || {
        let reply = copy.write(1, 99);
        assert_ne!(reply.status, 204, "it has heard from the original's node");
        reply.status == 503 && String::from_utf8_lossy(&reply.body).contains("waits for node 4")
    });
    copy.start(&[4]);
    copy.wait_ready(&[1, 2, 3, 4]);
    write_some(&copy, 1, 20..22);
    assert_eq!([1, 2, 3, 4].map(|id| (original.count(id), copy.count(id))), [(10, 7); 4]);
}

/// A member that was given up is not needed for a start, so the copy's layout keeps the original's addresses for it.
#[test]
fn a_member_that_never_starts_in_the_copy_is_not_taken_from_the_original() {
    let (original, copy) = original_and_copy(&["a", "b", "c", "d"], &[4]);
    for round in 0..2 {
        if round > 0 {
            copy.stop(&[1, 2, 3]);
        }
        copy.start(&[1, 2, 3]);
        copy.wait_ready(&[1, 2, 3]);
        write_some(&copy, 1, 20 + round..21 + round);
    }
    assert_eq!([1, 2, 3, 4].map(|id| original.count(id)), [10; 4]);
    assert_eq!([1, 2, 3].map(|id| copy.count(id)), [7; 3]);

    // A load or a dump would call that member at the original's URL.
    let status = |begun_in: &Machines, url: String| status_of_call(url, &introducer(begun_in, 1));
    assert_eq!((status(&original, original.url(4)), status(&copy, original.url(4))), (200, 503));
    // The original's loaders name that member, at the address that the copy still has for it.
    assert_eq!((status(&copy, copy.url(2)), status(&original, copy.url(2))), (200, 503));

    // So do those that begin at it. An original that has made no commit since it was copied names one that the copy has.
    let begun_there = introducer(&original, 4);
    let while_idle = format!("{};0 0", begun_there.split(';').next().unwrap());
    for introducer in [begun_there, while_idle] {
        assert_eq!([original.url(2), copy.url(2)].map(|url| status_of_call(url, &introducer)), [200, 503]);
    }
}

#[test]
fn a_recovery_finds_running_nodes_that_its_file_does_not_list() {
    let (mut original, copy) = original_and_copy(&["a", "b", "c"], &[]);
    // The original's nodes are no concern of a copy.
    copy.start(&[1]);
    copy.stop(&[1]);
    copy.recover_from(1);

    for id in [2, 3] {
        original.stop(&[id]);
        original.listed[id as usize - 1].1 += 10;
        original.start(&[id]);
        original.wait_ready(&[1, 2, 3]);
    }
    write_some(&original, 1, 10..11);
    assert_eq!(original.count(1), 11);
    original.stop(&[1]);
    let report = original.path("report.json");
    fs::write(&report, original.run(1, &["recover", "--report"]).unwrap()).unwrap();
    // The second time, its disk is in a spare machine.
    for _ in 0..2 {
        let refusal = original
            .run(1, &["recover", "--give-up-absent", "--roll-back", report.to_str().unwrap()])
            .unwrap_err();
        assert!(refusal.contains("these still run"), "{refusal}");
        let file = original.path("machine-1/cluster.toml");
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace("127.0.0.1", "127.0.0.21")).unwrap();
    }
}
