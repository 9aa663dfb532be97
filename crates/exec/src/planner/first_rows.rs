//! The first solutions of a query without `ORDER BY`, in [the order of its pages](hexad_plan::TieBreakers), without finding all.
//!
//! Tasks stop at a cap, and say so. If none did, the answer was short, and that try is the only one. Otherwise the pattern is
//! evaluated for the first few values of its [lead](Select::lead), and for more until they give enough. See journal/paging.md.

use hexad_model::{Format, Result, Side};
use hexad_plan::{Select, TieBreakers, Var, VarSet};

use super::fragment::FILTER_CAP_FACTOR;
use super::summary::TOP_ROWS_MAX;
use super::{Fragment, Location, Planner, RequiredProperties};
use crate::dispatch::{Branch, Start};
use crate::physical::{ENTRY, Op, Route, ShardIndex};

/// The tasks of a stage first stop after about this many rows in all. The caps grow so fast that the last try outweighs the rest.
const FIRST_CAP_ROWS: f64 = 512.0;
const CAP_GROWTH: u64 = 64;
const LEADS_GROWTH: u64 = 16;
/// A `LIMIT` alone takes any rows, rather than have a task give more than this many, or try more values of its lead.
const EFFORT_ROWS_MAX: u64 = 1 << 20;

impl Planner<'_> {
    /// Before format 16, another page may come from a node that orders by ids and knows no leads.
    pub(super) fn lead(&self, select: &Select) -> Option<Var> {
        select
            .lead
            .filter(|lead| self.layout.format >= Format::V16 || select.tie_breakers.by_term.contains(lead))
    }

    /// Those of `select`, with its lead first.
    pub(super) fn tie_breakers(&self, select: &Select) -> TieBreakers {
        let mut ties = select.tie_breakers.clone();
        if self.layout.format >= Format::V16 {
            ties.by_id.retain(|&var| !select.needless_ties.contains(var));
        }
        if let Some(lead) = self.lead(select).filter(|lead| !ties.by_term.contains(lead)) {
            ties.by_id.retain(|&var| var != lead);
            ties.by_id.insert(0, lead);
        }
        ties
    }

    /// An early stop evaluates the rows with the first ids. If one of them could fail, the status would tell of hidden graphs.
    pub(super) fn may_skip_rows(&self, select: &Select) -> bool {
        !self.must_guess() || select.input.only_matches()
    }

    /// Sends the solutions to one place, where [`super::summary::final_ops`] are still to be applied.
    pub(super) async fn select_at(&mut self, select: &Select, place: ShardIndex) -> Result<Fragment> {
        let enclosing = self.truncated;
        let rows = match select.rows_needed().filter(|_| self.may_skip_rows(select)) {
            Some(needed) if select.stops_early || self.lead(select).is_some() || !select.is_sorted() => {
                self.first_rows(select, needed, place).await?
            }
            _ => self.try_select(Fragment::unit(), select, None, place).await?,
        };
        self.truncated = enclosing;
        let location = if place == ENTRY { Location::Scattered } else { Location::Shard(place) };
        Ok(Fragment { location, may_repeat: false, ..rows })
    }

    async fn try_select(
        &mut self,
        seed: Fragment,
        select: &Select,
        cap: Option<u64>,
        place: ShardIndex,
    ) -> Result<Fragment> {
        self.truncated = false;
        let rows = self.solutions(seed, select, cap, &VarSet::default()).await?;
        self.send_solutions(rows, select, place).await
    }

    async fn first_rows(&mut self, select: &Select, needed: u64, place: ShardIndex) -> Result<Fragment> {
        let first_cap = self.tuned(FIRST_CAP_ROWS) / (self.shards() as f64).sqrt()
            * if select.distinct { FILTER_CAP_FACTOR } else { 1.0 };
        let first_cap = needed.saturating_mul(2).max(first_cap as u64).max(1);
        let (mut cap, mut lead) = (Some(first_cap), self.lead(select));
        let mut takes_any =
            !select.is_sorted() || needed == 0 || (select.stops_early && self.program.has_service);
        loop {
            let rows = self.try_select(Fragment::unit(), select, cap, place).await?;
            let is_enough = rows.rows >= needed as f64;
            if !self.truncated || (takes_any && is_enough) {
                return Ok(rows);
            }
            drop(rows);
            if let Some(lead) = lead.take()
                && let Some(rows) =
                    Box::pin(self.of_first_leads(select, lead, (needed, first_cap), place)).await?
            {
                return Ok(rows);
            }
            // The cap counts rows before `DISTINCT`, so reaching it does not show that the answer is long.
            takes_any |=
                select.stops_early && (!select.distinct || cap >= Some(EFFORT_ROWS_MAX / CAP_GROWTH));
            let cap_max = if takes_any && is_enough { EFFORT_ROWS_MAX } else { u64::MAX };
            cap = cap.and_then(|cap| Some(cap.checked_mul(CAP_GROWTH)?.min(cap_max).max(cap)));
        }
    }

    /// All the solutions of so many of the lead's first values that there are `needed`. `None` if that saves nothing.
    async fn of_first_leads(
        &mut self,
        select: &Select,
        lead: Var,
        (needed, first_cap): (u64, u64),
        place: ShardIndex,
    ) -> Result<Option<Fragment>> {
        let effort_max = if select.stops_early { EFFORT_ROWS_MAX } else { u64::MAX };
        let all_rows = self.statistics().member_atom(&select.input, &VarSet::default()).await?.rows as u64;
        let (mut leads, mut cap) = (needed, first_cap.saturating_mul(LEADS_GROWTH));
        let leads_max = all_rows.min(effort_max).max(cap);
        let mut has_been_short = false;
        while leads <= leads_max
            && let Some(seed) = self.first_leads(select, lead, leads).await?
        {
            let rows = self.try_select(seed, select, Some(cap), place).await?;
            if !self.truncated && rows.rows >= needed as f64 {
                return Ok(Some(rows));
            } else if !self.truncated {
                (leads, has_been_short) = (leads.saturating_mul(LEADS_GROWTH), true);
            } else if leads > 1 && !has_been_short {
                leads = leads.div_ceil(LEADS_GROWTH);
            } else if cap < effort_max {
                cap = cap.saturating_mul(CAP_GROWTH).min(effort_max);
            } else {
                break;
            }
        }
        Ok(None)
    }

    /// The subjects of the first `count` triples that can bind `lead`, each once. `None` if there are fewer.
    async fn first_leads(&mut self, select: &Select, lead: Var, count: u64) -> Result<Option<Fragment>> {
        let (vars, is_by_id) = (VarSet::of(lead), !select.tie_breakers.by_term.contains(&lead));
        let required = RequiredProperties::set_of(vars.clone());
        let first = Op::Slice { offset: 0, limit: Some(count) };
        let is_sorted = |branch: &Branch| {
            !matches!(branch.start, Start::Stored(_))
                && matches!(&branch.ops[..], [Op::Match(scan)] if scan.leading_var() == Some(lead))
        };
        let mut subjects = Fragment::empty();
        for triple in select.input.subject_patterns(lead).expect("a lead has them") {
            let found = self.match_triple(Fragment::unit(), triple, Side::Subject, &required).await?;
            let found = if is_by_id && found.branches.iter().all(is_sorted) {
                found.then(first.clone())
            } else {
                found
            };
            let mut tie_breakers = TieBreakers::default();
            if is_by_id { &mut tie_breakers.by_id } else { &mut tie_breakers.by_term }.push(lead);
            let top = (count <= TOP_ROWS_MAX as u64).then_some(count as usize);
            let keyed = found.then(Op::SortKeys {
                partition: Vec::new(),
                keys: Vec::new(),
                tie_breakers,
                top,
                distinct: None,
            });
            let place = Route::To(vec![self.near_shard]);
            subjects =
                Fragment::union([subjects, self.run(keyed.then(Op::Least(count)), place.clone()).await?]);
            if subjects.branches.len() > 1 {
                subjects = self.run(subjects.then(Op::Least(count)), place).await?;
            }
        }
        if subjects.rows < count as f64 {
            return Ok(None);
        }
        let subjects = Fragment { rows: count as f64, may_repeat: true, ..subjects };
        self.distinct(subjects.then(Op::Sort).then(first), &vars).await.map(Some)
    }
}
