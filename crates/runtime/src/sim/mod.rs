//! Simulated machines, for running a whole cluster on one thread under faults that a seed replays.
//!
//! The seams are cut low: at files and at byte streams. So the framing, the pings and the write-then-rename
//! dances that run here are the ones that run on real machines. Time is tokio's paused clock, which jumps
//! ahead whenever every task is waiting; an hour of timeouts costs no more than the work done in it.
//!
//! Left out: threads (so no data race can show here), and clocks that differ. Computing takes no time, unless a
//! test says otherwise with [`World::set_slowness`].

mod datagrams;
mod delays;
mod disk;
mod inode;
mod network;
mod page_cache;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::NodeId;
use parking_lot::Mutex;

pub(crate) use self::delays::Delays;
pub use self::disk::{DiskImage, ReadFaults, SimDisk};
use self::network::Switch;
use crate::{Cpu, Env, Memory, Random, Tasks, WallClock};

const DEFAULT_MEMORY_BYTES: usize = 256 << 20;
const START_GAP_MICROS: u64 = 1_000_000;

/// Runs `test` on one thread with a paused clock. The same seed gives the same run.
///
/// `HEXAD_SEED_SHIFT=N` adds `N` to every seed, so that a sweep also reaches the tests that fix theirs.
pub fn run<T>(seed: u64, test: impl AsyncFnOnce(World) -> T) -> T {
    let shift = std::env::var("HEXAD_SEED_SHIFT").map_or(Ok(0), |text| text.parse());
    let seed = seed.wrapping_add(shift.expect("HEXAD_SEED_SHIFT is a number"));
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.build().expect("a runtime without I/O needs nothing that can fail");
    // Outside the runtime, the world would set its clock by the real one.
    runtime.block_on(async { test(World::new(seed)).await })
}

/// The seeds that a test should run: `HEXAD_SEEDS=7` replays one, and `HEXAD_SEEDS=0..100` runs many.
pub fn seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("HEXAD_SEEDS") else { return default };
    let number = |text: &str| text.parse::<u64>().expect("HEXAD_SEEDS is N or FROM..TO");
    match text.split_once("..") {
        Some((from, to)) => number(from)..number(to),
        None => number(&text)..number(&text) + 1,
    }
}

/// Machines, their disks and the network between them. A node is found by its id alone, unless it has been
/// given an address with [`World::set_address`].
#[derive(Clone)]
pub struct World(Arc<Shared>);

struct Shared {
    random: Random,
    switch: Switch,
    clock: WallClock,
    machines: Mutex<Machines>,
}

#[derive(Default)]
struct Machines {
    disks: BTreeMap<NodeId, SimDisk>,
    running: BTreeMap<NodeId, Env>,
    /// Processes that still exist, although another machine has taken their node's place.
    replaced: Vec<Env>,
    /// What the last process to start took for the time.
    clock: u64,
    /// Of processes that have ended.
    panics: usize,
}

impl World {
    /// The cluster that simulated nodes name when they greet each other.
    pub const CLUSTER: &str = "simulated";

    pub fn new(seed: u64) -> Self {
        let random = Random::from_seed(seed);
        Self(Arc::new(Shared {
            switch: Switch::new(random.fork()),
            random,
            clock: WallClock::SimulatedSince(tokio::time::Instant::now()),
            machines: Mutex::default(),
        }))
    }

    pub fn random(&self) -> &Random {
        &self.0.random
    }

    /// Starts a process on the node's machine, with the disk as the last one left it. One that is still
    /// running is killed first.
    pub fn start(&self, node: NodeId) -> Env {
        self.start_with_memory(node, DEFAULT_MEMORY_BYTES)
    }

    pub fn start_with_memory(&self, node: NodeId, memory_bytes: usize) -> Env {
        self.kill(node);
        let tasks = Tasks::simulated(node, self.disk(node).delays());
        let started_at = {
            let mut machines = self.0.machines.lock();
            machines.clock += START_GAP_MICROS;
            machines.clock
        };
        let memory = Memory::new(memory_bytes);
        let env = Env {
            node,
            net: self.0.switch.plug_in(node, &memory, &tasks),
            disk: self.disk(node).mount(&tasks),
            memory,
            cpu: Cpu::simulated(),
            tasks,
            random: self.0.random.fork(),
            clock: self.0.clock,
            started_at,
        };
        self.0.machines.lock().running.insert(node, env.clone());
        env
    }

    /// Gives the node a new machine with an empty disk, and returns the process on the old one. That stays as it is,
    /// paused or not, and is reached at the address that it was last [given](World::set_address), if any.
    pub fn replace_machine(&self, node: NodeId) -> ReplacedProcess {
        self.0.switch.keep_at_old_address(node);
        let mut machines = self.0.machines.lock();
        let env = machines.running.remove(&node).expect("the node runs");
        machines.disks.remove(&node);
        machines.replaced.push(env.clone());
        ReplacedProcess(env)
    }

    /// Processes that start from now on take the time to be earlier than the ones before them did.
    pub fn turn_back_clocks(&self) {
        self.0.machines.lock().clock = 0;
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.0.machines.lock().running.get(&node).is_some_and(|env| !env.tasks.is_shut_down())
    }

    /// Ends the process, as `kill -9` does: its connections break, and the kernel keeps what it wrote.
    pub fn kill(&self, node: NodeId) {
        self.disk(node).unmount();
        let Some(env) = self.0.machines.lock().running.remove(&node) else { return };
        self.0.switch.unplug(node);
        env.shutdown();
        self.0.machines.lock().panics += env.tasks.panics();
    }

    /// As [`World::kill`], and the disk loses or tears what was not synced. To keep the peers from being
    /// told, as in a real power cut, [`World::isolate`] the node too.
    pub fn crash(&self, node: NodeId) {
        self.kill(node);
        self.disk(node).lose_power();
    }

    /// Freezes the process while its clock runs on.
    pub fn pause(&self, node: NodeId) {
        self.set_paused(node, true);
    }

    pub fn resume(&self, node: NodeId) {
        self.set_paused(node, false);
    }

    /// From now on the running process's queries take `slowness` times as long to compute as on a real core.
    pub fn set_slowness(&self, node: NodeId, slowness: u32) {
        self.0.machines.lock().running[&node].cpu.set_slowness(slowness);
    }

    /// From now on the running process is told that its host takes this `share` of the time. That alone stops nothing.
    pub fn set_steal(&self, node: NodeId, share: f64) {
        self.0.machines.lock().running[&node].cpu.set_steal(share);
    }

    pub fn disk(&self, node: NodeId) -> SimDisk {
        let mut machines = self.0.machines.lock();
        machines.disks.entry(node).or_insert_with(|| SimDisk::new(self.0.random.fork())).clone()
    }

    /// From now on, new connections reach the node only if they are dialled to this address.
    pub fn set_address(&self, node: NodeId, address: &str) {
        self.0.switch.set_address(node, address);
    }

    /// Holds up all that goes from one node to the other, in that direction only.
    pub fn cut(&self, from: NodeId, to: NodeId) {
        self.0.switch.set_cut(from, to, true);
    }

    /// Loses this share of the datagrams, beside what [`World::set_loss`] does, and leaves the streams alone.
    pub fn set_datagram_loss(&self, probability: f64) {
        self.0.switch.set_datagram_loss(probability);
    }

    pub fn mend(&self, from: NodeId, to: NodeId) {
        self.0.switch.set_cut(from, to, false);
    }

    /// Holds up the connections that one node dials to the other, as a stateful firewall does. It can still be called.
    pub fn cut_calls(&self, from: NodeId, to: NodeId) {
        self.0.switch.cut_calls(from, to);
    }

    /// Cuts a node off from all others, both ways.
    pub fn isolate(&self, node: NodeId) {
        self.0.switch.set_isolated(node, true);
    }

    pub fn rejoin(&self, node: NodeId) {
        self.0.switch.set_isolated(node, false);
    }

    /// Ends every cut and isolation. What was held up on connections that survived arrives now.
    pub fn heal(&self) {
        self.0.switch.heal();
    }

    /// Each write takes up to `usual` to arrive, and one in fifty takes up to `rare`. A connection keeps its
    /// order, but connections overtake each other.
    pub fn set_delay(&self, usual: Duration, rare: Duration) {
        self.0.switch.set_delay(usual, rare);
    }

    /// Each write takes exactly so long to arrive, so that the clock counts round trips.
    pub fn fix_delay(&self, delay: Duration) {
        self.set_delay(Duration::ZERO, Duration::ZERO);
        self.0.switch.set_least_delay(delay);
    }

    /// From now on each node passes one write at a time, in or out, and that takes so long besides its bytes.
    pub fn set_write_cost(&self, cost: Duration) {
        self.0.switch.set_write_cost(cost);
    }

    /// The chance that a write is lost, and its connection with it.
    pub fn set_loss(&self, probability: f64) {
        self.0.switch.set_loss(probability);
    }

    /// From now on a new connection takes this much longer to open. Open ones are as quick as before.
    pub fn set_dial_time(&self, time: Duration) {
        self.0.switch.set_dial_time(time);
    }

    /// How many dials have been slowed by [`World::set_dial_time`].
    pub fn slow_dials(&self) -> usize {
        self.0.switch.slow_dials()
    }

    /// How many tasks have panicked, in all processes so far.
    pub fn panics(&self) -> usize {
        let machines = self.0.machines.lock();
        machines.panics
            + machines.running.values().chain(&machines.replaced).map(|env| env.tasks.panics()).sum::<usize>()
    }

    fn set_paused(&self, node: NodeId, paused: bool) {
        if let Some(env) = self.0.machines.lock().running.get(&node) {
            env.tasks.set_paused(paused);
        }
    }
}

/// A process on a machine that has been [replaced](World::replace_machine).
pub struct ReplacedProcess(Env);

impl ReplacedProcess {
    pub fn set_paused(&self, is_paused: bool) {
        self.0.tasks.set_paused(is_paused);
    }

    pub fn is_running(&self) -> bool {
        !self.0.tasks.is_shut_down()
    }

    pub fn kill(self) {
        self.0.shutdown();
    }
}

impl Drop for Shared {
    /// Handlers keep their nodes alive, and would leak them.
    fn drop(&mut self) {
        self.switch.unplug_replaced();
        self.machines.get_mut().replaced.iter().for_each(Env::shutdown);
        for (&node, env) in &self.machines.get_mut().running {
            self.switch.unplug(node);
            env.shutdown();
        }
    }
}
