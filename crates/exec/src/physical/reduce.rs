//! Folding rows with equal keys into one: merging duplicates, `DISTINCT`, and `GROUP BY`.

use hexad_plan::Var;
use hexad_sparql::{AggregateKind, Expr};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Reduce {
    pub keys: Vec<Var>,
    pub fold: Fold,
    /// Whether all rows of a key are in this task, and must leave it as one.
    pub complete: bool,
    /// Whether aggregates give their values, rather than partial results for another reduction to merge.
    pub finishes: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Fold {
    Nothing,
    Weights,
    /// Adds up the weights too, and finishes by binding each of these variables to the sum: it is `COUNT(*)`.
    Count(Vec<Var>),
    /// Keeps the least sort key, which is `DISTINCT` after `ORDER BY`.
    LeastNote,
    /// Takes rows, or partial results as notes. With no keys, a complete one always gives a row.
    Aggregates(Vec<Function>),
}

impl Fold {
    pub fn functions(&self) -> &[Function] {
        if let Self::Aggregates(functions) = self { functions } else { &[] }
    }

    /// `COUNT(*)` needs only the rows' weights, which are far smaller and quicker than partial aggregates.
    pub fn before_shipping(&self) -> Self {
        if let Self::Count(_) = self { Self::Weights } else { self.clone() }
    }

    /// Whether it is a `GROUP BY`, which without keys has one group even if there is no row.
    pub fn is_grouping(&self) -> bool {
        matches!(self, Self::Count(_) | Self::Aggregates(_))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Function {
    pub var: Var,
    pub kind: AggregateKind,
    pub argument: Option<Expr>,
    /// False where another branch of the query feeds this function.
    pub fed: bool,
}

impl Function {
    /// About the memory that a copy of it takes.
    pub fn size_bytes(&self) -> usize {
        let separator_bytes =
            if let AggregateKind::GroupConcat { separator } = &self.kind { separator.len() } else { 0 };
        size_of::<Self>() + separator_bytes + self.argument.as_ref().map_or(0, Expr::size_bytes)
    }
}
