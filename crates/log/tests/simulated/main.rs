//! The whole log, on simulated machines. `HEXAD_SEEDS=0..N` runs more seeds, and `HEXAD_SEEDS=N` replays one.

mod absent;
mod cluster;
mod disks;
mod elections;
mod faults;
mod feeds;
mod history;
mod holes;
mod keys;
mod late_copies;
mod machines;
mod records;
mod relays;
mod restarts;
mod snapshots;
mod unnoted;
mod unreadable;
mod voters;
