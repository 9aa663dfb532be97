//! The ends of sort keys that make an order total: see [`hexad_plan::TieBreakers`]. Each has a fixed width, so no key
//! becomes a prefix of another, and a long text makes no long key.

use std::ops::ControlFlow::{Break, Continue};

use hexad_model::{Result, TermKind};
use hexad_plan::Var;
use xxhash_rust::xxh3::xxh3_128;

use super::Site;
use super::step::{Progress, Step};
use super::text::Reader;
use crate::rows::{Batch, Notes};

/// The rows' notes, each lengthened by the row's ids for `vars`.
pub(super) fn with_ids(rows: &Batch, vars: &[Var]) -> Notes {
    let (columns, mut notes) = (rows.columns_of(vars), Notes::default());
    let known_bytes = rows.notes.as_ref().map_or(0, |notes| notes.bytes.len());
    notes.bytes.reserve_exact(known_bytes + rows.len * vars.len() * size_of::<u64>());
    for row in 0..rows.len {
        notes.bytes.extend_from_slice(rows.note(row));
        columns.iter().for_each(|ids| notes.bytes.extend_from_slice(&ids[row].0.to_be_bytes()));
        notes.end_note();
    }
    notes
}

/// One hash of each row's terms for some variables.
///
/// A stored id would not do even where there is one: a term that was written after the snapshot has it on the replicas
/// that have applied that write, and a temporary one on the others.
pub(super) struct TermHashes<'a> {
    vars: &'a [Var],
    /// The variable that is being read. One at a time, since a row may have hundreds of long texts.
    position: usize,
    pub reader: Reader,
    hashes: Vec<u128>,
}

impl<'a> TermHashes<'a> {
    /// There is at least one variable.
    pub fn new(vars: &'a [Var]) -> Self {
        Self { vars, position: 0, reader: Reader::new(vec![vars[0]]), hashes: Vec::new() }
    }

    /// The rows' notes, each lengthened by its hash.
    pub fn append(&mut self, site: &dyn Site, rows: &Batch) -> Result<Progress<Notes>> {
        let (var, hashes) = (self.vars[self.position], &mut self.hashes);
        let ids = rows.column(var);
        hashes.resize(rows.len, 0);
        let read = self.reader.for_each(site, rows, |row| {
            let key = match row.terms.get(var, row.row) {
                // It is from `BNODE()` or from an endpoint, and has another label in each run.
                Some(term) if term.kind() == TermKind::Blank && ids[row.row].is_temporary() => u128::MAX,
                Some(term) => xxh3_128(term.encoded().as_bytes()),
                None => ids[row.row].0.into(),
            };
            hashes[row.row] = xxh3_128([hashes[row.row], key].map(u128::to_le_bytes).as_flattened());
            Ok(Continue(()))
        })?;
        if let Break(step) = read {
            return Ok(Break(step));
        }
        self.position = (self.position + 1) % self.vars.len();
        self.reader = Reader::new(vec![self.vars[self.position]]);
        if self.position > 0 {
            return Ok(Break(Step::Worked));
        }
        let mut notes = Notes::default();
        for (row, hash) in std::mem::take(hashes).into_iter().enumerate() {
            notes.bytes.extend_from_slice(rows.note(row));
            notes.push(&hash.to_be_bytes());
        }
        Ok(Continue(notes))
    }
}
