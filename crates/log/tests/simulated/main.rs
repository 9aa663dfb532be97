//! The whole log, on simulated machines. `HEXAD_SEEDS=N` runs more seeds, and `HEXAD_SEED=S` replays one.

mod cluster;
mod faults;
mod feeds;
mod history;
mod machines;
mod records;
mod restarts;
