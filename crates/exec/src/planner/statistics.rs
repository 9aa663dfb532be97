//! What the planner knows about the data.
//!
//! Hashing makes every shard a fair sample of the whole. So a predicate's counts are read from the nearest
//! shard's indexes and scaled up, and nothing has to be gathered or kept current. With bands they come from the
//! [census](crate::dispatch::census). The count for a constant is on one shard only. It is fetched only
//! if there is a choice of [where to start](super::starts).

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::{HubState, Id, Order, Result};
use hexad_plan::order::{self, Access, Atom, Column, Index, Site};
use hexad_plan::{Group, Kind, Plan, Slot, Triple, VarSet};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::guesses;
use super::star::centres_of_union;
use super::starts::Constants;
use crate::dispatch::census::Question;
use crate::dispatch::{Estimator, Resources, ShardLayout};
use crate::physical::ShardIndex;

const KEEP: Duration = Duration::from_secs(10);
const KEPT_MAX: usize = 4_096;
/// A smaller count could be out by a large factor after one write, so it is kept only for about as long as one query plans.
const KEPT_ENTRIES_MIN: f64 = 256.0;
const KEEP_SMALL: Duration = Duration::from_millis(200);
/// For a plan that had better not be evaluated without keys.
const UNKNOWN_ROWS: f64 = 1e12;
/// Finding this many rows costs less than the stages for a few graphs.
const FEW_ROWS: f64 = 1_000.0;
/// So many hubs are enough to show that a join is large.
const WEIGHED_HUBS_MAX: usize = 32;
/// What a closure is expected to reach from one node.
const CLOSURE_REACH: f64 = 10.0;

/// An ordering, and a prefix in it that is padded with [`Id::UNBOUND`].
pub(crate) type Range = (Order, [Id; 3]);

#[derive(Debug, Clone, Copy)]
pub(crate) struct Count {
    pub entries: f64,
    /// Of the column after the prefix.
    pub distinct: f64,
    /// On the shard that has the most, if that is known.
    pub densest: Option<f64>,
}

#[derive(Default)]
pub(crate) struct Cache(Mutex<FxHashMap<Range, (Count, Instant)>>);

impl Cache {
    fn get(&self, range: &Range, now: Instant) -> Option<Count> {
        self.0.lock().get(range).filter(|(_, until)| now < *until).map(|(count, _)| *count)
    }

    pub fn has(&self, range: &Range) -> bool {
        self.get(range, Instant::now()).is_some()
    }

    /// Keeps what a shard has said of a range: all of it, or one part in `scale`.
    pub fn keep(&self, range: Range, (entries, distinct): (u64, u64), scale: f64) -> Count {
        let [entries, distinct] = [entries, distinct].map(|count| (count as f64 * scale).max(1.0));
        let (count, now, mut counts) =
            (Count { entries, distinct, densest: None }, Instant::now(), self.0.lock());
        if counts.len() >= KEPT_MAX {
            counts.retain(|_, (_, until)| now < *until);
            if counts.len() >= KEPT_MAX / 2 {
                counts.clear();
            }
        }
        counts.insert(range, (count, now + if entries >= KEPT_ENTRIES_MIN { KEEP } else { KEEP_SMALL }));
        count
    }
}

/// The ranges that describe one pattern.
struct Ranges {
    by_subject: Range,
    by_object: Range,
    /// Its matches, if it has a constant subject or object, with the shard that has them all if one does.
    own: Option<(Range, Option<ShardIndex>)>,
}

/// Answers one attempt's questions about sizes.
pub(super) struct Statistics<'a> {
    pub estimator: &'a dyn Estimator,
    /// Its near shard is the one that is sampled.
    pub layout: &'a ShardLayout,
    pub resources: Resources<'a>,
    pub cache: &'a Cache,
    /// Whether it answers with [`guesses`].
    pub must_guess: bool,
    /// The ids of the query's constants.
    pub constants: &'a [Id],
    /// Whether the patterns that it is asked about have a rival as the place to start.
    pub has_rivals: bool,
}

impl Statistics<'_> {
    fn is_hub(&self, id: Id) -> bool {
        !self.must_guess && self.layout.hubs.state(id, self.layout.commit) != HubState::Plain
    }

    /// For the patterns and members of `group`.
    pub(super) fn of_group(self, group: &Group, has_input: bool) -> Self {
        let constants = Constants { ids: self.constants, is_hub: &|id| self.is_hub(id) };
        Self { has_rivals: has_input || constants.rival_starts(group).is_some(), ..self }
    }

    fn ranges(&self, triple: &Triple) -> Ranges {
        let constants = Constants { ids: self.constants, is_hub: &|id| self.is_hub(id) };
        let own = constants.start(triple).map(|it| (it.range, it.constant.map(|id| self.layout.home(id))));
        let (p, none) = (constants.id(triple.predicate), Id::UNBOUND);
        let (by_subject, by_object) =
            if p.is_bound() { (Order::Pso, Order::Pos) } else { (Order::Spo, Order::Osp) };
        Ranges { by_subject: (by_subject, [p, none, none]), by_object: (by_object, [p, none, none]), own }
    }

    pub(super) async fn triple_atoms(&self, triples: &[Triple], filtered: &VarSet) -> Result<Vec<Atom>> {
        self.resources.checkpoint().await?;
        let mut ranges: Vec<Ranges> = triples.iter().map(|triple| self.ranges(triple)).collect();
        let has_choice = self.has_rivals;
        if has_choice {
            for ranges in &mut ranges {
                if let Some(((_, prefix), _)) = &mut ranges.own
                    && prefix.iter().any(|&id| self.estimator.is_placeholder(id))
                    && !prefix[2].is_bound()
                {
                    let found = self.estimator.anchor_id().await?;
                    *prefix = prefix.map(|id| if self.estimator.is_placeholder(id) { found } else { id });
                }
            }
        }
        let mut wanted = Vec::with_capacity(3 * ranges.len());
        for ranges in &ranges {
            wanted.extend([(ranges.by_subject, None), (ranges.by_object, None)]);
            // A triple of constants is there or is not, which no plan depends on.
            wanted.extend(
                ranges
                    .own
                    .filter(|((_, prefix), home)| home.is_none() || has_choice && !prefix[2].is_bound()),
            );
        }
        let counts = self.counts(wanted).await?;
        let atom = |(triple, ranges): (&Triple, Ranges)| {
            let (subjects, objects) = (counts[&ranges.by_subject], counts[&ranges.by_object]);
            let (mut subject_site, mut object_site) = (Site::Scattered, Site::Scattered);
            let mut rows = subjects.entries;
            for (slot, site, count) in
                [(triple.subject, &mut subject_site, subjects), (triple.object, &mut object_site, objects)]
            {
                match slot {
                    Slot::Var(var) => *site = Site::Home(var),
                    Slot::Const(constant) => {
                        *site = Site::Shard(self.layout.home(self.constants[constant]));
                        rows /= count.distinct;
                    }
                }
            }
            if matches!(triple.object, Slot::Const(object) if self.is_hub(self.constants[object])) {
                object_site = Site::Scattered;
            }
            if triple.vars().next().is_none() {
                rows = 1.0;
            }
            let rows =
                ranges.own.and_then(|(range, _)| counts.get(&range)).map_or(rows, |own| own.entries).max(1.0);
            let mut columns: Vec<Column> = Vec::new();
            for var in triple.vars() {
                let end = match Slot::Var(var) {
                    slot if slot == triple.subject => Some(subjects),
                    slot if slot == triple.object => Some(objects),
                    _ => None,
                };
                // Predicates and graphs are few.
                let domain = end.map_or_else(|| subjects.entries.sqrt().min(100.0), |end| end.distinct);
                // Both ends have the same entries. Two samples of them would break ties between plans by chance.
                let entries = subjects.entries;
                let index = end.map(|Count { densest, .. }| Index {
                    entries,
                    shard_entries: densest.unwrap_or(entries / self.layout.shards() as f64),
                });
                if columns.iter().all(|column| column.var != var) {
                    columns.push(Column {
                        var,
                        distinct: domain.min(rows),
                        domain,
                        filtered: filtered.contains(var),
                        is_text_read: false,
                        shards: index.map_or(f64::INFINITY, |it| (it.entries / it.shard_entries).max(1.0)),
                        index,
                    });
                }
            }
            Atom {
                rows,
                columns: columns.into(),
                access: Access::Index { subject: subject_site, object: object_site },
            }
        };
        Ok(triples.iter().zip(ranges).map(atom).collect())
    }

    /// Corrects the `atom` of a triple whose object is about to be sought for these values. An average object may have
    /// a thousand entries where one hub among them has millions. Returns whether there was any hub.
    pub(super) async fn weigh_hubs(&self, triple: &Triple, atom: &mut Atom, objects: &[Id]) -> Result<bool> {
        let (Slot::Const(predicate), Some(var)) = (triple.predicate, triple.object.var()) else {
            return Ok(false);
        };
        let hubs = objects.iter().filter(|&&id| self.is_hub(id)).take(WEIGHED_HUBS_MAX);
        let ranges: Vec<_> =
            hubs.map(|&hub| ((Order::Pos, [self.constants[predicate], hub, Id::UNBOUND]), None)).collect();
        let Some(column) = atom.columns.iter_mut().find(|column| column.var == var && !ranges.is_empty())
        else {
            return Ok(false);
        };
        let hub_entries: f64 = self.counts(ranges).await?.values().map(|count| count.entries).sum();
        // The planner takes each value to find an equal share of the entries, so it is told that there are fewer values.
        let values = (atom.rows * objects.len() as f64 / hub_entries).clamp(1.0, column.distinct.max(1.0));
        (column.distinct, column.domain) = (values, values);
        Ok(true)
    }

    /// Each range is counted on the given shard or, without one, sampled.
    async fn counts(&self, mut wanted: Vec<(Range, Option<ShardIndex>)>) -> Result<FxHashMap<Range, Count>> {
        if self.must_guess {
            return Ok(wanted.into_iter().map(|(range, _)| (range, guesses::count(range))).collect());
        }
        let now = Instant::now();
        let (mut counts, mut asked) =
            (FxHashMap::default(), BTreeMap::<ShardIndex, Vec<(Range, f64)>>::new());
        counts.reserve(wanted.len());
        if self.layout.needs_census() {
            let everywhere = wanted.extract_if(.., |(_, home)| home.is_none());
            let questions =
                everywhere.map(|((order, prefix), _)| Question { order, prefix, is_for_stored: false });
            for (question, tally) in self.estimator.census(questions.collect()).await? {
                let [entries, distinct] = [tally.entries, tally.distinct].map(|count| count.max(1) as f64);
                if !question.is_for_stored {
                    let densest = Some(tally.densest.1.max(1) as f64);
                    counts.insert((question.order, question.prefix), Count { entries, distinct, densest });
                }
            }
        }
        let sample_scale = 1.0 / self.layout.share(self.layout.near_shard);
        for (range, home) in wanted {
            match self.cache.get(&range, now) {
                Some(count) => drop(counts.insert(range, count)),
                None => asked
                    .entry(home.unwrap_or(self.layout.near_shard))
                    .or_default()
                    .push((range, home.map_or(sample_scale, |_| 1.0))),
            }
        }
        let calls = asked.iter_mut().map(|(&shard, ranges)| {
            ranges.sort_unstable_by_key(|(range, _)| *range);
            ranges.dedup_by_key(|(range, _)| *range);
            let prefix = |((order, ids), _): &(Range, f64)| {
                (*order, ids.iter().copied().filter(|id| id.is_bound()).collect())
            };
            (shard, ranges.iter().map(prefix).collect())
        });
        let calls: Vec<_> = calls.collect();
        if calls.is_empty() {
            return Ok(counts);
        }
        for (shard, estimates) in self.estimator.estimate(calls).await? {
            for (&(range, scale), estimate) in asked[&shard].iter().zip(estimates) {
                counts.insert(range, self.cache.keep(range, estimate, scale));
            }
        }
        Ok(counts)
    }

    pub(super) async fn member_atom(&self, member: &Plan, filtered: &VarSet) -> Result<Atom> {
        let mut atom = self.estimate(member).await?;
        atom.columns.iter_mut().for_each(|column| column.filtered = filtered.contains(column.var));
        Ok(atom)
    }

    /// A plan's solutions. A variable keeps the counts of the patterns inside that bind it.
    fn estimate<'s>(&'s self, plan: &'s Plan) -> BoxFuture<'s, Result<Atom>> {
        Box::pin(async move {
            self.resources.checkpoint().await?;
            let inner = self.estimate_inside(plan).await?;
            let rows = inner.rows.max(1.0);
            let column = |var| match inner.column(var) {
                Some(column) => Column { distinct: column.distinct.min(rows), index: None, ..column },
                None => Column::of_unknown_domain(var, rows),
            };
            let access = match plan.kind {
                Kind::Values { .. } => Access::Values,
                // Seeking a computed key may evaluate the plan twice.
                _ if plan.keyed().is_some() && plan.may_vary() => Access::Values,
                // It is joined on the shard of a centre, as a triple pattern is on that of either end.
                _ if let Some([subject, object]) = centres_of_union(plan) => {
                    Access::Index { subject: Site::Home(subject), object: Site::Home(object) }
                }
                _ => Access::Nested,
            };
            Ok(Atom { rows, columns: plan.vars.iter().map(column).collect(), access })
        })
    }

    /// The rows of a plan, and whichever columns something is known of.
    async fn estimate_inside(&self, plan: &Plan) -> Result<Atom> {
        let only_rows = |rows| Atom::given(rows, &[]);
        Ok(match &plan.kind {
            Kind::Group(group) => {
                let mut atoms = self.triple_atoms(&group.triples, &VarSet::default()).await?;
                for member in &group.members {
                    atoms.push(self.estimate(member).await?);
                }
                let mut all = only_rows(
                    order::steps(&atoms, self.estimator.spread()).last().map_or(1.0, |step| step.rows),
                );
                atoms.iter().for_each(|atom| all.absorb(atom));
                all
            }
            Kind::Union(branches) => {
                let mut all = only_rows(0.0);
                for branch in branches {
                    all.unite(&self.estimate(branch).await?);
                }
                all
            }
            Kind::Values { vars, rows, .. } => Atom::given(rows.len() as f64, vars),
            Kind::Closure(closure) if plan.vars.iter().count() < 2 && closure.subject != closure.object => {
                only_rows(CLOSURE_REACH)
            }
            Kind::Closure(closure) => {
                let step = self.estimate(&closure.step).await?;
                let pairs = CLOSURE_REACH * step.rows;
                let mut atom = only_rows(if closure.zero_steps { UNKNOWN_ROWS.max(pairs) } else { pairs });
                // Whatever its size is given as, a node at either end is to lead to its share of the pairs.
                for (end, step_end) in [(closure.subject, closure.from), (closure.object, closure.to)] {
                    if let (Some(var), Some(Column { distinct, .. })) = (end.var(), step.column(step_end)) {
                        atom.columns.push(Column::of_unknown_domain(var, distinct * atom.rows / pairs));
                    }
                }
                atom
            }
            Kind::Service(_) => only_rows(UNKNOWN_ROWS),
            Kind::Aggregate { keys, .. } if keys.is_empty() => only_rows(1.0),
            Kind::Aggregate { input, keys, .. } => {
                let all = self.estimate(input).await?;
                let groups = keys.iter().filter_map(|&key| all.column(key)).map(|key| key.distinct).product();
                Atom { rows: all.rows.min(groups), ..all }
            }
            Kind::Select(select) => {
                let all = self.estimate(&select.input).await?;
                Atom { rows: all.rows.min(select.limit.unwrap_or(u64::MAX) as f64), ..all }
            }
            Kind::Optional { .. } | Kind::Minus { .. } | Kind::Filter { .. } | Kind::Extend { .. } => {
                let chain = std::iter::successors(Some(plan), |plan| plan.row_input());
                self.estimate(chain.last().unwrap_or(plan)).await?
            }
            Kind::EachGraph { inner: input, .. } | Kind::Construct { input, .. } => {
                self.estimate(input).await?
            }
        })
    }
}

/// A [`Kind::EachGraph`] takes stages for each graph that the rows before it allow. So where a small part of its group
/// names the graphs, its estimate is raised to keep the planner from starting with it. `atoms` ends with the `members`.
pub(super) fn defer_graphs_that_are_named(atoms: &mut [Atom], members: &[&Plan]) {
    let first = atoms.len() - members.len();
    for (index, member) in (first..).zip(members) {
        let Kind::EachGraph { name: Slot::Var(name), .. } = member.kind else { continue };
        let names_few = |atom: &Atom| atom.rows <= FEW_ROWS && atom.column(name).is_some();
        if atoms.iter().enumerate().any(|(other, atom)| other != index && names_few(atom)) {
            let atom = &mut atoms[index];
            atom.rows = UNKNOWN_ROWS;
            atom.columns.retain(|column| column.var != name);
            atom.columns.push(Column::of_unknown_domain(name, UNKNOWN_ROWS));
        }
    }
}
