//! An expression on `LANG` or `DATATYPE` has one value for all terms of a type, so it is evaluated for one row of each.
//!
//! A term's encoding begins with its type. The shard reads that much where it lies in its dictionary, however long the text is.

use hexad_model::{Id, Result};
use hexad_plan::Var;
use hexad_sparql::Expr;

use super::Site;
use crate::budget::Grant;
use crate::physical::ENTRY;
use crate::rows::Batch;

/// The text of fewer rows is as soon fetched, and may be in the node's cache.
const ROWS_MIN: f64 = 256.0;
/// They are searched one by one. Rows of further types stand for themselves.
const TYPES_MAX: usize = 64;
/// A row's key, position and examples.
const ROW_BYTES: usize = 32;

/// A batch whose examples are being evaluated in its place.
pub(super) struct Represented {
    batch: Batch,
    /// For each row, the position of its example.
    examples: Vec<u32>,
    _grant: Grant,
}

impl Represented {
    /// Leaves only the examples in `batch`, if that is enough for `expr`.
    pub fn take(site: &dyn Site, expr: &Expr, batch: &mut Batch) -> Result<Option<Self>> {
        if (batch.len as f64) < site.tuned(ROWS_MIN) || site.scope().shard == ENTRY {
            return Ok(None);
        }
        let Some(ids) = expr.column_read_by_type().and_then(|var| batch.get(var)) else { return Ok(None) };
        let (shard, mut grant) = (site.snapshot().shard(), site.grant());
        let is_here = |id: &&Id| id.is_stored() && shard.contains(id.bucket());
        if 4 * ids.iter().filter(is_here).count() < ids.len()
            || !grant.try_reserve_spillable(batch.size_bytes() + ids.len() * ROW_BYTES)
        {
            return Ok(None);
        }
        let (mut types, mut examples) = (Vec::<(Vec<u8>, u32)>::new(), Vec::from_iter(0..ids.len() as u32));
        site.snapshot().read_heads(ids, |row, head| {
            let Some(name) = type_of(head) else { return true };
            match types.iter().find(|(known, _)| known == name) {
                Some(&(_, example)) => examples[row] = example,
                None if types.len() < TYPES_MAX => types.push((name.to_vec(), row as u32)),
                None => {}
            }
            false
        })?;
        site.spend(ids.len());
        let rows = Vec::from_iter((0..ids.len() as u32).filter(|&row| examples[row as usize] == row));
        examples.iter_mut().for_each(|example| *example = rows.partition_point(|row| row < example) as u32);
        let chosen = batch.take(&rows);
        Ok(Some(Self { batch: std::mem::replace(batch, chosen), examples, _grant: grant }))
    }

    /// The rows, with `var` bound to the `values` of their examples.
    pub fn bind(self, var: Var, values: &[Id]) -> Batch {
        self.batch.bind([(var, self.examples.iter().map(|&example| values[example as usize]).collect())])
    }

    /// The rows whose examples have `passed`.
    pub fn filter(self, passed: &[bool]) -> Batch {
        self.batch.filter(|row| passed[self.examples[row] as usize])
    }
}

/// `None` if the `head` of the term is too short to tell.
fn type_of(head: &[u8]) -> Option<&[u8]> {
    match head.first()? {
        b'@' | b'^' => head.iter().position(|byte| *byte == b' ').map(|end| &head[..end]),
        _ => Some(&head[..1]),
    }
}
