//! The store, tested through its public interface on a simulated disk.

mod faults;
mod histories;
mod model;
mod repair;
mod sizes;
