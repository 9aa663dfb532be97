//! The ends of sort keys that make an order total: see [`hexad_plan::TieBreakers`]. Each has a fixed width, so no key
//! becomes a prefix of another, and a long text makes no long key.

use hexad_model::{Result, TermKind};
use hexad_plan::Var;
use xxhash_rust::xxh3::xxh3_128;

use super::formula::work;
use crate::rows::{Batch, Notes};
use crate::worker::Context;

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

/// The rows' notes, each lengthened by one hash of the row's terms for `vars`.
///
/// A stored id would not do even where there is one: a term that was written after the snapshot has it on the replicas
/// that have applied that write, and a temporary one on the others.
pub(super) async fn with_terms(context: &Context, rows: &Batch, vars: &[Var]) -> Result<Notes> {
    let mut hashes = vec![0_u128; rows.len];
    for &var in vars {
        let (ids, mut start) = (rows.column(var), 0);
        while start < rows.len {
            let terms = context.terms(rows, &[var], start).await?;
            for row in terms.rows.clone() {
                let key = match terms.get(var, row) {
                    // It is from `BNODE()` or from an endpoint, and has another label in each run.
                    Some(term) if term.kind() == TermKind::Blank && ids[row].is_temporary() => u128::MAX,
                    Some(term) => xxh3_128(term.encoded().as_bytes()),
                    None => ids[row].0.into(),
                };
                hashes[row] = xxh3_128([hashes[row], key].map(u128::to_le_bytes).as_flattened());
            }
            start = terms.rows.end;
            context.pace(work(&terms)).await?;
        }
    }
    let mut notes = Notes::default();
    for (row, hash) in hashes.into_iter().enumerate() {
        notes.bytes.extend_from_slice(rows.note(row));
        notes.push(&hash.to_be_bytes());
    }
    Ok(notes)
}
