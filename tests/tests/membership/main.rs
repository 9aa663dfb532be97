//! Founding, joining, moving and retiring, as an operator does them with the command line.

mod drill;
mod launcher;
mod machines;

use std::fs;
use std::io::{Read, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use hexad_tests::{NodeId, Request, hexad, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use self::machines::{Machines, files, said};

fn write_some(machines: &Machines, id: NodeId, numbers: std::ops::Range<usize>) {
    numbers.for_each(|number| drop(machines.write(id, number).ok()));
}

/// 5,000 triples, which are more than a pipe holds.
fn many_lines() -> String {
    (0..5000).map(|number| format!("<urn:loaded{number}> <urn:p> \"x\" .\n")).collect()
}

fn cluster_id(machines: &Machines, id: NodeId) -> serde_json::Value {
    machines.get(id, "/ready").json()["epoch"]["cluster_id"].clone()
}

#[test]
fn nodes_serve_nothing_until_init_and_two_at_once_found_one_cluster() {
    let machines = Machines::new(&["a", "b", "c"]);
    assert!(machines.up(1, &[]).unwrap().contains("hexad cluster init"));
    machines.start(&[2]);
    assert!(machines.init(2).unwrap_err().contains("nodes [3] do not answer"));
    machines.start(&[3]);
    for id in 1..=3 {
        assert_eq!((machines.get(id, "/health").status, machines.get(id, "/ready").status), (200, 503));
        let refusal = machines.write(id, 0);
        assert!(refusal.status == 503 && refusal.text().contains("hexad cluster init"), "{}", refusal.text());
        assert!(files(&machines.data_dir(id)).is_empty());
    }

    let machines = &machines;
    let outcomes = std::thread::scope(|threads| {
        [1, 2, 3].map(|id| threads.spawn(move || machines.init(id))).map(|init| init.join().unwrap())
    });
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1, "{outcomes:?}");
    machines.wait_ready(&[1, 2, 3]);
    assert!(cluster_id(machines, 1).is_string());
    assert!((2..=3).all(|id| cluster_id(machines, id) == cluster_id(machines, 1)));
    write_some(machines, 3, 0..1);
    assert!(machines.init(2).unwrap_err().contains("founded already"));
    assert_eq!(machines.count(1), 1);
}

#[test]
fn an_emptied_founder_neither_starts_nor_can_be_made_to_start_a_second_cluster() {
    let mut machines = Machines::new(&["a"]);
    machines.up(1, &[]).unwrap();
    machines.listed.extend([("b", 2), ("c", 3)]);
    machines.start(&[2, 3]);
    machines.wait_ready(&[1, 2, 3]);
    write_some(&machines, 1, 0..20);
    machines.stop(&[1, 2, 3]);
    fs::remove_dir_all(machines.data_dir(1)).unwrap();

    machines.up(1, &["--only=1", "--replaces-lost-disk"]).unwrap();
    assert_eq!((machines.get(1, "/ready").status, machines.write(1, 99).status), (503, 503));
    assert!(machines.init(1).unwrap_err().contains("nodes [2, 3] do not answer"));
    machines.start(&[2]);
    assert!(machines.init(1).unwrap_err().contains("founded already"));
    machines.start(&[3]);
    machines.wait_ready(&[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|id| machines.count(id)), [20; 3]);
}

#[test]
fn folders_of_two_clusters_with_one_name_never_mix() {
    let machines = Machines::founded();
    write_some(&machines, 1, 0..10);
    machines.stop(&[1, 2, 3]);
    let swap = |id: NodeId, away: &str, back: Option<&str>| {
        fs::rename(machines.data_dir(id), machines.path(&format!("{away}-{id}"))).unwrap();
        if let Some(back) = back {
            fs::rename(machines.path(&format!("{back}-{id}")), machines.data_dir(id)).unwrap();
        }
    };
    // The disks are not mounted, and the operator makes it worse by founding a cluster on what is there.
    (1..=3).for_each(|id| swap(id, "real", None));
    machines.start(&[1, 2, 3]);
    assert_eq!(machines.write(1, 99).status, 503);
    machines.init(1).unwrap();
    machines.wait_ready(&[1, 2, 3]);
    write_some(&machines, 1, 100..103);

    machines.stop(&[1]);
    swap(1, "stray", Some("real"));
    let before = files(&machines.data_dir(1));
    let refusal = machines.up(1, &[]).unwrap_err();
    assert!(refusal.contains("most nodes in the cluster's file belong to"), "{refusal}");
    assert!(files(&machines.data_dir(1)) == before, "a refused folder is left as it is");
    assert_eq!(machines.count(2), 3);

    machines.stop(&[2]);
    swap(2, "stray", Some("real"));
    machines.start(&[1, 2]);
    wait_until("the last stray node has stopped", || machines.get(3, "/health").status == 0);
    swap(3, "stray", Some("real"));
    machines.start(&[3]);
    machines.wait_ready(&[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|id| machines.count(id)), [10; 3]);
}

#[test]
fn after_a_recovery_empty_founders_join_the_survivor_and_old_folders_stay_out() {
    let mut machines = Machines::founded();
    machines.listed.push(("d", 4));
    machines.start(&[4]);
    machines.wait_ready(&[4]);
    wait_until("it has a vote", || machines.get(4, "/ready").json()["voter"] == true);
    write_some(&machines, 4, 0..20);
    assert_eq!(machines.count(4), 20);
    machines.stop(&[1, 2, 3, 4]);
    machines.recover_from(4);
    machines.start(&[4]);
    machines.wait_ready(&[4]);
    write_some(&machines, 4, 20..25);

    // These three are a majority of the old voters.
    for id in 1..=3 {
        assert!(machines.up(id, &[]).unwrap_err().contains("recovered into epoch 2"));
    }
    machines.stop(&[4]);
    for id in 1..=3 {
        assert!(machines.up(id, &[]).unwrap_err().contains("recovered into epoch 2"), "it is remembered");
        fs::remove_dir_all(machines.data_dir(id)).unwrap();
    }
    machines.start(&[1, 2, 3]);
    assert_eq!(machines.write(1, 99).status, 503);
    assert!(machines.init(1).unwrap_err().contains("nodes [4] do not answer"));
    machines.start(&[4]);
    machines.wait_ready(&[1, 2, 3, 4]);
    assert_eq!([1, 2, 3, 4].map(|id| machines.count(id)), [25; 4]);
}

#[test]
fn queries_loads_and_restarts_work_after_every_address_has_changed() {
    let mut machines = Machines::founded();
    write_some(&machines, 1, 0..5);
    let load = |machines: &Machines, number: usize| {
        let file = machines.path("load.nt");
        fs::write(&file, format!("<urn:loaded{number}> <urn:p> \"x\" .\n")).unwrap();
        said(hexad().args(["load", "--endpoint", &machines.url(1)]).arg(file).output().unwrap()).unwrap();
    };
    // First to new addresses, with one disk lost on the way, and then each to its neighbour's.
    for (round, hosts) in [[11, 12, 13], [12, 13, 11]].into_iter().enumerate() {
        machines.stop(&[1, 2, 3]);
        fs::remove_dir_all(machines.data_dir(2)).unwrap();
        machines.listed.iter_mut().zip(hosts).for_each(|(machine, host)| machine.1 = host);
        for restart in 0..2 {
            machines.stop(&[1, 2, 3]);
            for id in 1..=3 {
                machines.up(id, &[&format!("--only={id}"), "--replaces-lost-disk"]).unwrap();
            }
            machines.wait_ready(&[1, 2, 3]);
            load(&machines, round * 2 + restart);
        }
    }
    assert_eq!([1, 2, 3].map(|id| machines.count(id)), [9; 3]);

    // One moves, and the others keep running with the old file.
    machines.stop(&[3]);
    machines.listed[2].1 = 23;
    machines.up(3, &[]).unwrap();
    machines.stop(&[2]);
    load(&machines, 4);
    assert_eq!(machines.count(3), 10);
}

#[test]
fn a_load_goes_on_after_the_node_that_it_began_at_has_moved() {
    let mut machines = Machines::founded();
    (1..=3).for_each(|id| write_some(&machines, id, 0..1));
    let mut load = hexad();
    load.args(["load", "--endpoint", &machines.url(1)]).stdin(Stdio::piped());
    let mut load = load.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The command has connected by the time that it has read some.
    load.stdin.as_mut().unwrap().write_all(many_lines().as_bytes()).unwrap();

    machines.stop(&[1]);
    machines.listed[0].1 = 21;
    // The others remember the old address until they restart with the new file.
    for id in 1..=3 {
        machines.stop(&[id]);
        machines.start(&[id]);
        machines.wait_ready(&[id]);
    }
    said(load.wait_with_output().unwrap()).unwrap();
    assert_eq!(machines.count(1), 5001);
}

#[test]
fn a_command_that_has_failed_does_not_wait_long_to_tell_a_cluster_that_is_gone() {
    let machines = Machines::founded();
    let file = machines.path("load.nt");
    fs::write(&file, many_lines()).unwrap();
    said(hexad().args(["load", "--endpoint", &machines.url(1)]).arg(file).output().unwrap()).unwrap();
    let mut dump = hexad();
    dump.args(["dump", "--quiet", "--endpoint", &machines.url(1)]).stdout(Stdio::piped());
    let mut dump = dump.spawn().unwrap();
    // It has one page of quads, and stalls while it writes that.
    dump.stdout.as_mut().unwrap().read_exact(&mut [0; 1000]).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    machines.stop(&[1, 2, 3]);

    let closed = Instant::now();
    drop(dump.stdout.take());
    assert!(!dump.wait().unwrap().success());
    assert!(closed.elapsed() < Duration::from_secs(25), "it tried its last steps for as long as any other");
}

#[test]
fn a_second_process_cannot_take_the_number_of_a_node_that_runs() {
    let mut machines = Machines::founded();
    fs::rename(machines.path("machine-3"), machines.path("original")).unwrap();
    machines.listed[2].1 = 23;
    let refusal = machines.up(3, &[]).unwrap_err();
    fs::remove_dir_all(machines.path("machine-3")).unwrap();
    fs::rename(machines.path("original"), machines.path("machine-3")).unwrap();
    assert!(refusal.contains("node 3 is running at 127.1.0.3"), "{refusal}");
}

#[test]
fn a_node_whose_folder_is_moved_acknowledges_nothing_and_leaves_the_one_in_its_place_alone() {
    let machines = Machines::founded();
    machines.stop(&[3]);
    wait_until("two zones take writes", || machines.write(2, 0).status < 300);
    let (path, moved) = (machines.data_dir(1), machines.path("moved"));
    fs::rename(&path, &moved).unwrap();
    fs::create_dir(&path).unwrap();

    let update = Request::new("POST", machines.url(2) + "/sparql?timeout=2");
    let reply = update.body("application/sparql-update", "INSERT DATA { <urn:s1> <urn:p> 1 }").send();
    assert!(reply.status >= 500, "{} {}", reply.status, reply.text());
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);

    fs::rename(&moved, &path).unwrap();
    wait_until("the folder that is back takes writes", || machines.write(2, 1).status < 300);
    machines.wait_ready(&[2]);
    assert_eq!(machines.count(2), 2);
}

#[test]
fn a_paused_node_that_was_replaced_at_another_address_stops_when_it_wakes() {
    struct KillOnDrop(Pid);
    impl Drop for KillOnDrop {
        fn drop(&mut self) {
            if std::thread::panicking() {
                let _ = kill_process(self.0, Signal::KILL);
            }
        }
    }

    let mut machines = Machines::founded();
    write_some(&machines, 1, 0..5);
    let pid = fs::read_to_string(machines.path("machine-3/run/3.pid")).unwrap();
    let old = KillOnDrop(Pid::from_raw(pid.trim().parse().unwrap()).unwrap());
    kill_process(old.0, Signal::STOP).unwrap();
    fs::rename(machines.path("machine-3"), machines.path("original")).unwrap();
    machines.listed[2].1 = 23;
    machines.up(3, &[]).unwrap();
    machines.wait_ready(&[3]);
    write_some(&machines, 3, 5..10);

    kill_process(old.0, Signal::CONT).unwrap();
    let pid_file = fs::File::open(machines.path("original/run/3.pid")).unwrap();
    wait_until("the old process has exited", || pid_file.try_lock_shared().is_ok());
    let log = fs::read_to_string(machines.path("original/logs/3.log")).unwrap();
    assert!(log.contains("another process has started as node 3"), "{log}");
    machines.wait_ready(&[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|id| machines.count(id)), [10; 3]);
}

#[test]
fn a_node_in_a_mistyped_zone_blocks_no_split_and_can_be_retired_alive_or_dead() {
    let mut machines = Machines::founded();
    write_some(&machines, 1, 0..20);
    let members =
        |machines: &Machines| machines.get(1, "/admin/cluster").json()["nodes"].as_array().unwrap().len();
    for (id, zone) in [(4, "cc"), (5, "C")] {
        machines.listed.push((zone, id));
        machines.up(id, &[]).unwrap();
        // So that the file on the first machine lists it too.
        machines.up(1, &[]).unwrap();
        if id == 5 {
            machines.stop(&[5]);
            let split = ["cluster", "split", "0000-4096", "--endpoint", &machines.url(1)];
            said(hexad().args(split).output().unwrap()).unwrap();
        }
        machines.run(1, &["cluster", "retire", &id.to_string()]).unwrap();
        assert_eq!(members(&machines), 3);
    }
    // Its own machine has not been told.
    machines.up(5, &["--only=5"]).unwrap();
    wait_until("it knows", || machines.log(5).contains("has been retired"));
    assert_eq!((members(&machines), machines.count(2)), (3, 20));
}

#[test]
fn a_dump_does_not_take_a_stranger_at_a_dead_members_address_for_that_member() {
    let machines = Machines::founded();
    machines.stop(&[3]);
    // The stranger is a cluster of one node, which has made more commits than ours.
    let stranger = machines.path("stranger");
    let file = machines.path("stranger.toml");
    let port = machines.url(1).rsplit(':').next().unwrap().to_owned();
    let machine =
        format!("zone = 'a'\nhost = '127.1.0.9'\nhttp_host = '127.0.0.3'\nport = {port}\npeer_port = {port}");
    fs::write(&file, format!("cluster = 'other'\nmemory = '256MiB'\n[[machines]]\n{machine}")).unwrap();
    let mut up = hexad();
    up.args(["cluster", "up", &format!("--owner={}", std::process::id()), "--config"]).arg(file);
    said(up.arg("--dir").arg(&stranger).output().unwrap()).unwrap();
    write_some(&machines, 3, 100..140);

    write_some(&machines, 1, 0..20);
    // Each call goes to a replica that is drawn at random.
    let dump = |_| said(hexad().args(["dump", "--quiet", "--endpoint", &machines.url(1)]).output().unwrap());
    let dumps: Vec<_> = (0..10).map(dump).collect();
    said(hexad().args(["cluster", "down", "--dir"]).arg(&stranger).output().unwrap()).unwrap();
    dumps.into_iter().for_each(|dump| assert_eq!(hexad_tests::quad_lines(&dump.unwrap()).count(), 20));
}

#[test]
fn a_node_that_waits_to_be_founded_is_guarded_like_any_other() {
    let machines = Machines::new(&["a", "b"]);
    for id in 1..=2 {
        machines.up(id, &[&format!("--only={id}")]).unwrap();
    }
    let ready = || Request::new("GET", machines.url(1) + "/ready");
    wait_until("it listens", || ready().send().status == 503);
    assert_eq!(ready().header("Host", "evil.test").send().status, 403);

    let connect = |_| std::net::TcpStream::connect(machines.url(1).trim_start_matches("http://")).unwrap();
    let _silent_crowd: Vec<_> = (0..600).map(connect).collect();
    machines.init(1).unwrap();
}

#[test]
fn founding_needs_the_first_token_and_is_not_for_web_pages() {
    let first = hexad().args(["token", "first"]).output().unwrap();
    let hash = String::from_utf8_lossy(&first.stderr).rsplit('"').nth(1).unwrap().to_owned();
    let token = said(first).unwrap();
    let machines = Machines::new(&["a", "b"]);
    for id in 1..=2 {
        machines
            .up(id, &[&format!("--only={id}"), &format!("--set=http.admin_token_sha256={hash}")])
            .unwrap();
    }
    let init = |token: &str| {
        let request = Request::new("POST", machines.url(1) + "/admin/init");
        request.header("Authorization", &format!("Bearer {}", token.trim()))
    };
    assert!(machines.init(1).unwrap_err().contains("401"));
    assert_eq!(init("guess").send().status, 401);
    assert_eq!(init(&token).header("Origin", "http://evil.test").send().status, 403);
    assert_eq!(init(&token).send().status, 200);
}

#[test]
fn a_folder_with_somebody_elses_files_is_refused_at_the_start_and_at_the_founding() {
    let machines = Machines::new(&["a", "b", "c"]);
    let plant = |id| {
        let spool = machines.data_dir(id).join("spool");
        fs::create_dir_all(&spool).unwrap();
        fs::write(spool.join("mail"), "somebody's").unwrap();
        spool
    };
    let is_refusal = |text: String| text.contains("needs an empty folder");
    let spool = plant(2);
    assert!(is_refusal(machines.up(2, &[]).unwrap_err()));
    assert_eq!(files(&machines.data_dir(2)).len(), 1);
    fs::rename(spool, machines.data_dir(2).join("lost+found")).unwrap();
    fs::write(machines.data_dir(2).join("identity.json.tmp"), "{").unwrap();
    machines.start(&[1, 2, 3]);

    let spool = plant(1);
    assert!(is_refusal(machines.init(1).unwrap_err()));
    assert_eq!(files(&machines.data_dir(1)).len(), 1);
    fs::remove_dir_all(spool).unwrap();
    machines.init(1).unwrap();
    machines.wait_ready(&[1, 2, 3]);
}
