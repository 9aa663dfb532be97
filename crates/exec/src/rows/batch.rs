//! Some solutions, as columns of ids.

use std::borrow::Cow;
use std::ops::Range;

use hexad_model::{Error, Id, Result};
use hexad_plan::Var;
use smallvec::SmallVec;

const ORDINARY_COLUMNS_MAX: usize = 16;

/// A variable that has no column is unbound in every row.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Batch {
    pub len: usize,
    pub columns: Vec<(Var, Vec<Id>)>,
    /// How many times each row occurs, if not once. Counting paths therefore never has to build them.
    pub weights: Option<Vec<u64>>,
    /// Bytes that travel with each row: its sort key, or its partial aggregates.
    pub notes: Option<Notes>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Notes {
    pub bytes: Vec<u8>,
    pub ends: Vec<u32>,
}

impl Notes {
    pub fn get(&self, row: usize) -> &[u8] {
        let start = if row == 0 { 0 } else { self.ends[row - 1] };
        &self.bytes[start as usize..self.ends[row] as usize]
    }

    pub fn push(&mut self, note: &[u8]) {
        self.bytes.extend_from_slice(note);
        self.end_note();
    }

    /// Makes a note of the bytes added since the last one.
    pub fn end_note(&mut self) {
        self.ends.push(u32::try_from(self.bytes.len()).expect("a batch is far below 4 GiB"));
    }

    fn pick(&self, rows: impl Iterator<Item = usize>) -> Self {
        let mut picked = Self::default();
        rows.for_each(|row| picked.push(self.get(row)));
        picked
    }
}

fn multiply(a: u64, b: u64) -> Result<u64> {
    a.checked_mul(b).ok_or_else(too_heavy)
}

pub(crate) fn add(a: u64, b: u64) -> Result<u64> {
    a.checked_add(b).ok_or_else(too_heavy)
}

fn too_heavy() -> Error {
    Error::OverBudget("a solution occurs more than 2^64 times".into())
}

impl Batch {
    /// Rows that bind nothing.
    pub fn blank(len: usize) -> Self {
        Self { len, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn size_bytes(&self) -> usize {
        let notes = self.notes.as_ref().map_or(0, |notes| notes.bytes.len() + 4 * self.len);
        let columns = self.columns.len() + usize::from(self.weights.is_some());
        size_of::<Self>() + columns * (8 * self.len + 32) + notes
    }

    /// What handling it costs, in rows of ordinary width. Each column is found by a search among the others, which
    /// matters once there are hundreds.
    pub fn work_rows(&self) -> usize {
        let widths = self.columns.len() / ORDINARY_COLUMNS_MAX;
        self.len * (1 + widths) + ORDINARY_COLUMNS_MAX * widths * widths
    }

    pub fn get(&self, var: Var) -> Option<&[Id]> {
        self.columns.iter().find(|(name, _)| *name == var).map(|(_, ids)| ids.as_slice())
    }

    pub fn column(&self, var: Var) -> Cow<'_, [Id]> {
        self.get(var).map_or_else(|| vec![Id::UNBOUND; self.len].into(), Cow::Borrowed)
    }

    pub fn columns_of(&self, vars: &[Var]) -> SmallVec<[Cow<'_, [Id]>; 4]> {
        vars.iter().map(|&var| self.column(var)).collect()
    }

    pub fn remove(&mut self, var: Var) -> Option<Vec<Id>> {
        let position = self.columns.iter().position(|(name, _)| *name == var)?;
        Some(self.columns.swap_remove(position).1)
    }

    pub fn weight(&self, row: usize) -> u64 {
        self.weights.as_ref().map_or(1, |weights| weights[row])
    }

    /// Makes each row occur so many `times` as often.
    pub fn multiply_weights(&mut self, times: impl Iterator<Item = u64>) -> Result<()> {
        for (weight, times) in self.weights.get_or_insert_with(|| vec![1; self.len]).iter_mut().zip(times) {
            *weight = multiply(*weight, times)?;
        }
        Ok(())
    }

    pub fn note(&self, row: usize) -> &[u8] {
        self.notes.as_ref().map_or(&[], |notes| notes.get(row))
    }

    /// The given rows, in the given order.
    pub fn take(&self, rows: &[u32]) -> Self {
        self.take_without(rows, &[])
    }

    pub fn take_without(&self, rows: &[u32], dropped: &[Var]) -> Self {
        fn gather<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
            rows.iter().map(|&row| values[row as usize]).collect()
        }
        let kept = self.columns.iter().filter(|(var, _)| !dropped.contains(var));
        Self {
            len: rows.len(),
            columns: kept.map(|(var, ids)| (*var, gather(ids, rows))).collect(),
            weights: self.weights.as_ref().map(|weights| gather(weights, rows)),
            notes: self.notes.as_ref().map(|notes| notes.pick(rows.iter().map(|&row| row as usize))),
        }
    }

    pub fn filter(self, mut keep: impl FnMut(usize) -> bool) -> Self {
        // Without a branch, which could not be predicted.
        let mut rows = SmallVec::<[u32; 64]>::from_elem(0, self.len);
        let (rows, mut kept) = (&mut rows[..], 0);
        for row in 0..self.len {
            rows[kept] = row as u32;
            kept += usize::from(keep(row));
        }
        if kept == self.len { self } else { self.take(&rows[..kept]) }
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self {
            len: rows.len(),
            columns: self.columns.iter().map(|(var, ids)| (*var, ids[rows.clone()].to_vec())).collect(),
            weights: self.weights.as_ref().map(|weights| weights[rows.clone()].to_vec()),
            notes: self.notes.as_ref().map(|notes| notes.pick(rows)),
        }
    }

    /// Pieces of at most `rows` rows.
    pub fn chunks(self, rows: usize) -> impl Iterator<Item = Self> {
        let (len, mut whole) = (self.len, self);
        (0..len).step_by(rows).map(move |start| {
            if len <= rows { std::mem::take(&mut whole) } else { whole.slice(start..len.min(start + rows)) }
        })
    }

    /// Ranges of its rows that take up to `bytes_max` each, or are a single row.
    pub fn ranges_within(&self, bytes_max: usize) -> Vec<Range<usize>> {
        if self.size_bytes() <= bytes_max {
            return std::iter::once(0..self.len).collect();
        }
        let ids_bytes = (self.columns.len() + 1) * size_of::<Id>();
        let (mut ranges, mut start, mut bytes) = (Vec::new(), 0, 0);
        for row in 0..self.len {
            let row_bytes = ids_bytes + self.note(row).len();
            if row > start && bytes + row_bytes > bytes_max {
                ranges.push(start..row);
                (start, bytes) = (row, 0);
            }
            bytes += row_bytes;
        }
        ranges.push(start..self.len);
        ranges
    }

    /// Pieces of up to `bytes_max` each, or of a single row.
    pub fn pieces_within(mut self, bytes_max: usize) -> impl Iterator<Item = Self> {
        let (ranges, len) = (self.ranges_within(bytes_max), self.len);
        ranges
            .into_iter()
            .map(move |rows| if rows.len() == len { std::mem::take(&mut self) } else { self.slice(rows) })
    }

    /// Each row as often as it occurs, in pieces of at most `rows` rows.
    pub fn expand(mut self, rows: usize) -> Box<dyn Iterator<Item = Self> + Send> {
        let Some(mut weights) = self.weights.take() else { return Box::new(self.chunks(rows)) };
        let mut row = 0;
        Box::new(std::iter::from_fn(move || {
            let mut picks = Vec::new();
            while row < self.len && picks.len() < rows {
                let copies = weights[row].min((rows - picks.len()) as u64);
                picks.extend(std::iter::repeat_n(row as u32, copies as usize));
                weights[row] -= copies;
                row += usize::from(weights[row] == 0);
            }
            (!picks.is_empty()).then(|| self.take(&picks))
        }))
    }

    pub fn append(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
            return;
        }
        let (before, after) = (self.len, self.len + other.len);
        for (var, ids) in other.columns {
            match self.columns.iter_mut().find(|(name, _)| *name == var) {
                Some((_, column)) => column.extend_from_slice(&ids),
                None => self.columns.push((var, [vec![Id::UNBOUND; before], ids].concat())),
            }
        }
        self.columns.iter_mut().for_each(|(_, column)| column.resize(after, Id::UNBOUND));
        if self.weights.is_some() || other.weights.is_some() {
            let weights = self.weights.get_or_insert_with(|| vec![1; before]);
            weights.extend(other.weights.unwrap_or_default());
            weights.resize(after, 1);
        }
        if let (Some(notes), Some(more)) = (&mut self.notes, other.notes) {
            (0..other.len).for_each(|row| notes.push(more.get(row)));
        }
        self.len = after;
    }

    /// Joins each row with its own values for more variables. A row that already binds one of them to
    /// something else is dropped.
    pub fn bind(mut self, columns: impl IntoIterator<Item = (Var, Vec<Id>)>) -> Self {
        let mut clashes: Vec<bool> = Vec::new();
        for (var, ids) in columns {
            let Some((_, column)) = self.columns.iter_mut().find(|(name, _)| *name == var) else {
                self.columns.push((var, ids));
                continue;
            };
            clashes.resize(self.len, false);
            for ((old, new), clash) in column.iter_mut().zip(ids).zip(&mut clashes) {
                *clash |= old.is_bound() && new.is_bound() && *old != new;
                *old = if old.is_bound() { *old } else { new };
            }
        }
        if clashes.is_empty() { self } else { self.filter(|row| !clashes[row]) }
    }

    /// Cuts the rows into `parts` batches, and keeps their order within each.
    pub fn split(self, parts: usize, part_of_row: &[u16]) -> Vec<(usize, Self)> {
        if let Some((first, rest)) = part_of_row.split_first()
            && rest.iter().all(|part| part == first)
        {
            return vec![(usize::from(*first), self)];
        }
        let mut counts = vec![0usize; parts + 1];
        part_of_row.iter().for_each(|&part| counts[usize::from(part) + 1] += 1);
        (0..parts).for_each(|part| counts[part + 1] += counts[part]);
        let (mut next, mut rows) = (counts.clone(), vec![0u32; self.len]);
        for (row, &part) in part_of_row.iter().enumerate() {
            rows[next[usize::from(part)]] = row as u32;
            next[usize::from(part)] += 1;
        }
        let filled = (0..parts).filter(|&part| counts[part] < counts[part + 1]);
        filled.map(|part| (part, self.take(&rows[counts[part]..counts[part + 1]]))).collect()
    }
}
