//! `explain=plan` and `explain=analyze`.

use std::time::Duration;

use hexad_model::{NodeId, Result};
use hexad_plan::order::{self, Action, Step};
use hexad_plan::{Group, Var};
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use super::{Fragment, Planner};
use crate::physical::{ENTRY, JoinKind, Op, Place, Route};
use crate::protocol::Usage;

/// The number of stages follows the data. Those after this many, or after this much text, are only added up.
const LISTED_STAGES_MAX: usize = 1_000;
const LISTED_BYTES_MAX: usize = 2 << 20;
/// A stage's steps are listed up to this much text, and a name in them up to this many characters.
const STEPS_BYTES_MAX: usize = 64 << 10;
const NAME_CHARS_MAX: usize = 256;
/// The memory for an object of the explanation and for a string in it, besides their text.
const OBJECT_BYTES: usize = 1 << 10;
const STRING_BYTES: usize = 64;

/// What one stage did, or several together.
#[derive(Default)]
pub(super) struct Stage {
    pub steps: Vec<String>,
    pub tasks: usize,
    pub was_direct: bool,
    pub estimated_rows: f64,
    pub rows: u64,
    pub took: Duration,
}

impl Stage {
    fn describe(&self, messages: u64, bytes: u64) -> Value {
        json!({
            "steps": self.steps,
            "tasks": self.tasks,
            "direct": self.was_direct,
            "estimated_rows": self.estimated_rows.round(),
            "actual_rows": self.rows,
            "time_ms": milliseconds(self.took),
            "messages": messages,
            "bytes_shipped": bytes,
        })
    }
}

#[derive(Default)]
pub(super) struct Trace {
    stages: Vec<Value>,
    listed_bytes: usize,
    /// The stages that are not listed, and their number.
    unlisted: Stage,
    unlisted_count: u64,
    messages: u64,
    rows_shipped: u64,
    spilled_bytes: u64,
    bytes_in: FxHashMap<NodeId, u64>,
    /// The totals when the last listed stage ended.
    messages_before: u64,
    bytes_before: u64,
}

impl Trace {
    pub fn add_usage(&mut self, usage: &Usage) {
        self.messages += usage.traffic.iter().map(|transfer| transfer.messages).sum::<u64>();
        self.rows_shipped += usage.rows_shipped;
        self.spilled_bytes += usage.spilled_bytes;
        usage
            .traffic
            .iter()
            .for_each(|transfer| *self.bytes_in.entry(transfer.to).or_default() += transfer.bytes);
    }

    fn is_full(&self) -> bool {
        self.stages.len() >= LISTED_STAGES_MAX || self.listed_bytes >= LISTED_BYTES_MAX
    }

    fn add_stage(&mut self, stage: Stage) {
        if !self.is_full() {
            return self.list(&stage);
        }
        self.unlisted_count += 1;
        self.unlisted.tasks += stage.tasks;
        self.unlisted.estimated_rows += stage.estimated_rows;
        self.unlisted.rows += stage.rows;
        self.unlisted.took += stage.took;
    }

    fn list(&mut self, stage: &Stage) {
        let bytes = self.bytes_in.values().sum::<u64>();
        self.listed_bytes +=
            OBJECT_BYTES + stage.steps.iter().map(|step| STRING_BYTES + step.len()).sum::<usize>();
        self.stages.push(stage.describe(self.messages - self.messages_before, bytes - self.bytes_before));
        (self.messages_before, self.bytes_before) = (self.messages, bytes);
    }

    /// The listed stages, and one for all the others.
    fn take_stages(&mut self) -> Vec<Value> {
        if self.unlisted_count > 0 {
            let steps = vec![format!("{} more stages, added up", self.unlisted_count)];
            self.list(&Stage { steps, ..self.unlisted });
        }
        std::mem::take(&mut self.stages)
    }
}

fn shortened(name: String) -> String {
    name.char_indices().nth(NAME_CHARS_MAX).map(|(end, _)| format!("{}…", &name[..end])).unwrap_or(name)
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1_000.0
}

impl Planner<'_> {
    /// The plan, and the order in which each group would be joined if every estimate came true.
    pub async fn explain(&mut self) -> Result<Value> {
        let (plan, groups) = self.program.describe();
        let (mut joins, mut grant) = (Vec::new(), self.context.grant());
        let steps: usize = groups.iter().map(|group| 1 + group.triples.len() + group.members.len()).sum();
        grant.reserve_required(steps * OBJECT_BYTES, "its explanation")?;
        for group in groups {
            joins.push(self.expected_steps(group).await?);
        }
        // The macro would copy them.
        let mut explanation = json!({ "commit": self.context.header.commit, "shards": self.shards() });
        (explanation["plan"], explanation["joins"]) = (plan, joins.into());
        Ok(explanation)
    }

    async fn expected_steps(&mut self, group: &Group) -> Result<Value> {
        let mut atoms = self.atoms(group, &group.members.iter().collect::<Vec<_>>(), None, false).await?;
        let inputs = (0..group.members.len()).map(|input| format!("input {input}"));
        let mut texts: Vec<String> =
            group.triples.iter().map(|triple| self.program.triple_text(triple)).chain(inputs).collect();
        let mut steps = Vec::new();
        if let Some((patterns, joined)) = self.expect_cycles(&group.triples, &atoms).await? {
            let with = patterns.iter().map(|&pattern| &*texts[pattern]).collect::<Vec<_>>().join(" . ");
            let others = (0..atoms.len()).filter(|atom| !patterns.contains(atom));
            (atoms, texts) = others.map(|atom| (atoms[atom].clone(), texts[atom].clone())).unzip();
            let (fragment, rows) = (atoms.len(), joined.rows.round());
            steps.push(json!({ "step": "multiway join", "fragment": fragment, "with": with, "estimated_rows": rows }));
            atoms.push(joined);
        }
        let text = |atom: usize| texts[atom].clone();
        let describe = |step: Step| {
            let (action, with) = match step.action {
                Action::Start => ("start", text(step.fragment)),
                Action::Extend { atom } => ("extend", text(atom)),
                Action::Join { other } => ("join", format!("fragment {other}")),
            };
            json!({ "step": action, "fragment": step.fragment, "with": with, "estimated_rows": step.rows.round() })
        };
        steps.extend(order::steps(&atoms, self.shards()).into_iter().map(describe));
        Ok(steps.into())
    }

    /// The steps of a stage that is about to run, unless the trace has no place for them.
    pub(super) fn steps_to_list(&self, fragment: &Fragment, route: &Route) -> Vec<String> {
        if self.trace.is_full() { Vec::new() } else { self.describe_steps(fragment, route) }
    }

    pub(super) fn trace_stage(&mut self, stage: Stage) -> Result<()> {
        self.trace.add_stage(stage);
        self.explanation.reserve_required(self.trace.listed_bytes, "its explanation")
    }

    /// For a query that has been answered, which `took` so long.
    pub async fn analyze(&mut self, took: Duration) -> Result<Value> {
        self.absorb_own_usage()?;
        // Explaining may take stages of its own, to sample a cycle.
        let mut trace = std::mem::take(&mut self.trace);
        let _listed = std::mem::replace(&mut self.explanation, self.context.grant());
        let (mut explanation, me) = (self.explain().await?, self.context.worker.env.node);
        explanation["stages"] = trace.take_stages().into();
        explanation["time_ms"] = milliseconds(took).into();
        explanation["totals"] = json!({
            "nodes_touched": 1 + trace.bytes_in.keys().filter(|node| **node != me).count(),
            "messages": trace.messages,
            "rows_shipped": trace.rows_shipped,
            "bytes_shipped": trace.bytes_in.values().sum::<u64>(),
            "entry_node_bytes_in": trace.bytes_in.get(&me).unwrap_or(&0),
            "busiest_node_bytes_in": trace.bytes_in.values().max().unwrap_or(&0),
            "spilled_bytes": trace.spilled_bytes,
        });
        Ok(explanation)
    }

    fn describe_steps(&self, fragment: &Fragment, route: &Route) -> Vec<String> {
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
            Op::Call(_) => "call a service".into(),
            Op::Sort => "sort".into(),
            Op::Slice { .. } => "slice".into(),
            Op::SliceEach { partition, .. } => format!("slice for each {}", self.vars_text(partition)),
            Op::Number(_) => "number the rows".into(),
            Op::Truncate(rows) => format!("stop after {rows} rows"),
            Op::Enough(rows) => format!("stop after the batch with row {rows}"),
            Op::Least(rows) => format!("sort, and keep the first {rows}"),
            Op::Graph(op) => op.describe(|vars| self.vars_text(vars)),
            Op::Instantiate { .. } => "fill in the template".into(),
        }
    }
}
