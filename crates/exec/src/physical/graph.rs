//! The steps of closures and of cyclic joins, which treat rows as the edges of a graph.

use hexad_model::{Id, Inline, Side};
use hexad_plan::Var;
use serde::{Deserialize, Serialize};

use super::{RelationId, Shape};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GraphOp {
    /// Lets through the rows that this shard has not met before, in this task or an earlier one.
    Unseen {
        set: RelationId,
        vars: Vec<Var>,
    },
    Load(Load),
    Reach(Reach),
    Intersect(Intersect),
    Degree(Degree),
    /// Keeps the rows for which [`Degree`] has left the choice with this number in `least`.
    KeepChoice {
        least: Var,
        number: usize,
    },
    /// Keeps one row in so many, at random.
    Sample {
        stride: u64,
    },
}

impl GraphOp {
    /// For `explain=analyze`.
    pub fn describe(&self, vars_text: impl Fn(&[Var]) -> String) -> String {
        match self {
            Self::Unseen { .. } => "keep what is newly reached".into(),
            Self::Load(Load { purpose: Purpose::Closure, .. }) => {
                "find the strongly connected components".into()
            }
            Self::Load(_) => "load the edges, and sample their join".into(),
            Self::Intersect(join) => format!("multiway join of {}", vars_text(&join.vars)),
            Self::Degree(degree) => format!("count the edges of {}", vars_text(&[degree.node])),
            Self::KeepChoice { number, .. } => format!("keep if pattern {} has the fewest edges", number + 1),
            Self::Sample { stride } => format!("sample one in {stride}"),
            Self::Reach(reach) => format!("search the components from {}", vars_text(&[reach.origin])),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Names the graph.
    pub graph: RelationId,
    pub from: Var,
    pub to: Var,
    pub purpose: Purpose,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Closure,
    /// The variable `relation` says which relation of the shape each edge belongs to.
    Join {
        relation: Var,
        shape: Shape,
    },
}

/// Takes origins, each of which occurs once. Their other columns are dropped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub graph: RelationId,
    pub origin: Var,
    pub end: End,
    /// Whether a path may have no steps.
    pub zero_steps: bool,
}

/// What becomes of the nodes that an origin reaches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum End {
    /// Each gives a row.
    Bind(Var),
    /// The origin occurs once for each, which is recorded as its weight.
    Count,
    /// The origin is kept if it is among them.
    Origin,
}

/// Takes rows that each hold the number of a part.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Intersect {
    pub graph: RelationId,
    /// How many tasks on each shard use the graph. The last of them frees it.
    pub tasks: usize,
    pub part: Var,
    pub parts: u64,
    /// The shape's variables in the order in which they are bound, and what the query calls each of those.
    pub order: Vec<usize>,
    pub vars: Vec<Var>,
}

/// The most patterns that can be compared.
pub(crate) const CHOICES_MAX: usize = 4;

/// For rows that are on the shard of their `node`. Keeps in `least` the least [`Choice`] that each row has met.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Degree {
    pub predicate: Id,
    pub node: Var,
    /// Which end of the pattern the node is.
    pub side: Side,
    pub choice: usize,
    pub least: Var,
}

/// One of the patterns that could extend a row, and about how many matches it has for the row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Choice {
    pub degree: u64,
    pub number: usize,
}

impl Choice {
    pub fn from_id(id: Id) -> Self {
        Self { degree: number_of(id) / CHOICES_MAX as u64, number: number_of(id) as usize % CHOICES_MAX }
    }

    pub fn id(self) -> Id {
        id_of(self.degree * CHOICES_MAX as u64 + self.number as u64)
    }
}

/// Lets a column hold a number that is no term of the query's, such as a count.
pub(crate) fn id_of(number: u64) -> Id {
    Inline::Integer(number as i64).id().expect("nothing is counted as far as 2^59")
}

/// The inverse of [`id_of`].
pub(crate) fn number_of(id: Id) -> u64 {
    let Some(Inline::Integer(number)) = Inline::from_id(id) else { unreachable!("the column holds numbers") };
    number as u64
}
