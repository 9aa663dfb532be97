//! The small operators, which pick rows or columns without looking at any term.

use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Id, Inline, TermKind};
use hexad_plan::Var;

use super::Site;
use super::step::{BoxOperator, Step, flat_map, from_fn, map};
use crate::physical::Operand;
use crate::rows::Batch;

fn values(batch: &Batch, operand: Operand) -> Vec<Id> {
    match operand {
        Operand::Var(var) => batch.column(var).into_owned(),
        Operand::Const(id) => vec![id; batch.len],
    }
}

pub(super) fn assign(batch: Batch, var: Var, value: Operand) -> Batch {
    let ids = values(&batch, value);
    batch.bind([(var, ids)])
}

pub(super) fn keep_if(batch: Batch, var: Var, bound: bool) -> Batch {
    let ids = values(&batch, Operand::Var(var));
    let mut batch = batch.filter(|row| ids[row].is_bound() == bound);
    if !bound {
        batch.remove(var);
    }
    batch
}

pub(super) fn project(mut batch: Batch, vars: &[Var], counted: bool) -> Batch {
    batch.columns.retain(|(var, _)| vars.contains(var));
    Batch { weights: batch.weights.take().filter(|_| counted), ..batch }
}

/// `OFFSET` and `LIMIT`. The order is settled by now, so the sort keys go.
pub(super) fn slice<'a>(mut offset: u64, limit: Option<u64>) -> BoxOperator<'a> {
    until_none_left(limit.unwrap_or(u64::MAX), move |batch, left| {
        let mut batch = Batch { notes: None, ..batch };
        if offset == 0 && batch.weights.is_none() && batch.len as u64 <= *left {
            *left -= batch.len as u64;
            return batch;
        }
        let mut weights: Vec<u64> = (0..batch.len).map(|row| batch.weight(row)).collect();
        for weight in &mut weights {
            let skipped = offset.min(*weight);
            *weight = (*left).min(*weight - skipped);
            (offset, *left) = (offset - skipped, *left - *weight);
        }
        batch.weights = weights.iter().any(|weight| *weight > 1).then(|| weights.clone());
        batch.filter(|row| weights[row] > 0)
    })
}

/// Gives one batch for each, and asks for no more once `change` has counted `left` down to 0.
pub(super) fn until_none_left<'a>(
    mut left: u64,
    mut change: impl FnMut(Batch, &mut u64) -> Batch + Send + 'a,
) -> BoxOperator<'a> {
    from_fn(move |input| {
        Ok(match input.take() {
            Some(batch) => Step::Rows(change(batch, &mut left)),
            None if left == 0 => Step::Done,
            None => input.lack(),
        })
    })
}

/// `OFFSET` and `LIMIT`, begun afresh whenever the values of `partition` change.
pub(super) fn slice_each<'a>(partition: &'a [Var], offset: u64, limit: Option<u64>) -> BoxOperator<'a> {
    let (mut current, mut to_skip, mut to_keep) = (Vec::new(), 0, 0);
    map(move |batch| {
        let (columns, mut weights) = (batch.columns_of(partition), Vec::with_capacity(batch.len));
        for row in 0..batch.len {
            let values = columns.iter().map(|ids| ids[row]);
            if !values.clone().eq(current.iter().copied()) {
                (current, to_skip, to_keep) = (values.collect(), offset, limit.unwrap_or(u64::MAX));
            }
            let skipped = to_skip.min(batch.weight(row));
            let kept = to_keep.min(batch.weight(row) - skipped);
            (to_skip, to_keep) = (to_skip - skipped, to_keep - kept);
            weights.push(kept);
        }
        drop(columns);
        let has_repeats = weights.iter().any(|weight| *weight > 1);
        Batch { notes: None, weights: has_repeats.then(|| weights.clone()), ..batch }
            .filter(|row| weights[row] > 0)
    })
}

/// The row in the middle of each `stride`.
pub(super) fn sample<'a>(stride: u32) -> BoxOperator<'a> {
    let (stride, mut next) = (stride.max(1) as usize, stride as usize / 2);
    map(move |batch| {
        let rows = Vec::from_iter((next..batch.len).step_by(stride).map(|row| row as u32));
        next = next + rows.len() * stride - batch.len;
        batch.take(&rows)
    })
}

/// Keeps one of each stretch of equal rows.
pub(super) fn skip_repeats<'a>() -> BoxOperator<'a> {
    let mut last: Option<Batch> = None;
    map(move |batch| {
        let Some(last_row) = batch.len.checked_sub(1) else { return batch };
        let mut is_new = vec![false; batch.len];
        for (var, ids) in &batch.columns {
            is_new[0] |= last.as_ref().is_none_or(|last| last.column(*var)[0] != ids[0]);
            is_new[1..]
                .iter_mut()
                .zip(ids.windows(2))
                .for_each(|(is_new, pair)| *is_new |= pair[0] != pair[1]);
        }
        last = Some(batch.slice(last_row..batch.len));
        Batch { weights: None, ..batch }.filter(|row| is_new[row])
    })
}

/// A row that occurs several times gets one number.
pub(super) fn number<'a>(var: Var) -> BoxOperator<'a> {
    let mut positions =
        (0..).map(|position| Inline::Integer(position).id().expect("no task has so many rows"));
    map(move |batch| {
        let ids = positions.by_ref().take(batch.len).collect();
        batch.bind([(var, ids)])
    })
}

/// Rows with one key get one number, however they have been merged into weights on their way.
pub(super) fn number_keys<'a>(var: Var) -> BoxOperator<'a> {
    let (mut rank, mut key) = (0, Vec::new());
    map(move |batch| {
        let ids = Vec::from_iter((0..batch.len).map(|row| {
            if batch.note(row) != key {
                rank += 1;
                batch.note(row).clone_into(&mut key);
            }
            Inline::Integer(rank).id().expect("no task has so many rows")
        }));
        batch.bind([(var, ids)])
    })
}

pub(super) fn truncate(site: &dyn Site, rows_max: u64) -> BoxOperator<'_> {
    // It takes one row more to tell that anything was cut off.
    until_none_left(rows_max.saturating_add(1), move |batch, left| {
        let room = *left - 1;
        *left = left.saturating_sub(batch.len as u64);
        if *left > 0 {
            return batch;
        }
        site.is_truncated.store(true, Relaxed);
        batch.slice(0..room as usize)
    })
}

pub(super) fn enough<'a>(rows: u64) -> BoxOperator<'a> {
    until_none_left(rows, |batch, left| {
        *left = (0..batch.len).fold(*left, |rows, row| rows.saturating_sub(batch.weight(row)));
        batch
    })
}

/// [Leaves out](https://www.w3.org/TR/sparql11-query/#construct) what is unbound or is no RDF triple.
pub(super) fn instantiate<'a>(
    site: &'a dyn Site,
    triples: &'a [[Operand; 3]],
    output: [Var; 3],
) -> BoxOperator<'a> {
    flat_map(move |batch| {
        triples.iter().map(move |triple| {
            // Whoever reads the output counts only the rows that are valid, which may be none.
            site.spend(batch.len);
            let [subject, predicate, object] = triple.map(|operand| values(&batch, operand));
            let is_valid: Vec<bool> = (0..batch.len)
                .map(|row| {
                    matches!(subject[row].kind(), Some(TermKind::Iri | TermKind::Blank))
                        && predicate[row].kind() == Some(TermKind::Iri)
                        && object[row].is_bound()
                })
                .collect();
            let filled = Batch::blank(batch.len).bind(output.into_iter().zip([subject, predicate, object]));
            filled.filter(|row| is_valid[row])
        })
    })
}
