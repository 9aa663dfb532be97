//! A block's column of graphs. From format 14 on it may be shortened in two ways, before it is written as a [`Column`]:
//!
//! ```text
//! graphs   a a a c c a a b
//! runs     starts 0 3 5 7 8    values a c a b      a subject's quads are mostly in one graph
//! table    a b c               codes  0 2 0 1      neighbours share few graphs, whose ids lie far apart
//! ```

use std::ops::Range;

use hexad_model::{Id, Result};

use super::column::{Column, repeat};
use super::column_encoder::{ColumnEncoder, width};
use super::{Reader, put_varint};

/// Starts the header of a shortened column. No other column starts with it.
const MARKER: u8 = 66;

pub(super) struct GraphColumn {
    /// For each entry or run, its graph or that one's place in the table.
    codes: Column,
    /// Boxed, since most blocks have one graph.
    shortened: Option<Box<Shortened>>,
}

struct Shortened {
    /// With the number of runs.
    starts: Option<(Column, usize)>,
    table: Option<(Column, usize)>,
}

impl GraphColumn {
    pub fn decode(reader: &mut Reader<'_>, len: usize) -> Result<Self> {
        if reader.bytes.get(reader.offset) != Some(&MARKER) {
            return Ok(Self { codes: Column::decode(reader, len)?, shortened: None });
        }
        reader.skip(1)?;
        let mut part = |extra: usize| -> Result<_> {
            let count = reader.at_most(len)?;
            (count > 0).then(|| Ok((Column::decode(reader, count + extra)?, count))).transpose()
        };
        let (starts, table) = (part(1)?, part(0)?);
        let codes = Column::decode(reader, starts.map_or(len, |(_, runs)| runs))?;
        Ok(Self { codes, shortened: Some(Box::new(Shortened { starts, table })) })
    }

    #[inline(always)]
    pub fn constant(&self) -> Option<u64> {
        self.codes.constant().filter(|_| self.shortened.is_none())
    }

    #[inline(always)]
    pub fn get(&self, bytes: &[u8], entry: usize) -> u64 {
        match &self.shortened {
            None => self.codes.get(bytes, entry),
            Some(shortened) => shortened.graph(bytes, self.codes.get(bytes, shortened.run_of(bytes, entry))),
        }
    }

    /// Whether any of its `len` entries is of `graph`.
    pub fn contains(&self, bytes: &[u8], len: usize, graph: u64) -> bool {
        let among = |count: usize| (0..count).any(|index| self.codes.get(bytes, index) == graph);
        match self.shortened.as_deref() {
            Some(&Shortened { table: Some((table, count)), .. }) => {
                table.lower_bound(bytes, 0..count, graph).1
            }
            Some(&Shortened { starts: Some((_, runs)), .. }) => among(runs),
            _ => among(len),
        }
    }

    /// Appends the graphs of `entries`.
    #[inline(always)]
    pub fn extend(&self, bytes: &[u8], entries: Range<usize>, out: &mut Vec<Id>) {
        match &self.shortened {
            None => self.codes.extend(bytes, entries, out),
            Some(shortened) => shortened.extend(self.codes, bytes, entries, out),
        }
    }
}

impl Shortened {
    fn run_of(&self, bytes: &[u8], entry: usize) -> usize {
        self.starts.map_or(entry, |(starts, runs)| starts.lower_bound(bytes, 1..runs, entry as u64 + 1).0 - 1)
    }

    #[inline]
    fn graph(&self, bytes: &[u8], code: u64) -> u64 {
        self.table.map_or(code, |(table, count)| table.get(bytes, code.min(count as u64 - 1) as usize))
    }

    #[inline(never)]
    fn extend(&self, codes: Column, bytes: &[u8], mut entries: Range<usize>, out: &mut Vec<Id>) {
        let Some((starts, runs)) = self.starts else {
            let start = out.len();
            codes.extend(bytes, entries, out);
            return out[start..].iter_mut().for_each(|code| code.0 = self.graph(bytes, code.0));
        };
        let mut run = self.run_of(bytes, entries.start);
        while !entries.is_empty() {
            let end = if run + 1 < runs { starts.get(bytes, run + 1) as usize } else { entries.end };
            let end = end.clamp(entries.start, entries.end);
            repeat(out, Id(self.graph(bytes, codes.get(bytes, run))), end - entries.start);
            (entries.start, run) = (end, run + 1);
        }
    }
}

/// Holds the encoder's scratch space.
#[derive(Default)]
pub(super) struct GraphEncoder {
    starts: Vec<u64>,
    values: Vec<u64>,
    table: Vec<u64>,
    plain: Vec<u8>,
}

impl GraphEncoder {
    /// Writes `graphs` in the shortest form that it finds.
    pub fn encode(&mut self, graphs: &[u64], encoder: &mut ColumnEncoder, out: &mut Vec<u8>) {
        let Self { starts, values, table, plain } = self;
        let runs = 1 + graphs.windows(2).filter(|pair| pair[0] != pair[1]).count();
        if runs == 1 {
            return encoder.encode(graphs, out);
        }
        let start = out.len();
        out.push(MARKER);
        values.clear();
        // A start takes about six bits.
        if 3 * runs <= 2 * graphs.len() {
            starts.clear();
            starts.push(0);
            for run in graphs.chunk_by(u64::eq) {
                values.push(run[0]);
                starts.push(starts[starts.len() - 1] + run.len() as u64);
            }
            put_varint(out, runs as u64);
            encoder.encode(starts, out);
        } else {
            values.extend(graphs);
            put_varint(out, 0);
        }
        table.clone_from(values);
        table.sort_unstable();
        table.dedup();
        let (value_bits, code_bits) =
            (width(table[table.len() - 1] - table[0]), width(table.len() as u64 - 1));
        if (values.len() - table.len()) * value_bits as usize
            > (values.len() - table.len() / 3) * code_bits as usize
        {
            put_varint(out, table.len() as u64);
            encoder.encode(table, out);
            values.iter_mut().for_each(|value| *value = table.partition_point(|other| other < value) as u64);
        } else {
            put_varint(out, 0);
        }
        encoder.encode(values, out);
        plain.clear();
        encoder.encode(graphs, plain);
        if plain.len() <= out.len() - start {
            out.truncate(start);
            out.extend_from_slice(plain);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn round_trip(graphs: &[u64]) -> (GraphColumn, Vec<u8>) {
        let mut bytes = Vec::new();
        GraphEncoder::default().encode(graphs, &mut ColumnEncoder::default(), &mut bytes);
        bytes.extend(crate::codec::PADDING);
        (GraphColumn::decode(&mut Reader { bytes: &bytes, offset: 0 }, graphs.len()).unwrap(), bytes)
    }

    proptest! {
        #[test]
        fn graphs_read_back(
            runs in prop::collection::vec((any::<u64>(), any::<usize>()), 1..600),
            (distinct, run_max) in (prop_oneof![2..9u64, 9..2000u64], prop_oneof![1..3usize, 3..40usize]),
        ) {
            let graph = |number: u64| (number % distinct).min(1) << 60 | (number % distinct * 7919 % 100_003);
            let graphs = runs.iter().flat_map(|&(number, len)| std::iter::repeat_n(graph(number), 1 + len % run_max));
            let graphs = Vec::from_iter(graphs.take(1024));
            let ((column, bytes), mut some) = (round_trip(&graphs), Vec::new());
            prop_assert!((0..graphs.len()).all(|entry| column.get(&bytes, entry) == graphs[entry]));
            let entries = graphs.len() / 3..graphs.len() - graphs.len() / 5;
            column.extend(&bytes, entries.clone(), &mut some);
            prop_assert!(some.iter().map(|id| &id.0).eq(&graphs[entries]));
            prop_assert!((0..20).map(graph).all(|it| column.contains(&bytes, graphs.len(), it) == graphs.contains(&it)));
        }
    }

    #[test]
    fn runs_and_repeats_are_stored_once() {
        let bytes = |graph: fn(u64) -> u64| round_trip(&Vec::from_iter((0..1024).map(graph))).1.len();
        assert!(bytes(|entry| entry / 8 * 7919 % 100_003) < 350);
        assert!(bytes(|entry| entry % 300 * 7_919_113 % (1 << 24)) < 2100);
    }
}
