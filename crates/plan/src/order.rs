//! Chooses the next join of a group, by cost.
//!
//! A group is solved by growing *fragments*. A step starts a fragment from one atom (a triple pattern or
//! a nested plan), extends a fragment by seeking its keys in an atom, or joins two fragments. Several
//! fragments may grow at once, so a chain with two selective ends is walked from both and joined in the
//! middle, and a small fragment becomes an exact filter on a large one before the large one is shipped.
//!
//! Each possible step is scored by finishing the group greedily from it. Only the first step is returned:
//! the caller asks again afterwards, with real row counts wherever a stage has run.

use hexad_model::Side;
use smallvec::SmallVec;

use crate::Var;

// Costs, in nanoseconds of CPU time. Only their ratios matter.
const SPARSE_SEEK_NS: f64 = 150.0;
const DENSE_SEEK_NS: f64 = 20.0;
const SKIP_ENTRY_NS: f64 = 2.0;
const ROW_NS: f64 = 8.0;
const SHIP_ROW_NS: f64 = 25.0;
const HASH_ROW_NS: f64 = 8.0;
const STAGE_NS: f64 = 50_000.0;
const TASK_NS: f64 = 20_000.0;
/// What the greedy rule expects a row to cost later on.
const FUTURE_ROW_NS: f64 = 40.0;
/// A step this cheap costs less than the search for a better one.
const TRIVIAL_NS: f64 = 4_000.0;
/// With more atoms left than this, the greedy rule decides alone.
const SEARCH_ATOMS_MAX: usize = 16;

#[derive(Debug, Clone)]
pub struct Atom {
    pub rows: f64,
    pub columns: SmallVec<[Column; 3]>,
    pub access: Access,
}

#[derive(Debug, Clone, Copy)]
pub struct Column {
    pub var: Var,
    /// The different values among the atom's rows.
    pub distinct: f64,
    /// The different values that there would be without the constant at the pattern's other end.
    pub domain: f64,
    /// Whether a filter reads it.
    pub filtered: bool,
}

#[derive(Debug, Clone, Copy)]
pub enum Access {
    Index {
        subject: Site,
        object: Site,
    },
    /// Rows that the query itself lists.
    Values,
    /// A nested plan, which takes keys for its columns.
    Nested,
}

/// Where rows are, or where an index entry is found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Site {
    /// On the shard that owns this variable's value.
    Home(Var),
    Shard(u16),
    Scattered,
    /// Not yet sent anywhere.
    Unplaced,
}

#[derive(Debug, Clone)]
pub struct Fragment {
    pub rows: f64,
    pub site: Site,
    /// For each variable, the size of the population that its values come from.
    pub domains: SmallVec<[(Var, f64); 8]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Start {
        atom: usize,
    },
    Extend {
        fragment: usize,
        atom: usize,
    },
    /// `into < from`; the result takes the place of `into`.
    Join {
        into: usize,
        from: usize,
    },
}

#[derive(Debug, Clone, Copy)]
pub struct Choice {
    pub step: Step,
    /// Which of a triple pattern's two copies to read.
    pub side: Side,
    pub rows: f64,
    site: Site,
    cost_ns: f64,
}

/// A group, part of the way through.
#[derive(Debug, Clone)]
pub struct Search<'a> {
    atoms: &'a [Atom],
    shards: f64,
    pub remaining: SmallVec<[usize; 16]>,
    pub fragments: SmallVec<[Fragment; 2]>,
}

impl Fragment {
    fn domain(&self, var: Var) -> Option<f64> {
        self.domains.iter().find(|(known, _)| *known == var).map(|(_, domain)| *domain)
    }

    fn learn(&mut self, var: Var, domain: f64) {
        match self.domains.iter_mut().find(|(known, _)| *known == var) {
            Some((_, known)) => *known = known.min(domain),
            None => self.domains.push((var, domain)),
        }
    }
}

impl<'a> Search<'a> {
    pub fn new(atoms: &'a [Atom], shards: usize) -> Self {
        Self {
            atoms,
            shards: shards as f64,
            remaining: (0..atoms.len()).collect(),
            fragments: SmallVec::new(),
        }
    }

    /// `None` once every atom is in one fragment.
    pub fn choose(&self) -> Option<Choice> {
        let greedy = self.greedy()?;
        if self.remaining.len() > SEARCH_ATOMS_MAX || greedy.cost_ns < TRIVIAL_NS {
            return Some(greedy);
        }
        let (mut best, mut best_ns) = (greedy, self.total_ns(greedy, f64::INFINITY));
        self.each_choice(|choice| {
            if choice.step != greedy.step && choice.cost_ns < best_ns {
                let total_ns = self.total_ns(choice, best_ns);
                if total_ns < best_ns {
                    (best, best_ns) = (choice, total_ns);
                }
            }
        });
        Some(best)
    }

    pub fn apply(&mut self, choice: Choice) {
        let (target, atom) = match choice.step {
            Step::Start { atom } => {
                self.fragments.push(Fragment { rows: 0.0, site: choice.site, domains: SmallVec::new() });
                (self.fragments.len() - 1, Some(atom))
            }
            Step::Extend { fragment, atom } => (fragment, Some(atom)),
            Step::Join { into, from } => {
                for (var, domain) in self.fragments.remove(from).domains {
                    self.fragments[into].learn(var, domain);
                }
                (into, None)
            }
        };
        let fragment = &mut self.fragments[target];
        (fragment.rows, fragment.site) = (choice.rows, choice.site);
        if let Some(atom) = atom {
            self.remaining.retain(|other| *other != atom);
            self.atoms[atom].columns.iter().for_each(|column| fragment.learn(column.var, column.domain));
        }
    }

    /// The cost of `first` and of a greedy finish, or some figure above `limit_ns`.
    fn total_ns(&self, first: Choice, limit_ns: f64) -> f64 {
        let (mut search, mut total_ns, mut next) = (self.clone(), 0.0, Some(first));
        while let Some(choice) = next {
            total_ns += choice.cost_ns;
            if total_ns >= limit_ns {
                break;
            }
            search.apply(choice);
            next = search.greedy();
        }
        total_ns
    }

    fn greedy(&self) -> Option<Choice> {
        let mut best: Option<(f64, Choice)> = None;
        self.each_choice(|choice| {
            let mut score = choice.cost_ns + choice.rows * FUTURE_ROW_NS;
            if best.is_some_and(|(best, _)| best <= score) {
                return;
            }
            // Fetching a label is cheap now, but cheaper still after the joins have removed rows.
            if score > STAGE_NS && self.only_decorates(choice) {
                score *= 1_000.0;
            }
            if best.is_none_or(|(best, _)| score < best) {
                best = Some((score, choice));
            }
        });
        best.map(|(_, choice)| choice)
    }

    /// Whether the step removes no rows, and binds nothing that anything else waits for.
    fn only_decorates(&self, choice: Choice) -> bool {
        let Step::Extend { fragment, atom } = choice.step else { return false };
        let from = &self.fragments[fragment];
        let awaited = |column: &Column| {
            column.filtered
                || self.fragments.iter().any(|other| other.domain(column.var).is_some())
                || self.is_joined_on(column.var, atom)
        };
        let mut new =
            self.atoms[atom].columns.iter().filter(|column| from.domain(column.var).is_none()).peekable();
        choice.rows >= from.rows * 0.9 && new.peek().is_some() && !new.any(awaited)
    }

    fn each_choice(&self, mut visit: impl FnMut(Choice)) {
        for &atom in &self.remaining {
            visit(self.start(atom));
            (0..self.fragments.len()).filter_map(|fragment| self.extend(fragment, atom)).for_each(&mut visit);
        }
        for from in 1..self.fragments.len() {
            (0..from).filter_map(|into| self.join(into, from)).for_each(&mut visit);
        }
    }

    fn stage_ns(&self, tasks: f64) -> f64 {
        STAGE_NS + TASK_NS * tasks.clamp(1.0, self.shards)
    }

    fn start(&self, index: usize) -> Choice {
        let atom = &self.atoms[index];
        let (side, site, cost_ns) = match atom.access {
            Access::Values => (Side::Subject, Site::Unplaced, 0.0),
            Access::Nested => (Side::Subject, Site::Scattered, 2.0 * STAGE_NS + atom.rows * SPARSE_SEEK_NS),
            Access::Index { subject: site @ Site::Shard(_), .. } => (Side::Subject, site, self.stage_ns(1.0)),
            Access::Index { object: site @ Site::Shard(_), .. } => (Side::Object, site, self.stage_ns(1.0)),
            Access::Index { subject, object } => {
                let side = if object == Site::Scattered { Side::Object } else { Side::Subject };
                (side, subject, self.stage_ns(self.shards))
            }
        };
        Choice {
            step: Step::Start { atom: index },
            side,
            rows: atom.rows,
            site,
            cost_ns: cost_ns + atom.rows * ROW_NS,
        }
    }

    fn extend(&self, fragment: usize, index: usize) -> Option<Choice> {
        let (from, atom) = (&self.fragments[fragment], &self.atoms[index]);
        let (fan_out, connected) = fan_out(from, atom);
        let rows = (from.rows * fan_out).min(f64::from(f32::MAX));
        let step = Step::Extend { fragment, atom: index };
        let (subject, object) = match atom.access {
            Access::Index { subject, object } => (subject, object),
            Access::Nested if connected => {
                let cost_ns = 3.0 * self.stage_ns(from.rows) + (from.rows + rows) * 2.0 * SPARSE_SEEK_NS;
                return Some(Choice { step, side: Side::Subject, rows, site: Site::Scattered, cost_ns });
            }
            Access::Nested | Access::Values => return None,
        };
        let known = |site| match site {
            Site::Home(var) => from.domain(var).is_some(),
            _ => matches!(site, Site::Shard(_)),
        };
        if !connected && !((known(subject) || known(object)) && self.is_cheap_product(from, index)) {
            return None;
        }
        let by_object = from.site != subject && known(object) && (from.site == object || !known(subject));
        let (side, site) = if by_object { (Side::Object, object) } else { (Side::Subject, subject) };
        let copies = if known(site) { 1.0 } else { self.shards };
        let seek_ns = (DENSE_SEEK_NS + SKIP_ENTRY_NS * atom.rows / from.rows.max(1.0)).min(SPARSE_SEEK_NS);
        let mut cost_ns = from.rows * copies * seek_ns + rows * ROW_NS;
        if from.site != site && self.shards > 1.0 {
            let tasks = if matches!(site, Site::Shard(_)) { 1.0 } else { from.rows * copies };
            cost_ns += self.stage_ns(tasks) + from.rows * copies * SHIP_ROW_NS;
        }
        Some(Choice { step, side, rows, site, cost_ns })
    }

    /// Patterns around one constant share no variable, yet they are one star, and best matched in one visit.
    /// That must not tie together two ends that both go on growing, whose sizes would then multiply.
    fn is_cheap_product(&self, from: &Fragment, atom: usize) -> bool {
        from.rows.min(self.atoms[atom].rows) <= 2.0
            && from.rows * self.atoms[atom].rows < 1_000.0
            && (self.atoms[atom].columns.iter().all(|column| !self.is_joined_on(column.var, atom))
                || from.domains.iter().all(|(var, _)| !self.is_joined_on(*var, atom)))
    }

    /// Whether a remaining atom other than `besides` has the variable.
    fn is_joined_on(&self, var: Var, besides: usize) -> bool {
        let others = self.remaining.iter().filter(|other| **other != besides);
        others.flat_map(|other| &self.atoms[*other].columns).any(|other| other.var == var)
    }

    fn join(&self, into: usize, from: usize) -> Option<Choice> {
        let (a, b) = (&self.fragments[into], &self.fragments[from]);
        let shared = a.domains.iter().filter_map(|(var, domain)| Some(b.domain(*var)?.min(*domain)));
        let combinations = shared.reduce(|a, b| a * b);
        if combinations.is_none() && !self.remaining.is_empty() {
            return None;
        }
        let rows = (a.rows * b.rows / combinations.unwrap_or(1.0).max(1.0)).min(f64::from(f32::MAX));
        let (small, large) = if a.rows <= b.rows { (a, b) } else { (b, a) };
        let (broadcast_rows, exchange_rows) = (small.rows * self.shards, small.rows + large.rows);
        let site = if broadcast_rows <= exchange_rows { large.site } else { Site::Scattered };
        let cost_ns = STAGE_NS
            + broadcast_rows.min(exchange_rows) * SHIP_ROW_NS
            + (2.0 * small.rows + large.rows) * HASH_ROW_NS
            + rows * ROW_NS;
        Some(Choice { step: Step::Join { into, from }, side: Side::Subject, rows, site, cost_ns })
    }
}

/// The matches that one row of `from` is expected to find in `atom`, and whether they share a variable.
///
/// Values are assumed to come from the smaller of the two populations. So `?c a :Compound` is expected to keep
/// every `?c` that was reached as a compound, although only a tenth of all typed things are compounds. Where
/// this errs it errs high, which costs less than a plan that counts on a reduction that never comes.
fn fan_out(from: &Fragment, atom: &Atom) -> (f64, bool) {
    let mut combinations = None;
    for column in &atom.columns {
        if let Some(domain) = from.domain(column.var) {
            let values = domain.min(column.domain).max(column.distinct).max(1.0);
            combinations = Some(combinations.unwrap_or(1.0) * values);
        }
    }
    (atom.rows / combinations.unwrap_or(1.0), combinations.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: f64 = 1e6;

    fn column(var: Var, distinct: f64) -> Column {
        Column { var, distinct, domain: NODES, filtered: false }
    }

    fn edge(subject: Var, object: Var) -> Atom {
        let access = Access::Index { subject: Site::Home(subject), object: Site::Home(object) };
        Atom {
            rows: 10.0 * NODES,
            columns: [column(subject, NODES), column(object, NODES)][..].into(),
            access,
        }
    }

    fn anchor(var: Var, rows: f64) -> Atom {
        let access = Access::Index { subject: Site::Home(var), object: Site::Shard(0) };
        Atom { rows, columns: [column(var, rows)][..].into(), access }
    }

    fn steps(atoms: &[Atom]) -> Vec<Choice> {
        let mut search = Search::new(atoms, 8);
        std::iter::from_fn(|| search.choose().inspect(|choice| search.apply(*choice))).collect()
    }

    #[test]
    fn a_chain_starts_from_its_selective_end_however_it_is_written() {
        let mut atoms = vec![anchor(0, 500_000.0), edge(0, 1), edge(1, 2), anchor(2, 3.0)];
        assert_eq!(steps(&atoms)[0].step, Step::Start { atom: 3 });
        atoms.reverse();
        assert_eq!(steps(&atoms)[0].step, Step::Start { atom: 0 });
    }

    #[test]
    fn a_chain_with_two_selective_ends_meets_in_the_middle() {
        let mut atoms: Vec<_> = (0..6).map(|var| edge(var, var + 1)).collect();
        atoms.extend([anchor(0, 10.0), anchor(6, 10.0)]);
        let steps = steps(&atoms);
        assert!(matches!(steps.last().map(|choice| choice.step), Some(Step::Join { .. })), "{steps:?}");
        assert!(steps.iter().all(|choice| choice.rows <= 10_000.0), "{steps:?}");
    }

    #[test]
    fn unconnected_patterns_are_multiplied_last() {
        let steps = steps(&[anchor(0, 1_000.0), anchor(1, 1_000.0), edge(0, 2)]);
        assert_eq!(
            steps.last().map(|choice| (choice.step, choice.rows)),
            Some((Step::Join { into: 0, from: 1 }, 1e7))
        );
    }
}
