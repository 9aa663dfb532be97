//! Each fault: strike, hold it under load, undo it, and wait until the cluster is whole again.
//!
//! None destroys more than the promises allow, so every acknowledged write must outlive all of them. An error
//! here is something that should have come about and did not, and its text says what.

mod absence;
mod access;
mod crowd;
mod damage;
mod disks;
mod flood;
mod late_copies;
mod lost_zones;
mod mistakes;
mod old_disks;
mod requests;
mod slow_dials;
mod stalled_loaders;
mod storm;
mod takeovers;
mod upgrade;

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

pub use self::upgrade::Builds;
use super::cluster::{Cluster, Node};
use super::disk;
use super::network::{self, Cut};
use super::plan::{Fault, Kind, Target};
use super::run;
use crate::history::{Due, Event, Promise, Recorder, Window};
use crate::main_job::MainJob;
use crate::question::Question;
use crate::record::{Clients, PATIENCE, eventually};

/// Twice the longest outage that is allowed.
const HOLD: Duration = Duration::from_secs(4);
const CALM: Duration = Duration::from_secs(1);

pub struct Nemesis<'a> {
    pub cluster: Cluster,
    pub clients: &'a Clients<'a>,
    pub recorder: &'a Recorder,
    pub random: StdRng,
    /// For copies of nodes' folders.
    pub images: PathBuf,
    /// For the fault `upgrade`.
    pub builds: Option<Builds>,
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

    /// The same fault on other nodes, at a time when no node is expected to serve.
    fn sparing_none(&self, struck: &[Node]) -> Self {
        Self { struck: struck.to_vec(), spared: Vec::new(), all: Vec::new(), fault: self.fault }
    }

    fn due(&self) -> Due {
        if self.spared.is_empty() { Due::Nothing } else { Due::Service }
    }
}

impl Nemesis<'_> {
    pub fn run(&mut self, plan: &[Fault]) -> Result<()> {
        self.take_images(&self.cluster.wait_until_ready()?, "first")?;
        plan.iter().try_for_each(|&fault| self.inflict(fault))
    }

    /// The main job's graph is loaded while a node is killed and another frozen. The plan then repeats for as
    /// long as the job runs.
    pub fn run_under(&mut self, job: &MainJob, plan: &[Fault]) -> Result<()> {
        self.take_images(&self.cluster.wait_until_ready()?, "first")?;
        let witnesses: Vec<_> = self.settle()?.iter().take(3).map(Node::endpoint).collect();
        thread::scope(|scope| {
            let loading = scope.spawn(|| job.load(&witnesses));
            sleep(HOLD);
            for kind in [Kind::Kill, Kind::Pause] {
                self.inflict(Fault { kind, target: Target::Node })?;
            }
            loading.join().expect("loading does not panic")
        })?;
        job.run(|end| {
            sleep(2 * HOLD);
            let mut count = 0;
            for &fault in plan.iter().cycle().take_while(|_| Instant::now() + 5 * HOLD < end) {
                self.inflict(fault)?;
                count += 1;
            }
            let what = format!("all {} faults began under the main job: {count} did", plan.len());
            self.recorder.observe(Promise::Evidence, what, count >= plan.len());
            Ok(())
        })?;
        let mut zones = self.settle()?;
        zones.sort_by(|left, right| left.zone.cmp(&right.zone));
        zones.dedup_by(|left, right| left.zone == right.zone);
        job.export(&zones.iter().map(Node::endpoint).collect::<Vec<_>>());
        Ok(())
    }

    fn inflict(&mut self, fault: Fault) -> Result<()> {
        let blow = self.aim(fault, self.settle()?);
        let struck: Vec<_> = blow.struck.iter().map(|node| node.id).collect();
        eprintln!("{:7.1} s {fault} {struck:?}", self.recorder.now_us() as f64 / 1e6);
        self.strike(&blow).and_then(|()| self.settle()).with_context(|| format!("{fault} {struck:?}"))?;
        sleep(CALM);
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
            Kind::Throttle => self.throttle(blow),
            Kind::Cut => self.cut(blow, &[(struck, others), (others, struck)], Cut::Packets, blow.due()),
            Kind::Mute => self.cut(blow, &[(struck, others)], Cut::Packets, blow.due()),
            Kind::Deafen => self.cut(blow, &[(others, struck)], Cut::Packets, blow.due()),
            Kind::NoCallsOut => self.cut(blow, &[(struck, others)], Cut::Calls, blow.due()),
            Kind::NoCallsIn => self.cut(blow, &[(others, struck)], Cut::Calls, blow.due()),
            Kind::Lossy => self.cut(blow, &[(struck, others)], Cut::Lossy, Due::Nothing),
            Kind::SlowDials => self.slow_dials(blow),
            Kind::StalledLoaders => self.stall_loaders(blow),
            Kind::Bridge => {
                let [a, b, _] = blow.zones(&mut self.random)?;
                self.cut(blow, &[(&a, &b), (&b, &a)], Cut::Packets, Due::Detour)
            }
            Kind::LateCopies => self.deliver_late_copies(blow),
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
            Kind::Revoke => self.revoke(blow),
            Kind::Stranger => self.stranger(blow),
            Kind::HardCase | Kind::HardCaseEmpty => self.hard_case(blow),
            Kind::LoseShard => self.lose_shard(blow),
            Kind::Storm | Kind::DiskStorm => self.storm(blow),
            Kind::StormyMove => self.stormy_move(blow),
            Kind::Grow => self.cluster.grow(1, &[]),
            Kind::Split | Kind::StormySplit => self.split_shard(blow),
            Kind::Hogs => self.hogs(blow),
            Kind::ScarceFiles => self.scarce_files(blow),
            Kind::Crowd => self.crowd(blow),
            Kind::Recover | Kind::EmptyMajority => self.lose_two_zones(blow),
            Kind::ColdStart => self.cold_start(blow),
            Kind::LoseMember => self.lose_member(blow),
            Kind::RestartInOutage => self.restart_in_outage(blow),
            Kind::RestartWithoutZone => self.restart_without_zone(blow),
            Kind::FoundAgain => self.found_again(blow),
            Kind::Namesake => self.namesake(blow),
            Kind::Unreadable => self.unreadable(blow),
            Kind::RecoverDamaged => self.recover_damaged(blow),
            Kind::Flood => self.flood(blow),
            Kind::Replace => self.replace(blow),
            Kind::LoseHalf => self.lose_half(blow),
            Kind::RecoverLagging => self.recover_lagging(blow),
            Kind::Copies => self.change_copies(blow),
            Kind::LastCopy => self.last_copy(blow),
            Kind::StandIns => self.stand_ins(blow),
            Kind::Fork => self.fork(blow),
            Kind::Drill => self.drill(blow),
            Kind::RecoverCopying | Kind::RecoverMissedLoad => self.recover_while_copying(blow),
            Kind::RecoverAlone => self.recover_alone(blow),
            Kind::DeadInEveryZone => self.dead_in_every_zone(blow),
            Kind::RecoverInError => self.recover_in_error(blow),
            Kind::StormyPowerCut => self.stormy_power_cut(blow),
            Kind::RetirePowerCut => self.retire_and_power_cut(blow),
            Kind::RecoverDamagedOrdering => self.recover_damaged_ordering(blow),
            Kind::DamageEveryLog => self.damage_every_log(blow),
            Kind::DamageEveryReplica => self.damage_every_replica(blow),
            Kind::DamageIdentity => self.damage_identity(blow),
            Kind::HostileQueries => self.hostile_queries(blow),
            Kind::RaceRefusals => self.race_refusals(blow),
            Kind::FailingService => self.failing_service(blow),
            Kind::Upgrade => self.upgrade(blow),
            Kind::CutCopies => self.cut_copies(blow),
        }
    }

    fn window(&self, blow: &Blow, due: Due, during: impl FnOnce() -> Result<()>) -> Result<()> {
        let start_us = self.recorder.now_us();
        let outcome = during();
        let ids = |nodes: &[Node]| nodes.iter().map(|node| node.id).collect();
        self.recorder.add(&Event::Window(Window {
            fault: blow.fault.to_string(),
            struck: ids(&blow.struck),
            serving: ids(if matches!(due, Due::Reads | Due::Detour) { &blow.all } else { &blow.spared }),
            start_us,
            end_us: self.recorder.now_us(),
            due,
        }));
        outcome
    }

    /// If any nodes were spared, they must be seen to commit, however slow the machine.
    fn hold(&self, blow: &Blow, time: Duration) -> Result<()> {
        let began = Instant::now();
        self.cluster.nodes()?;
        self.recorder.add(&Event::Status { took_us: began.elapsed().as_micros() as u64 });
        sleep(time.saturating_sub(began.elapsed()));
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

    /// None of the nodes may go on leading, unless all are as slow.
    fn throttle(&self, blow: &Blow) -> Result<()> {
        let is_over = AtomicBool::new(false);
        let is_spared = |node: &Node| blow.spared.iter().any(|it| it.id == node.id);
        let is_led_well =
            || self.cluster.nodes().is_ok_and(|all| all.iter().any(|it| it.leader && is_spared(it)));
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    self.cluster.signal(&blow.struck, Signal::STOP);
                    sleep(Duration::from_millis(38));
                    self.cluster.signal(&blow.struck, Signal::CONT);
                    sleep(Duration::from_millis(2));
                }
            });
            let outcome = self.window(blow, blow.due(), || {
                self.hold(blow, HOLD)?;
                ensure!(
                    blow.spared.is_empty() || eventually(PATIENCE, is_led_well),
                    "a slow leader hands over"
                );
                Ok(())
            });
            is_over.store(true, Relaxed);
            outcome
        })
    }

    fn cut(&self, blow: &Blow, links: &[(&Vec<Node>, &Vec<Node>)], how: Cut, due: Due) -> Result<()> {
        links.iter().try_for_each(|(from, to)| network::cut(from, to, how))?;
        self.window(blow, due, || self.hold(blow, HOLD))?;
        network::heal()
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

    /// A whole row of nodes is added first, so that the zone has somewhere to put the data. They are still
    /// taking their shares when the node leaves.
    fn retire(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.grow(3, &[])?;
        let leaving = &blow.struck[0];
        self.cluster.excuse(&blow.struck[..1]);
        self.window(blow, Due::Service, || {
            self.cluster.manage("retire", &[&leaving.id.to_string()]).map(drop)
        })?;
        disk::wipe(&leaving.data_dir)
    }

    /// Kills every holder of a shard. The errors must name it, and if the log keeps its quorum, other shards must serve.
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
        let due = match (kept.is_empty(), has_quorum) {
            (true, _) => Due::Nothing,
            (false, true) => Due::Without(names),
            (false, false) => Due::WithoutQuorum(names),
        };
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

    fn split_command(&mut self, blow: &Blow) -> Result<Command> {
        let shards = self.cluster.shards(&blow.all[0])?;
        let (name, _) = shards.choose(&mut self.random).context("there are shards")?;
        let mut command = self.cluster.hexad();
        command.args(["cluster", "split", name, "--endpoint", &blow.struck[0].http]);
        Ok(command)
    }

    fn split_shard(&mut self, blow: &Blow) -> Result<()> {
        let mut command = self.split_command(blow)?;
        if blow.fault.kind == Kind::Split {
            return self.window(blow, Due::Service, || run(&mut command).map(drop));
        }
        // The command may lose its node. The split then happens or not, and either is right.
        thread::scope(|scope| {
            scope.spawn(|| run(&mut command).ok());
            sleep(Duration::from_millis(self.random.random_range(20..500)));
            self.storm(blow)
        })
    }

    /// The command may lose its node in the storm, so it is repeated afterwards. While there are two copies, they
    /// must also survive the loss of disks.
    fn change_copies(&mut self, blow: &Blow) -> Result<()> {
        for count in ["2", "1"] {
            let mut command = self.cluster.hexad();
            command.args(["cluster", "copies", count, "--endpoint", &blow.struck[0].http]);
            thread::scope(|scope| {
                scope.spawn(|| run(&mut command).ok());
                sleep(Duration::from_millis(self.random.random_range(20..500)));
                self.storm(blow)
            })?;
            self.settle()?;
            run(&mut command)?;
            if count == "2" {
                for kind in [Kind::Pause, Kind::Wipe, Kind::RollBack, Kind::HardCase] {
                    self.inflict(Fault { kind, ..blow.fault })?;
                }
            }
        }
        Ok(())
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
}

fn split(nodes: &[Node], is_first: impl Fn(&Node) -> bool) -> (Vec<Node>, Vec<Node>) {
    nodes.iter().cloned().partition(is_first)
}

fn isolate(some: &[Node], rest: &[Node]) -> Result<()> {
    network::cut(some, rest, Cut::Packets)?;
    network::cut(rest, some, Cut::Packets)
}
