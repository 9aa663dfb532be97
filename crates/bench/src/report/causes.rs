//! Where the time of the typical and of the slowest queries went, by the store's `Server-Timing` headers.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::Serialize;

use crate::traffic::Asked;

const NAMES_KEPT: usize = 12;

#[derive(Debug, Serialize)]
pub struct Causes {
    /// The fifth of the answered queries that lies around the median.
    pub typical: Group,
    /// The slowest hundredth of them.
    pub slowest: Group,
}

/// The lists are sorted, largest first.
#[derive(Debug, Serialize)]
pub struct Group {
    pub count: usize,
    pub mean_ms: f64,
    /// The mean time for each cause. They add up to `mean_ms`, with `outside` for what the store did not see.
    pub waits_ms: Vec<(String, f64)>,
    /// The mean time that the entry node spent on calls of each kind.
    pub calls_ms: Vec<(String, f64)>,
    /// For what share of the queries this was the longest single wait.
    pub longest: Vec<(String, f64)>,
    pub classes: Vec<(String, f64)>,
}

/// The name, description and duration of each of a header's metrics.
fn metrics(header: &str) -> impl Iterator<Item = (&str, &str, f64)> {
    header.split(", ").filter_map(|metric| {
        let (rest, ms) = metric.rsplit_once(";dur=")?;
        let (name, description) = rest.split_once(";desc=").unwrap_or((rest, ""));
        Some((name, description.trim_matches('"'), ms.parse().ok()?))
    })
}

impl Causes {
    /// `None` if no answer had the header.
    pub fn of<'a>(asked: impl Iterator<Item = &'a Asked>) -> Option<Self> {
        let timed = |asked: &'a Asked| Some((asked, asked.answer.as_ref().ok()?.timing.as_deref()?));
        let mut all: Vec<_> = asked.filter_map(timed).collect();
        all.sort_unstable_by(|(a, _), (b, _)| a.wait_ms.total_cmp(&b.wait_ms));
        let group =
            |from: usize, to: usize| Group::of(&all[all.len() * from / 100..(all.len() * to).div_ceil(100)]);
        (!all.is_empty()).then(|| Self { typical: group(40, 60), slowest: group(99, 100) })
    }
}

impl Group {
    fn of(queries: &[(&Asked, &str)]) -> Self {
        let mut sums: [BTreeMap<String, f64>; 4] = Default::default();
        let [waits, calls, longest, classes] = &mut sums;
        for (asked, header) in queries {
            *classes.entry(asked.shape.class_name()).or_default() += 1.0;
            for (name, description, ms) in metrics(header) {
                let (sums, name, added) = match name {
                    "total" => (&mut *waits, "outside", asked.wait_ms - ms),
                    "calls" => (&mut *calls, description, ms),
                    "longest" => (&mut *longest, description, 1.0),
                    _ => (&mut *waits, name, ms),
                };
                *sums.entry(name.to_owned()).or_default() += added;
            }
        }
        let count = queries.len();
        let [waits_ms, calls_ms, longest, classes] = sums.map(|sums| {
            let mut means: Vec<_> = sums.into_iter().map(|(name, sum)| (name, sum / count as f64)).collect();
            means.sort_by(|a, b| b.1.total_cmp(&a.1));
            means.truncate(NAMES_KEPT);
            means
        });
        let mean_ms = queries.iter().map(|(asked, _)| asked.wait_ms).sum::<f64>() / count as f64;
        Self { count, mean_ms, waits_ms, calls_ms, longest, classes }
    }
}

fn write_list(f: &mut fmt::Formatter, title: &str, list: &[(String, f64)], factor: f64) -> fmt::Result {
    let items = Vec::from_iter(list.iter().map(|(name, value)| format!("{name} {:.1}", value * factor)));
    writeln!(f, "  {title}: {}", items.join(", "))
}

impl Display for Causes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (title, group) in [("a typical query", &self.typical), ("the slowest 1%", &self.slowest)] {
            writeln!(f, "{title} took {:.1} ms", group.mean_ms)?;
            write_list(f, "ms", &group.waits_ms, 1.0)?;
            write_list(f, "ms in calls", &group.calls_ms, 1.0)?;
        }
        write_list(f, "% whose longest wait was", &self.slowest.longest, 100.0)?;
        write_list(f, "% of class", &self.slowest.classes, 100.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::Answer;
    use crate::workload::Mix;

    #[test]
    fn the_slowest_queries_have_causes_of_their_own() {
        let shape = Mix::main().entries()[0].shape();
        let asked = |number: u32| {
            let (wait_ms, header) = match number {
                0 => (
                    90.0,
                    r#"total;dur=80, feed;dur=80, calls;desc="a<b>";dur=79, longest;desc="feed on node 7";dur=70"#,
                ),
                _ => (3.0, r#"total;dur=2, work;dur=2, longest;desc="work on node 1";dur=2"#),
            };
            let answer =
                Answer { bytes: 0, commit: None, floor: 0, timing: Some(header.into()), reading: None };
            Asked { shape, scheduled_s: 0.0, lag_ms: 0.0, wait_ms, answer: Ok(answer) }
        };
        let Causes { typical, slowest } = Causes::of(Vec::from_iter((0..100).map(asked)).iter()).unwrap();
        assert_eq!(typical.waits_ms, [("work".into(), 2.0), ("outside".into(), 1.0)]);
        assert_eq!(slowest.waits_ms, [("feed".into(), 80.0), ("outside".into(), 10.0)]);
        assert_eq!(slowest.calls_ms, [("a<b>".into(), 79.0)]);
        assert_eq!(slowest.longest, [("feed on node 7".into(), 1.0)]);
    }
}
