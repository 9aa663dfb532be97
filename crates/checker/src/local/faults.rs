//! Each fault: strike, hold it under load, undo it, and wait until the cluster is whole again.
//!
//! None destroys more than the promises allow, so every acknowledged write must outlive all of them. An error
//! here is something that should have come about and did not, and its text says what.

use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::cluster::{Cluster, Node};
use super::disk::{self, Damage, ThinDisk};
use super::network::{self, Cut};
use super::plan::{Fault, Kind, Target};
use super::run;
use crate::history::{Due, Event, Promise, Recorder, Window};
use crate::question::Question;
use crate::record::{Clients, PATIENCE, eventually};

/// Twice the longest outage that is allowed.
const HOLD: Duration = Duration::from_secs(4);
const CALM: Duration = Duration::from_secs(1);
const STORM_BLOWS: usize = 14;

pub struct Nemesis<'a> {
    pub cluster: Cluster,
    pub clients: &'a Clients<'a>,
    pub recorder: &'a Recorder,
    pub random: StdRng,
    /// For copies of nodes' folders.
    pub images: PathBuf,
}

/// One fault, aimed.
struct Blow {
    fault: Fault,
    all: Vec<Node>,
    struck: Vec<Node>,
    spared: Vec<Node>,
}

impl Blow {
    /// The zone of the struck nodes, and the two others.
    fn zones(&self, random: &mut StdRng) -> Result<[Vec<Node>; 3]> {
        let (first, mut rest) = split(&self.all, |node| node.zone == self.struck[0].zone);
        rest.shuffle(random);
        let (second, third) = split(&rest, |node| node.zone == rest[0].zone);
        ensure!(!third.is_empty(), "there are three zones");
        Ok([first, second, third])
    }

    fn due(&self) -> Due {
        if self.spared.is_empty() { Due::Nothing } else { Due::Service }
    }
}

impl Nemesis<'_> {
    pub fn run(&mut self, plan: &[Fault]) -> Result<()> {
        self.take_images(&self.cluster.wait_until_ready()?, "first")?;
        for &fault in plan {
            let blow = self.aim(fault, self.settle()?);
            let struck: Vec<_> = blow.struck.iter().map(|node| node.id).collect();
            eprintln!("{:7.1} s {fault} {struck:?}", self.recorder.now_us() as f64 / 1e6);
            self.strike(&blow).and_then(|()| self.settle()).with_context(|| format!("{fault} {struck:?}"))?;
            sleep(CALM);
        }
        Ok(())
    }

    fn settle(&self) -> Result<Vec<Node>> {
        let nodes = self.cluster.wait_until_ready()?;
        *self.clients.endpoints.lock() = nodes.iter().map(Node::endpoint).collect();
        ensure!(self.clients.wait_for_writes(), "writes go on");
        Ok(nodes)
    }

    fn aim(&mut self, fault: Fault, all: Vec<Node>) -> Blow {
        let any = &all[self.random.random_range(0..all.len())];
        let leader = all.iter().find(|node| node.leader).unwrap_or(any);
        let (struck, spared) = split(&all, |node| match fault.target {
            Target::Node => node.id == any.id,
            Target::Leader => node.id == leader.id,
            Target::Zone => node.zone == any.zone,
            Target::LeaderZone => node.zone == leader.zone,
            Target::All => true,
        });
        Blow { fault, all, struck, spared }
    }

    fn strike(&mut self, blow: &Blow) -> Result<()> {
        let Blow { struck, spared, all, .. } = blow;
        let others = if spared.is_empty() { all } else { spared };
        match blow.fault.kind {
            Kind::Kill => self.restart(blow, Signal::KILL, |_| Ok(())),
            Kind::Stop => self.restart(blow, Signal::TERM, |_| Ok(())),
            Kind::Pause => self.pause(blow),
            Kind::Cut => self.cut(blow, &[(struck, others), (others, struck)], Cut::Packets, blow.due()),
            Kind::Mute => self.cut(blow, &[(struck, others)], Cut::Packets, blow.due()),
            Kind::Deafen => self.cut(blow, &[(others, struck)], Cut::Packets, blow.due()),
            Kind::NoCallsOut => self.cut(blow, &[(struck, others)], Cut::Calls, blow.due()),
            Kind::NoCallsIn => self.cut(blow, &[(others, struck)], Cut::Calls, blow.due()),
            Kind::Lossy => self.cut(blow, &[(struck, others)], Cut::Lossy, Due::Nothing),
            Kind::Bridge => {
                let [a, b, _] = blow.zones(&mut self.random)?;
                self.cut(blow, &[(&a, &b), (&b, &a)], Cut::Packets, Due::Nothing)
            }
            Kind::Wipe => self.restart(blow, Signal::KILL, |node| disk::wipe(&node.data_dir)),
            Kind::RollBack => {
                self.take_images(struck, "recent")?;
                self.settle()?;
                self.restart(blow, Signal::KILL, |node| self.restore(node, "recent"))
            }
            Kind::RollFarBack => self.restart(blow, Signal::KILL, |node| self.restore(node, "first")),
            Kind::Corrupt | Kind::CorruptAtRest | Kind::CorruptLog => self.corrupt(blow),
            Kind::FullDisk => {
                struck.iter().try_for_each(|node| disk::fill(&node.data_dir))?;
                let due = if spared.is_empty() { Due::Reads } else { Due::Service };
                self.window(blow, due, || self.hold(blow, 2 * HOLD))?;
                struck.iter().try_for_each(|node| disk::make_room(&node.data_dir))
            }
            Kind::FailSync => self.fail_sync(blow),
            Kind::StayDead => self.stay_dead(blow),
            Kind::Retire => self.retire(blow),
            Kind::Foreign => self.foreign(blow),
            Kind::HardCase | Kind::HardCaseEmpty => self.hard_case(blow),
            Kind::LoseShard => self.lose_shard(blow),
            Kind::Storm => self.storm(all),
            Kind::Grow => self.cluster.grow(1, &[]),
            Kind::Split | Kind::StormySplit => self.split_shard(blow),
            Kind::Hogs => self.hogs(blow),
            Kind::Recover => self.recover(blow),
        }
    }

    fn window(&self, blow: &Blow, due: Due, during: impl FnOnce() -> Result<()>) -> Result<()> {
        let start_us = self.recorder.now_us();
        let outcome = during();
        let ids = |nodes: &[Node]| nodes.iter().map(|node| node.id).collect();
        self.recorder.add(&Event::Window(Window {
            fault: blow.fault.to_string(),
            struck: ids(&blow.struck),
            serving: ids(if due == Due::Reads { &blow.all } else { &blow.spared }),
            start_us,
            end_us: self.recorder.now_us(),
            due,
        }));
        outcome
    }

    /// If any nodes were spared, they must be seen to commit, however slow the machine.
    fn hold(&self, blow: &Blow, time: Duration) -> Result<()> {
        sleep(time);
        if !blow.spared.is_empty() && !self.clients.wait_for_writes() {
            self.recorder.observe(Promise::Available, format!("writes go on during {}", blow.fault), false);
        }
        Ok(())
    }

    fn restart(&self, blow: &Blow, signal: Signal, meanwhile: impl Fn(&Node) -> Result<()>) -> Result<()> {
        self.window(blow, blow.due(), || self.cluster.end(&blow.struck, signal).and(self.hold(blow, HOLD)))?;
        blow.struck.iter().try_for_each(meanwhile)?;
        self.cluster.start(&blow.struck)
    }

    /// The nodes wake to find queries waiting, which were sent after commits that they know nothing of.
    fn pause(&self, blow: &Blow) -> Result<()> {
        self.cluster.signal(&blow.struck, Signal::STOP);
        self.window(blow, blow.due(), || self.hold(blow, HOLD))?;
        let sleepers: Vec<_> = blow.struck.iter().map(Node::endpoint).collect();
        thread::scope(|scope| {
            scope.spawn(|| self.clients.ask_at_once(&sleepers, &[Question::Tally; 12], HOLD));
            sleep(Duration::from_millis(100));
            self.cluster.signal(&blow.struck, Signal::CONT);
        });
        Ok(())
    }

    fn cut(&self, blow: &Blow, links: &[(&Vec<Node>, &Vec<Node>)], how: Cut, due: Due) -> Result<()> {
        links.iter().try_for_each(|(from, to)| network::cut(from, to, how))?;
        self.window(blow, due, || self.hold(blow, HOLD))?;
        network::heal()
    }

    /// What a power cut would leave: the node is frozen while its folder is copied.
    fn take_images(&self, nodes: &[Node], name: &str) -> Result<()> {
        for node in nodes {
            let image = self.images.join(format!("{name}-{}", node.id));
            std::fs::remove_dir_all(&image).ok();
            self.cluster.signal(std::slice::from_ref(node), Signal::STOP);
            sleep(Duration::from_millis(100));
            disk::copy(&node.data_dir, &image)?;
            self.cluster.signal(std::slice::from_ref(node), Signal::CONT);
        }
        Ok(())
    }

    /// A node that did not exist then had an empty disk.
    fn restore(&self, node: &Node, name: &str) -> Result<()> {
        let image = self.images.join(format!("{name}-{}", node.id));
        disk::wipe(&node.data_dir)?;
        if image.exists() { disk::copy(&image, &node.data_dir) } else { Ok(()) }
    }

    fn corrupt(&mut self, blow: &Blow) -> Result<()> {
        if blow.fault.kind != Kind::Corrupt {
            self.cluster.kill(&blow.struck)?;
        }
        let mut damage = Vec::new();
        for node in &blow.struck {
            let folders: &[_] =
                if blow.fault.kind == Kind::CorruptLog { &["log"] } else { &["log", "shards"] };
            let files: Vec<_> =
                folders.iter().flat_map(|name| disk::files(&node.data_dir.join(name))).collect();
            let count = self.random.random_range(1..=files.len().div_ceil(2).max(1));
            let chosen: Vec<_> = files.choose_multiple(&mut self.random, count).collect();
            damage.extend(chosen.into_iter().filter_map(|path| Damage::inflict(path, &mut self.random)));
        }
        self.cluster.start(&blow.struck)?;
        self.window(blow, Due::Service, || {
            sleep(HOLD);
            let is_repaired = eventually(PATIENCE, || !damage.iter().any(Damage::remains));
            damage.retain(Damage::remains);
            self.recorder.observe(
                Promise::Repairs,
                format!("corrupt files are replaced: {damage:?}"),
                is_repaired,
            );
            Ok(())
        })
    }

    /// A node may well stop when it cannot sync. It is then restarted on what its disk really holds.
    fn fail_sync(&mut self, blow: &Blow) -> Result<()> {
        let mut disks = Vec::new();
        for node in blow.struck.chunks(1) {
            self.cluster.kill(node)?;
            disks.push(ThinDisk::replace(
                &node[0].data_dir,
                self.images.join(format!("thin-{}", node[0].id)),
            )?);
            self.cluster.start(node)?;
            self.settle()?;
        }
        self.cluster.excuse(&blow.struck);
        disks.iter().try_for_each(ThinDisk::fail)?;
        self.window(blow, blow.due(), || self.hold(blow, 2 * HOLD))?;
        self.cluster.kill(&blow.struck)?;
        disks.into_iter().try_for_each(ThinDisk::remove)?;
        self.cluster.start(&blow.struck)
    }

    fn stay_dead(&mut self, blow: &Blow) -> Result<()> {
        let dead = &blow.struck[0];
        let Some(neighbour) = blow.spared.iter().find(|node| node.zone == dead.zone) else {
            return self.restart(blow, Signal::KILL, |_| Ok(()));
        };
        self.cluster.kill(&blow.struck)?;
        let is_whole = |(_, holders): &(String, Vec<u32>)| holders.len() == 3 && !holders.contains(&dead.id);
        self.window(blow, Due::Service, || {
            let is_rebuilt =
                || self.cluster.shards(neighbour).is_ok_and(|shards| shards.iter().all(is_whole));
            ensure!(eventually(PATIENCE, is_rebuilt), "a dead node's replicas are rebuilt");
            Ok(())
        })?;
        self.cluster.start(&blow.struck)
    }

    /// A whole row of nodes is added first, so that the zone has somewhere to put the data.
    fn retire(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.grow(3, &[])?;
        self.settle()?;
        let leaving = &blow.struck[0];
        self.cluster.excuse(&blow.struck[..1]);
        self.window(blow, Due::Service, || {
            self.cluster.manage("retire", &[&leaving.id.to_string()]).map(drop)
        })?;
        disk::wipe(&leaving.data_dir)
    }

    fn foreign(&mut self, blow: &Blow) -> Result<()> {
        let (node, struck) = (&blow.struck[0], &blow.struck[..1]);
        self.cluster.kill(struck)?;
        let path = node.data_dir.join("identity.json");
        let own = std::fs::read(&path)?;
        for (field, value) in [("cluster", "another".into()), ("format", serde_json::Value::from(999))] {
            let mut identity: serde_json::Value = serde_json::from_slice(&own)?;
            identity[field] = value;
            std::fs::write(&path, identity.to_string())?;
            let before = disk::files(&node.data_dir);
            self.cluster.launch(struck).ok();
            let is_down = |nodes: Vec<Node>| nodes.iter().any(|now| now.id == node.id && now.pid.is_none());
            ensure!(
                eventually(PATIENCE, || self.cluster.nodes().is_ok_and(is_down)),
                "a strange {field} is refused"
            );
            ensure!(disk::files(&node.data_dir) == before, "a refused folder is left alone");
        }
        std::fs::write(&path, own)?;
        self.cluster.start(struck)
    }

    /// C is cut off while A and B commit. B returns without those commits, beside C, while A is down. B and C
    /// are a majority, and neither knows what it lacks.
    fn hard_case(&mut self, blow: &Blow) -> Result<()> {
        let mut zones = blow.zones(&mut self.random)?;
        zones.shuffle(&mut self.random);
        let [a, b, c] = zones;
        if blow.fault.kind == Kind::HardCase {
            self.take_images(&b, "hard")?;
        }
        let a_and_b = [&a[..], &b].concat();
        isolate(&c, &a_and_b)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&a_and_b)?;
        let name = if blow.fault.kind == Kind::HardCase { "hard" } else { "none" };
        b.iter().try_for_each(|node| self.restore(node, name))?;
        let blow = Blow { struck: a.clone(), spared: Vec::new(), all: Vec::new(), fault: blow.fault };
        self.window(&blow, Due::OnlyErrors, || {
            network::heal()?;
            self.cluster.start(&b)?;
            self.hold(&blow, 3 * HOLD)
        })?;
        self.cluster.start(&a)
    }

    /// Kills every holder of a shard. If that leaves no quorum or no other shard, only errors will do.
    fn lose_shard(&mut self, blow: &Blow) -> Result<()> {
        let shards = self.cluster.shards(&blow.all[0])?;
        let voters =
            |holders: &[u32]| blow.all.iter().filter(|node| node.voter && holders.contains(&node.id)).count();
        let (_, holders) =
            shards.iter().min_by_key(|(_, holders)| voters(holders)).context("there are shards")?;
        let (lost, kept): (Vec<_>, Vec<_>) =
            shards.iter().partition(|(_, of)| of.iter().all(|id| holders.contains(id)));
        let (struck, spared) = split(&blow.all, |node| holders.contains(&node.id));
        let has_quorum = 2 * voters(holders) < blow.all.iter().filter(|node| node.voter).count();
        let names = lost.into_iter().map(|(name, _)| name.clone()).collect();
        let due = if has_quorum && !kept.is_empty() { Due::Without(names) } else { Due::Nothing };
        let ask: Vec<_> = spared.iter().map(Node::endpoint).collect();
        let questions: Vec<_> = (0..32).map(Question::Point).chain([Question::Everything; 3]).collect();
        self.cluster.kill(&struck)?;
        let blow = Blow { struck, spared, all: Vec::new(), fault: blow.fault };
        self.window(&blow, due, || {
            sleep(HOLD);
            self.clients.ask_at_once(&ask, &questions, 5 * HOLD);
            Ok(())
        })?;
        self.cluster.start(&blow.struck)
    }

    fn storm(&mut self, all: &[Node]) -> Result<()> {
        for _ in 0..STORM_BLOWS {
            let count = self.random.random_range(1..=3);
            let chosen: Vec<_> = all.choose_multiple(&mut self.random, count).map(|node| node.id).collect();
            let (some, rest) = split(all, |node| chosen.contains(&node.id));
            match self.random.random_range(0..8) {
                0 => self.cluster.kill(&some)?,
                1 => self.cluster.kill(&some).and_then(|()| self.cluster.start(&some))?,
                2 => self.cluster.signal(&some, Signal::STOP),
                3 => isolate(&some, &rest)?,
                4 => network::cut(&some, &rest, Cut::Calls)?,
                5 => network::cut(&rest, &some, Cut::Packets)?,
                _ => self.end_storm(all)?,
            }
            sleep(Duration::from_millis(self.random.random_range(50..1500)));
        }
        self.end_storm(all)
    }

    fn end_storm(&self, all: &[Node]) -> Result<()> {
        network::heal()?;
        self.cluster.signal(all, Signal::CONT);
        self.cluster.start(all)
    }

    fn split_shard(&mut self, blow: &Blow) -> Result<()> {
        let shards = self.cluster.shards(&blow.all[0])?;
        let (name, _) = shards.choose(&mut self.random).context("there are shards")?;
        let mut command = self.cluster.hexad();
        command.args(["cluster", "split", name, "--endpoint", &blow.struck[0].http]);
        if blow.fault.kind == Kind::Split {
            return self.window(blow, Due::Service, || run(&mut command).map(drop));
        }
        // The command may lose its node. The split then happens or not, and either is right.
        thread::scope(|scope| {
            scope.spawn(|| run(&mut command).ok());
            sleep(Duration::from_millis(self.random.random_range(20..500)));
            self.storm(&blow.all)
        })
    }

    fn hogs(&mut self, blow: &Blow) -> Result<()> {
        let mut questions =
            [Question::Sorted, Question::Concatenated, Question::Explosion, Question::Everything].repeat(12);
        questions.shuffle(&mut self.random);
        let all: Vec<_> = blow.all.iter().map(Node::endpoint).collect();
        self.window(blow, Due::Nothing, || {
            self.clients.ask_at_once(&all, &questions, 2 * HOLD);
            self.clients.ask_at_once(&[blow.struck[0].endpoint()], &questions, 2 * HOLD);
            self.clients.write_much_at_once(&blow.struck[0].endpoint(), 2 * HOLD);
            Ok(())
        })
    }

    /// C is cut off first, so every later commit is acknowledged from A and B, and B holds them all.
    fn recover(&mut self, blow: &Blow) -> Result<()> {
        let [b, a, c] = blow.zones(&mut self.random)?;
        isolate(&c, &[&a[..], &b].concat())?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&blow.all)?;
        network::heal()?;
        let lost = [a, c].concat();
        lost.iter().try_for_each(|node| disk::unmount(&node.data_dir))?;
        let said = run(self
            .cluster
            .hexad()
            .args(["recover", "--zone", &b[0].zone, "--dir"])
            .arg(self.cluster.dir()))?;
        eprint!("{said}");
        lost.iter().try_for_each(|node| disk::mount(&node.data_dir))?;
        self.cluster.start(&blow.all)?;
        // The cluster has a new name, and would rightly refuse the old images.
        self.take_images(&self.settle()?, "first")
    }
}

fn split(nodes: &[Node], is_first: impl Fn(&Node) -> bool) -> (Vec<Node>, Vec<Node>) {
    nodes.iter().cloned().partition(is_first)
}

fn isolate(some: &[Node], rest: &[Node]) -> Result<()> {
    network::cut(some, rest, Cut::Packets)?;
    network::cut(rest, some, Cut::Packets)
}
