//! Shows what a request has waited for: as JSON, and in a [`Server-Timing`](https://www.w3.org/TR/server-timing/) header.

use std::fmt::{self, Display};
use std::time::Duration;

use hexad_runtime::{Account, Spent, Wait};
use serde_json::{Map, Value, json};

pub struct Timing {
    spent: Spent,
    calls: Vec<(&'static str, Duration)>,
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

impl Timing {
    pub fn of(account: &Account) -> Self {
        Self { spent: account.spent(), calls: account.calls() }
    }

    fn waits(&self) -> impl Iterator<Item = (&'static str, f64)> {
        let waits = Wait::ALL.into_iter().filter(|&wait| !self.spent.on(wait).is_zero());
        waits.map(|wait| (wait.name(), milliseconds(self.spent.on(wait))))
    }

    fn calls(&self) -> impl Iterator<Item = (&'static str, f64)> {
        self.calls.iter().map(|&(name, time)| (name, milliseconds(time)))
    }

    fn longest_ms(&self) -> f64 {
        f64::from(self.spent.longest.micros) / 1000.0
    }

    pub fn to_json(&self) -> Value {
        let member = |(name, ms): (&str, f64)| (name.to_owned(), Value::from(ms));
        let longest = self.spent.longest;
        json!({
            "ms": Map::from_iter(self.waits().map(member)),
            "calls_ms": Map::from_iter(self.calls().map(member)),
            "longest": { "for": longest.wait.name(), "node": longest.node, "ms": self.longest_ms() },
        })
    }
}

/// The header's value.
impl Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "total;dur={}", milliseconds(self.spent.total()))?;
        self.waits().try_for_each(|(name, ms)| write!(f, ", {name};dur={ms}"))?;
        self.calls().try_for_each(|(name, ms)| write!(f, ", calls;desc=\"{name}\";dur={ms}"))?;
        let (wait, node) = (self.spent.longest.wait.name(), self.spent.longest.node);
        write!(f, ", longest;desc=\"{wait} on node {node}\";dur={}", self.longest_ms())
    }
}
