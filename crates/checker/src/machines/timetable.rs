//! Which machine does what to its nodes, and when. It is a function of the seed, so the machines need not talk.
//!
//! First come single faults, each on one machine or one zone, with time to recover in between; the limits on time
//! apply to those. Then every machine goes its own way, and the faults overlap.

use rand::prelude::*;

pub const ZONES: usize = 3;
const FIRST_MS: u64 = 20_000;
const HOLD_MS: u64 = 6_000;
const SINGLE_EVERY_MS: u64 = 18_000;
const CALM_AT_END_MS: u64 = 25_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    Kill,
    Pause,
    Cut,
    NoCallsIn,
    Lossy,
    /// Only ever in the first zone.
    Wipe,
    /// For so long that the replicas move.
    StayDead,
}

#[derive(Debug)]
pub struct Blow {
    pub harm: Harm,
    pub machines: Vec<usize>,
    /// How many nodes of each, unless it is the network that is harmed.
    pub nodes: usize,
    /// From the start of the traffic.
    pub start_ms: u64,
    pub end_ms: u64,
    pub is_single: bool,
}

/// In the order of their starts on any one machine. Machine `i` is in zone `i % ZONES`.
pub fn timetable(seed: u64, machines: usize, nodes_each: usize, seconds: u64) -> Vec<Blow> {
    use Harm::*;
    let mut random = StdRng::seed_from_u64(seed);
    let mut singles: Vec<_> =
        [Kill, Pause, Cut, NoCallsIn].into_iter().flat_map(|harm| [(harm, false), (harm, true)]).collect();
    singles.shuffle(&mut random);
    let (mut blows, mut start_ms) = (Vec::new(), FIRST_MS);
    for (harm, is_whole_zone) in singles {
        let one = random.random_range(0..machines);
        let is_struck = |other: &usize| *other == one || is_whole_zone && other % ZONES == one % ZONES;
        let (machines, end_ms) = ((0..machines).filter(is_struck).collect(), start_ms + HOLD_MS);
        blows.push(Blow { harm, machines, nodes: nodes_each, start_ms, end_ms, is_single: true });
        start_ms += SINGLE_EVERY_MS;
    }

    for machine in 0..machines {
        let mut start_ms = start_ms;
        for round in 0.. {
            start_ms += random.random_range(1_000..6_000 * machines as u64);
            let harms = [Kill, Pause, Cut, NoCallsIn, Lossy, if machine % ZONES == 0 { Wipe } else { Kill }];
            let (harm, nodes, hold_ms) = if round == 0 && machine == 1 {
                (StayDead, 2, 40_000)
            } else {
                let harm = harms[random.random_range(0..harms.len())];
                (harm, random.random_range(1..=nodes_each), random.random_range(300..HOLD_MS))
            };
            let end_ms = start_ms + hold_ms;
            if end_ms + CALM_AT_END_MS > seconds * 1000 {
                break;
            }
            blows.push(Blow { harm, machines: vec![machine], nodes, start_ms, end_ms, is_single: false });
            start_ms = end_ms;
        }
    }
    blows
}
