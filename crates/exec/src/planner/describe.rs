//! A stage's steps in words, for `explain=analyze`.

use hexad_model::Id;
use hexad_plan::{Program, Var};

use super::Fragment;
use crate::physical::{ENTRY, JoinKind, Op, Place, Route, Test};

/// A stage's steps are listed up to this much text, and a name in them up to this many characters.
const STEPS_BYTES_MAX: usize = 64 << 10;
const NAME_CHARS_MAX: usize = 256;
/// The memory for a string, besides its text.
pub(super) const STRING_BYTES: usize = 64;

/// Knows what the query calls its variables and constants.
pub(super) struct Describer<'a> {
    pub program: &'a Program,
    pub constants: &'a [Id],
}

impl Describer<'_> {
    pub fn steps(&self, fragment: &Fragment, route: &Route) -> Vec<String> {
        let branches = fragment.branches.iter().flat_map(|branch| {
            std::iter::once("and also".to_owned()).chain(branch.ops.iter().map(|op| self.op_text(op)))
        });
        let (mut steps, mut bytes) = (Vec::new(), 0);
        for step in branches.skip(1) {
            bytes += STRING_BYTES + step.len();
            if bytes > STEPS_BYTES_MAX {
                steps.push("and more".into());
                break;
            }
            steps.push(step);
        }
        steps.push(match route {
            Route::Stay => "keep".into(),
            Route::Home { var, .. } => format!("send to the shard of {}", self.vars_text(&[*var])),
            Route::Object(var) => format!("send to the edges into {}", self.vars_text(&[*var])),
            Route::Hash { vars, shards } => {
                format!("send by {} to {} shards", self.vars_text(vars), shards.len())
            }
            Route::To(shards) if shards[..] == [ENTRY] => "return".into(),
            Route::To(shards) => format!("copy to {} shards", shards.len()),
        });
        steps
    }

    fn vars_text(&self, vars: &[Var]) -> String {
        vars.iter().map(|&var| shortened(self.program.var_text(var))).collect::<Vec<_>>().join(" ")
    }

    fn op_text(&self, op: &Op) -> String {
        let place_text = |place: Place| match place {
            Place::Bound(var) | Place::Free(var) => shortened(self.program.var_text(var)),
            Place::Const(id) => match self.constants.iter().position(|constant| *constant == id) {
                Some(constant) => shortened(self.program.constant_text(constant)),
                None => format!("{id:?}"),
            },
        };
        match op {
            Op::Match(pattern) => {
                let verb = if pattern.within.is_some() { "seek a range of" } else { "merge" };
                format!("{verb} {:?} {}", pattern.order, pattern.places.map(place_text).join(" "))
            }
            Op::Test(Test { var, prefix, .. }) => {
                let places = [Place::Bound(*var), Place::Const(prefix[0]), Place::Const(prefix[1])];
                format!("test here {}", places.map(place_text).join(" "))
            }
            Op::Join(join) => {
                let kind = match join.kind {
                    JoinKind::Inner => "join",
                    JoinKind::Left => "optional join",
                    JoinKind::Mark(_) => "exists join",
                    JoinKind::Minus { .. } => "minus",
                };
                format!("{kind} on ({})", self.vars_text(&join.keys))
            }
            Op::Nested { ops, outcome, .. } => {
                let inner: Vec<String> = ops.iter().map(|op| self.op_text(op)).collect();
                format!("{} [{}]", if outcome.is_some() { "exists" } else { "optional" }, inner.join("; "))
            }
            Op::Union(arms) => {
                let arm =
                    |ops: &Vec<Op>| ops.iter().map(|op| self.op_text(op)).collect::<Vec<_>>().join("; ");
                format!("union [{}]", arms.iter().map(arm).collect::<Vec<_>>().join("] ["))
            }
            Op::Filter(expr) => format!("filter on {}", self.vars_text(&expr.columns())),
            Op::Extend { var, .. } | Op::Assign { var, .. } => format!("bind {}", self.vars_text(&[*var])),
            Op::KeepIf { var, bound } => format!("keep if bound({}) is {bound}", self.vars_text(&[*var])),
            Op::Project { vars, .. } => format!("project {}", self.vars_text(vars)),
            Op::Reduce(reduce) => {
                let verb = if reduce.fold.is_grouping() { "group by" } else { "merge equal" };
                format!(
                    "{}{verb} ({})",
                    if reduce.complete { "" } else { "partly " },
                    self.vars_text(&reduce.keys)
                )
            }
            Op::SortKeys { top: Some(top), .. } => format!("top {top}"),
            Op::SortKeys { .. } => "make sort keys".into(),
            Op::Rank(ranking) => format!("best first by {}", self.vars_text(&[ranking.var])),
            Op::RankByText(ranking) => {
                format!("best first by the text of {}", self.vars_text(&[ranking.by.var]))
            }
            Op::Call(_) | Op::StrictCall(_) => "call a service".into(),
            Op::SkipRepeats => "skip repeated rows".into(),
            Op::Sample(stride) => format!("keep one row in {stride}"),
            Op::SortKeysWithin { .. } => "make sort keys near the page, and count the rows before".into(),
            Op::Sort => "sort".into(),
            Op::Slice { .. } => "slice".into(),
            Op::SliceEach { partition, .. } => format!("slice for each {}", self.vars_text(partition)),
            Op::Number(_) | Op::NumberKeys(_) => "number the rows".into(),
            Op::Truncate(rows) => format!("stop after {rows} rows"),
            Op::Enough(rows) => format!("stop after the batch with row {rows}"),
            Op::Least(rows) => format!("sort, and keep the first {rows}"),
            Op::Graph(op) => op.describe(|vars| self.vars_text(vars)),
            Op::Instantiate { .. } => "fill in the template".into(),
        }
    }
}

fn shortened(name: String) -> String {
    name.char_indices().nth(NAME_CHARS_MAX).map(|(end, _)| format!("{}…", &name[..end])).unwrap_or(name)
}
