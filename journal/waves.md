# Waves: a call is judged by those made with it

## The problem

At [the full size](runs/where-the-time-goes.md) a chain of five hops took 229 ms, and each of its wide stages about 50. A call was late only at twice the time that nine in ten of its kind take,
and rows that waited at a shuffle relay pinned the next stage to it.

## What it gains

A simulation of 399 nodes with bands, in which each node passes one message at a time and loses its cores for 9% of the time. Times are in ms.

| "evidence count" | median | 90% | messages of the whole run |
| --- | --- | --- | --- |
| before | 224 | 290 | 186,000 |
| [waves](../crates/exec/src/dispatch/wave.rs), and a larger budget | 152 | 231 | 176,000 |
| wide stages by [direct calls](../crates/exec/src/dispatch/direct.rs) | 181 | 260 | 156,000 |
| **both** | **121** | **163** | 152,000 |
