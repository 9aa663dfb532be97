//! A mix of queries: the shapes that a run sends, and their shares.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use anyhow::{Result, ensure};

use super::varied::{Instance, Length, Template};
use super::{Class, Query};
use crate::dice::Dice;
use crate::graph::Graph;

/// Weights of templates are integers, in these parts of a percent.
const PARTS_PER_PERCENT: u64 = 1 << 20;

/// Names a query apart from its constants: a class of the main mix, or a template by its class and rank.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Shape {
    Main(Class),
    Varied(Length, u8),
}

impl Shape {
    /// The name of the class that it is reported in.
    pub fn class_name(self) -> String {
        match self {
            Shape::Main(class) => class.to_string(),
            Shape::Varied(length, _) => length.name().to_owned(),
        }
    }

    /// What the 99th percentile of its class may be.
    pub fn limit_ms(self) -> f64 {
        match self {
            Shape::Main(class) => class.limit_ms(),
            Shape::Varied(length, _) => length.limit_ms(),
        }
    }

    /// Names its random stream.
    pub fn stream(self) -> u64 {
        match self {
            Shape::Main(class) => class as u64,
            Shape::Varied(length, rank) => (length as u64 + 1) << 8 | u64::from(rank),
        }
    }
}

impl Display for Shape {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Shape::Main(class) => class.fmt(f),
            Shape::Varied(length, rank) => f.pad(&format!("{}-{rank}", length.name())),
        }
    }
}

#[derive(Debug, Clone)]
enum Source {
    Main(Class),
    Varied(Arc<Template>),
}

/// One shape of a mix.
#[derive(Debug, Clone)]
pub struct Entry {
    /// Its share of the queries is in proportion to this.
    pub weight: u64,
    source: Source,
}

impl Entry {
    pub fn shape(&self) -> Shape {
        match &self.source {
            Source::Main(class) => Shape::Main(*class),
            Source::Varied(template) => Shape::Varied(template.length, template.rank),
        }
    }

    /// A query of this shape.
    pub fn draw(&self, graph: &Graph, dice: &mut Dice) -> Query {
        match &self.source {
            Source::Main(class) => Query::draw(graph, *class, dice),
            Source::Varied(template) => Query::Varied(Instance::draw(template, graph, dice)),
        }
    }

    /// The text of one query of this shape, always the same for a graph.
    pub fn sample(&self, graph: &Graph) -> String {
        self.draw(graph, &mut Dice::new(graph.seed())).text(graph)
    }
}

/// The shapes that a run sends. Those of one class are next to each other.
#[derive(Debug, Clone)]
pub struct Mix {
    entries: Vec<Entry>,
    total_weight: u64,
}

impl Mix {
    fn new(entries: Vec<Entry>) -> Mix {
        Mix { total_weight: entries.iter().map(|entry| entry.weight).sum(), entries }
    }

    /// The eleven fixed classes.
    pub fn main() -> Mix {
        Mix::new(
            Class::ALL
                .map(|class| Entry { weight: class.share_percent(), source: Source::Main(class) })
                .into(),
        )
    }

    /// The 100 templates of a seed. Each class has its share, and within it the templates' shares are Zipf.
    pub fn varied(seed: u64) -> Mix {
        let entry = |template: Arc<Template>| {
            let zipf = |rank: u8| PARTS_PER_PERCENT / u64::from(rank);
            let whole_class: u64 = (1..=template.length.templates()).map(zipf).sum();
            let weight =
                template.length.share_percent() * PARTS_PER_PERCENT * zipf(template.rank) / whole_class;
            Entry { weight, source: Source::Varied(template) }
        };
        Mix::new(Template::draw_all(seed).into_iter().map(entry).collect())
    }

    /// Keeps the classes and templates that are named, or all if none is.
    pub fn only(mut self, names: &[String]) -> Result<Mix> {
        let is_named = |entry: &Entry, name: &String| {
            *name == entry.shape().class_name() || *name == entry.shape().to_string()
        };
        for name in names {
            let mut classes: Vec<_> = self.entries.iter().map(|entry| entry.shape().class_name()).collect();
            classes.dedup();
            ensure!(
                self.entries.iter().any(|entry| is_named(entry, name)),
                "this --mix has no class or template {name:?}; its classes are {}",
                classes.join(", ")
            );
        }
        self.entries.retain(|entry| names.is_empty() || names.iter().any(|name| is_named(entry, name)));
        Ok(Mix::new(self.entries))
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// An entry's share of the queries, from 0 to 1.
    pub fn share(&self, entry: &Entry) -> f64 {
        entry.weight as f64 / self.total_weight as f64
    }

    /// The index of an entry, drawn in proportion to the shares.
    pub fn draw(&self, dice: &mut Dice) -> usize {
        let (roll, mut passed) = (dice.below(self.total_weight), 0);
        let reaches_roll = |entry: &Entry| {
            passed += entry.weight;
            passed > roll
        };
        self.entries.iter().position(reaches_roll).expect("the roll is below the sum")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts_in_a_million(mix: &Mix) -> Vec<u64> {
        let (mut dice, mut counts) = (Dice::new(1), vec![0; mix.entries.len()]);
        (0..1_000_000).for_each(|_| counts[mix.draw(&mut dice)] += 1);
        counts
    }

    fn percent(counts: &[u64]) -> u64 {
        (counts.iter().sum::<u64>() + 5000) / 10_000
    }

    #[test]
    fn classes_are_drawn_in_their_shares() {
        let shares: Vec<_> = counts_in_a_million(&Mix::main()).chunks(1).map(percent).collect();
        assert_eq!(shares, [30, 10, 10, 15, 8, 5, 1, 8, 5, 6, 2]);
    }

    #[test]
    fn templates_are_zipf_within_the_shares_of_their_classes() {
        let counts = counts_in_a_million(&Mix::varied(1));
        assert_eq!(counts.len(), 100);
        let classes = [&counts[..45], &counts[45..80], &counts[80..]];
        assert_eq!(classes.map(percent), [60, 33, 7]);
        for class in classes {
            for (rank, count) in (1..).zip(class) {
                assert!((85..=115).contains(&(100 * count * rank / class[0])), "rank {rank} of {class:?}");
            }
        }
    }
}
