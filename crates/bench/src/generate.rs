//! `hexad generate`.

use std::io;

use anyhow::{Context, Result};

use crate::graph::{Graph, Part};

/// Writes the benchmark's graph to standard output, as N-Triples.
#[derive(Debug, Clone, clap::Args)]
pub struct GenerateArgs {
    /// The size of the whole graph, from 100000 to 40G (k, M and G are understood).
    #[arg(long, value_name = "N", value_parser = parse_count)]
    pub triples: u64,
    /// The same seed and size always give the same graph.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Writes only part I of K. Parts 1 to K make up the graph, and so do parts 0 to K-1.
    #[arg(long, value_name = "I/K", default_value = "1/1")]
    pub part: Part,
}

impl GenerateArgs {
    pub fn run(self) -> Result<()> {
        // With the usual 64 KiB, waking the reader costs more than making the triples. Output that is not a
        // pipe refuses this, which is as well.
        #[cfg(target_os = "linux")]
        let _ = rustix::pipe::fcntl_setpipe_size(io::stdout(), 1 << 20);
        let graph = Graph::new(self.triples, self.seed)?;
        graph.write(self.part, &mut io::stdout().lock()).context("cannot write the graph")
    }
}

pub fn parse_count(text: &str) -> Result<u64> {
    let units = [('k', 1_000), ('M', 1_000_000), ('G', 1_000_000_000)];
    let (digits, unit) = units
        .into_iter()
        .find_map(|(suffix, unit)| Some((text.strip_suffix(suffix)?, unit)))
        .unwrap_or((text, 1));
    digits.replace('_', "").parse::<u64>()?.checked_mul(unit).context("the number is too large")
}
