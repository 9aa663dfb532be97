# A stand-in for each late call

## The problem

A query waits for the slowest of dozens of nodes. Nothing helped it for 125 ms, and then the whole query ran again. A node that was slow, but answered its pings, was simply waited for.

## The design

[`request.rs`](../crates/exec/src/dispatch/request.rs) says which calls can be repeated, and [`race.rs`](../crates/exec/src/dispatch/race.rs) repeats them.
