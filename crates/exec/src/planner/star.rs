//! Patterns whose triples all share one node, so that a row can try them on that node's shard without an exchange.

use hexad_model::{Result, Side};
use hexad_plan::{Group, Kind, Plan, Slot, Triple, Var};
use hexad_sparql::Expr;

use super::{Fragment, Location, Planner, RequiredProperties};
use crate::physical::{Match, Op, Route};

/// A larger star is worth planning.
const TRIPLES_MAX: usize = 8;
/// The arms of a larger `UNION` get tasks of their own.
const ARMS_MAX: usize = 8;

/// Triples that all have one subject, or all have one object, which every row of some fragment knows.
pub(super) struct Star<'a> {
    group: &'a Group,
    centre: Slot,
    side: Side,
}

impl<'a> Star<'a> {
    /// The pattern, if it is a star for the rows of `fragment`.
    pub fn around(fragment: &Fragment, pattern: &'a Plan) -> Option<Self> {
        let Kind::Group(group) = &pattern.kind else { return None };
        let first = group.triples.first()?;
        if !group.members.is_empty()
            || group.triples.len() > TRIPLES_MAX
            || !fragment.vars.intersection(&pattern.vars).is_subset(&fragment.certain)
        {
            return None;
        }
        let is_known = |slot: Slot| slot.var().is_none_or(|var| fragment.certain.contains(var));
        if is_known(first.subject) && group.triples.iter().all(|triple| triple.subject == first.subject) {
            return Some(Self { group, centre: first.subject, side: Side::Subject });
        }
        let shares_object = group.triples.iter().all(|triple| triple.object == first.object);
        (is_known(first.object) && shares_object).then_some(Self {
            group,
            centre: first.object,
            side: Side::Object,
        })
    }
}

/// For a `UNION` of stars, the variables that could be the centre of them all: two, or the same one twice.
pub(super) fn centres_of_union(plan: &Plan) -> Option<[Var; 2]> {
    let Kind::Union(arms) = &plan.kind else { return None };
    let is_centre = |var: Var, arm: &Plan| {
        let Kind::Group(Group { triples, members, .. }) = &arm.kind else { return false };
        let all = |end: fn(&Triple) -> Slot| triples.iter().all(|triple| end(triple) == Slot::Var(var));
        members.is_empty() && triples.len() <= TRIPLES_MAX && (all(|it| it.subject) || all(|it| it.object))
    };
    let mut centres = plan
        .certain
        .iter()
        .filter(|&var| arms.len() <= ARMS_MAX && arms.iter().all(|arm| is_centre(var, arm)));
    let first = centres.next()?;
    Some([first, centres.next().unwrap_or(first)])
}

/// The variable around which every one of the `arms` is a star for the `rows`.
fn common_centre(rows: &Fragment, arms: &[Plan]) -> Option<Var> {
    let mut centres = arms.iter().map(|arm| Star::around(rows, arm)?.centre.var());
    let first = centres.next()?;
    first.filter(|_| centres.all(|centre| centre == first))
}

impl Planner<'_> {
    /// The pattern, if it is a star for the rows of `fragment`, and is best tried as one.
    pub(super) async fn star<'p>(&self, fragment: &Fragment, pattern: &'p Plan) -> Result<Option<Star<'p>>> {
        let Some(star) = Star::around(fragment, pattern) else { return Ok(None) };
        Ok((!self.is_text_far_from_star(star.group, star.centre, fragment.rows).await?).then_some(star))
    }

    /// Whether each row is on a shard that has all the entries that the star could match for it.
    pub(super) fn is_at_centre(&self, fragment: &Fragment, star: &Star<'_>) -> bool {
        if self.shards() == 1 {
            return true;
        }
        // A hub's incoming edges are on every shard.
        match (star.centre, &fragment.location) {
            (Slot::Var(centre), Location::Home { var, hub_free }) => {
                *var == centre
                    && (*hub_free || star.side == Side::Subject || self.layout.hubs.iter().len() == 0)
            }
            (Slot::Var(_), _) | (_, Location::Unplaced) => false,
            (Slot::Const(constant), _) => {
                let centre = self.constants[constant];
                fragment.shards(self.near_shard)[..] == [self.layout.home(centre)]
                    && (star.side == Side::Subject || !self.is_hub(centre))
            }
        }
    }

    /// Moves the rows to the shards of the star's centre. If that is an object and some row has a hub there,
    /// [`Planner::is_at_centre`] is still false afterwards.
    pub(super) async fn visit_star(
        &mut self,
        fragment: Fragment,
        star: &Star<'_>,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        match star.centre {
            Slot::Const(constant) if star.side == Side::Object && self.is_hub(self.constants[constant]) => {
                Ok(fragment)
            }
            Slot::Const(constant) => {
                let home = self.layout.home(self.constants[constant]);
                self.move_to_shard(fragment, home, required).await
            }
            Slot::Var(var) => {
                let fragment = self.move_home(fragment, var, star.side == Side::Object, required).await?;
                if self.is_at_centre(&fragment, star) || !fragment.has_work() {
                    return Ok(fragment);
                }
                // Rows that were at home already have not been tested for hubs.
                self.run(fragment.trim(required), Route::Home { var, count_hubs: true }).await
            }
        }
    }

    /// The join of the rows with a `UNION` of stars that have one centre, which needs no stage once the rows are
    /// there. For any other `UNION` the rows come back as the error, perhaps from another place.
    pub(super) async fn union_of_stars(
        &mut self,
        mut rows: Fragment,
        union: &Plan,
        arms: &[Plan],
        required: &RequiredProperties,
    ) -> Result<Result<Fragment, Fragment>> {
        let mut stars = Vec::new();
        for arm in arms.iter().take(ARMS_MAX) {
            stars.extend(self.star(&rows, arm).await?);
        }
        if stars.len() < arms.len()
            && let Some(centre) = common_centre(&rows, arms)
        {
            // Each arm goes on to its text, and would first bring the rows here by itself.
            rows = self.move_home(rows, centre, true, &required.and(&union.mentions)).await?;
            rows = if required.cap.is_none() { rows.merge_if_repeated(required.counted) } else { rows };
        }
        if stars.len() < arms.len() || stars.iter().any(|star| star.centre != stars[0].centre) {
            return Ok(Err(rows));
        }
        // Wherever an object's edges are, so are those that leave it.
        let strictest = stars.iter().find(|star| star.side == Side::Object).unwrap_or(&stars[0]);
        let before = required.and(&union.mentions);
        rows = self.visit_star(rows, strictest, &before).await?;
        if !self.is_at_centre(&rows, strictest) {
            return Ok(Err(rows));
        }
        rows = self.cut_if_long(rows, &before).await?.trim(&before);
        let vars = rows.vars.union(&union.vars).intersection(&required.vars).to_vec();
        let arm = |star| {
            let mut ops = self.star_ops(&rows, star, required);
            ops.push(Op::Project { vars: vars.clone(), counted: required.counted });
            ops
        };
        let op = Op::Union(stars.iter().map(arm).collect());
        let joined = rows.binds(&union.vars, &union.certain).then(op).narrowed(&required.vars);
        Ok(Ok(Fragment { may_repeat: true, ..joined }))
    }

    /// The operators that try the star on rows that are at its centre. `found` is what is needed of its variables.
    pub(super) fn star_ops(
        &self,
        fragment: &Fragment,
        star: &Star<'_>,
        found: &RequiredProperties,
    ) -> Vec<Op> {
        let (mut bound, mut ops) = (fragment.certain.clone(), Vec::new());
        let filtered = star.group.filters.iter().flat_map(|filter| filter.columns());
        let read = found.vars.with(filtered);
        let mut filters =
            Vec::from_iter(star.group.filters.iter().map(|it| it.clone().in_format(self.layout.format)));
        // Tests before patterns that bind something.
        let mut triples: Vec<_> = star.group.triples.iter().collect();
        triples.sort_by_key(|triple| triple.vars().filter(|&var| !bound.contains(var)).count());
        for (position, triple) in triples.iter().enumerate() {
            let needed = read
                .union(&fragment.vars)
                .with(triples[position + 1..].iter().flat_map(|later| later.vars()));
            let dropped = triple.vars().filter(|&var| !needed.contains(var)).collect();
            ops.push(Op::Match(Match {
                dropped,
                counted: found.counted,
                ..self.pattern(triple, star.side, &bound)
            }));
            bound.extend(triple.vars());
            let is_due = |filter: &mut Expr| {
                !filter.reads_text() && filter.columns().iter().all(|&var| bound.contains(var))
            };
            // As one operator, since each takes a frame of the stack, and there may be thousands.
            ops.extend(filters.extract_if(.., is_due).reduce(Expr::and).map(Op::Filter));
        }
        ops.extend(filters.into_iter().reduce(Expr::and).map(Op::Filter));
        ops
    }
}
