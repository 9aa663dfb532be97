//! A group's parts and filters, part of the way through joining them.

use hexad_plan::order::{self, Access, Atom};
use hexad_plan::{Plan, Triple, Var, VarSet};
use hexad_sparql::Expr;

use super::range::Seeks;
use super::search::Searches;
use super::{Fragment, RequiredProperties};
use crate::physical::Op;

/// While more than this many parts of a group are left, fewer are planned at a time.
const HUGE_GROUP_PARTS: usize = 256;
const HUGE_GROUP_ATOMS_MAX: usize = 6;

pub(super) enum Part<'a> {
    Triple(&'a Triple),
    Member(&'a Plan),
    Fragment(Fragment),
    /// Joined with a fragment, or taken out to be worked on.
    Gone,
}

/// A group, part of the way through. `atoms[i]` is what the planner knows about `parts[i]`.
pub(super) struct Progress<'a> {
    pub parts: Vec<Part<'a>>,
    pub atoms: Vec<Atom>,
    pub filters: Vec<(&'a Expr, VarSet)>,
    /// All that the `filters` read.
    pub filtered: VarSet,
    pub seeks: Seeks,
    pub searches: Searches,
    /// In a very large group: the parts that the planner has not been shown yet, with the next one last. So the
    /// cost of a step does not grow with the group.
    backlog: Vec<(Part<'a>, Atom)>,
    /// For each variable that the backlog mentions, how short the backlog can get and still mention it.
    backlog_vars: Vec<(usize, Var)>,
}

impl Part<'_> {
    fn add_vars_to(&self, vars: &mut VarSet) {
        match self {
            Part::Triple(triple) => vars.extend(triple.vars()),
            Part::Member(member) => *vars = vars.union(&member.mentions),
            Part::Fragment(fragment) => *vars = vars.union(&fragment.vars),
            Part::Gone => {}
        }
    }
}

impl<'a> Progress<'a> {
    pub fn new(
        parts: Vec<Part<'a>>,
        atoms: Vec<Atom>,
        filters: Vec<(&'a Expr, VarSet)>,
        seeks: Seeks,
        searches: Searches,
    ) -> Self {
        let filtered = read_by(&filters);
        Self {
            parts,
            atoms,
            filters,
            filtered,
            seeks,
            searches,
            backlog: Vec::new(),
            backlog_vars: Vec::new(),
        }
    }

    /// Moves all the parts to the backlog, if there are more than can be planned together.
    pub fn defer_if_large(&mut self) {
        if self.parts.len() <= order::ATOMS_MAX {
            return;
        }
        let mut mentioned = VarSet::default();
        for position in order::greedy_order(&self.atoms).into_iter().rev() {
            let (part, before) = (self.take(position), mentioned.clone());
            part.add_vars_to(&mut mentioned);
            self.backlog.push((part, self.atoms[position].clone()));
            self.backlog_vars
                .extend(mentioned.difference(&before).iter().map(|var| (self.backlog.len(), var)));
        }
        (self.parts, self.atoms) = Default::default();
    }

    /// Shows the planner the next parts of the backlog. Returns whether anything is left to join.
    pub fn refill(&mut self) -> bool {
        // The search takes time that grows with the cube of its atoms, and a huge group needs it very often.
        let is_huge = self.backlog.len() > HUGE_GROUP_PARTS;
        while self.parts.len() < if is_huge { HUGE_GROUP_ATOMS_MAX } else { order::ATOMS_MAX }
            && let Some((part, atom)) = self.backlog.pop()
        {
            self.parts.push(part);
            self.atoms.push(atom);
        }
        self.backlog_vars.retain(|&(length, _)| length <= self.backlog.len());
        !matches!(self.parts[..], [Part::Fragment(_)])
    }

    /// What must be kept of the fragment that is being worked on.
    pub fn required(&self, required: &RequiredProperties) -> RequiredProperties {
        let mut vars = required.vars.union(&self.filtered);
        vars.extend(self.backlog_vars.iter().map(|&(_, var)| var));
        self.parts.iter().for_each(|part| part.add_vars_to(&mut vars));
        RequiredProperties { vars, ..required.clone() }
    }

    pub fn take(&mut self, part: usize) -> Part<'a> {
        std::mem::replace(&mut self.parts[part], Part::Gone)
    }

    pub fn take_fragment(&mut self, index: usize) -> Fragment {
        let Part::Fragment(fragment) = self.take(index) else { unreachable!("a step names a fragment") };
        fragment
    }

    /// Applies each filter that the fragment can answer and that is `wanted`, given what it reads.
    pub fn apply_filters(
        &mut self,
        mut fragment: Fragment,
        wanted: impl Fn(&Expr, &VarSet) -> bool,
    ) -> Fragment {
        let certain = fragment.certain.clone();
        let is_due = |(filter, read): &(&Expr, VarSet)| read.is_subset(&certain) && wanted(filter, read);
        if self.filters.iter().any(is_due) {
            for (filter, _) in self.filters.extract_if(.., |filter| is_due(filter)) {
                fragment = fragment.then(Op::Filter(filter.clone()));
            }
            self.filtered = read_by(&self.filters);
        }
        fragment
    }

    /// Puts a fragment back, after every cheap filter that it can now answer. `joined` is the part that it took in.
    pub fn put(&mut self, index: usize, fragment: Fragment, joined: usize) {
        let fragment = self.apply_filters(fragment, |filter, _| !filter.reads_text());
        if let Ok([atom, other]) = self.atoms.get_disjoint_mut([index, joined]) {
            atom.absorb(other);
        }
        (self.atoms[index].rows, self.atoms[index].access) =
            (fragment.rows, Access::Fragment(fragment.site()));
        self.parts[index] = Part::Fragment(fragment);
    }

    /// As [`Progress::put`], for a fragment that has taken in all the parts `joined`. It goes where the first was.
    pub fn put_for_all(&mut self, joined: &[usize], fragment: Fragment) {
        for &part in &joined[1..] {
            let other = self.atoms[part].clone();
            self.atoms[joined[0]].absorb(&other);
        }
        self.put(joined[0], fragment, joined[0]);
    }

    /// The triples that are still to be joined, with their positions.
    pub fn triples(&self) -> impl Iterator<Item = (usize, &'a Triple)> {
        let triple = |(position, part): (usize, &Part<'a>)| match part {
            Part::Triple(triple) => Some((position, *triple)),
            _ => None,
        };
        self.parts.iter().enumerate().filter_map(triple)
    }

    pub fn forget_what_is_gone(&mut self) {
        let mut is_gone = self.parts.iter().map(|part| matches!(part, Part::Gone));
        self.atoms.retain(|_| is_gone.next() == Some(false));
        self.parts.retain(|part| !matches!(part, Part::Gone));
    }
}

fn read_by(filters: &[(&Expr, VarSet)]) -> VarSet {
    filters.iter().flat_map(|(_, read)| read.iter()).collect()
}
