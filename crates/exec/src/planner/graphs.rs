//! Which graphs a query reads: its [dataset](https://www.w3.org/TR/sparql11-query/#specifyingDataset), less those that its
//! client may not read. Every pattern gets its graphs from here, and so does every list of graphs.

use hexad_model::{AllowedGraphs, Id, Result, Side};
use hexad_plan::{Graph, Program, Slot, Triple, Var, VarSet};

use super::fragment::{Fragment, Location, RequiredProperties};
use super::{Planner, Query};
use crate::dispatch::Start;
use crate::physical::{Dataset, Graphs, Op, ShardIndex};
use crate::protocol::Source;

impl Query<'_> {
    /// The graphs of `FROM` and `FROM NAMED` that may be read.
    pub fn dataset(&self) -> Dataset {
        let ids = |graphs: &Option<Vec<usize>>| {
            let readable =
                graphs.iter().flatten().filter(|&&graph| may_read(&self.readable, self.program, graph));
            sorted_ids(&self.constants, readable)
        };
        let given = &self.program.dataset;
        Dataset { default: ids(&given.default), named: ids(&given.named) }
    }

    /// The default graph, and the named ones.
    pub(super) fn graphs(&self, dataset: &Dataset) -> [Graphs; 2] {
        let (readable, given) = (&self.readable, &self.program.dataset);
        let default = match (&given.default, &dataset.default[..]) {
            (None, _) if self.union_default_graph => Graphs::of(readable.clone()),
            (None, _) => Graphs::Only(readable.allows_default().then_some(Id::DEFAULT_GRAPH)),
            (Some(_), few @ ([] | [_])) => Graphs::Only(few.first().copied()),
            (Some(_), _) => Graphs::ListedDefault,
        };
        [default, if given.named.is_some() { Graphs::ListedNamed } else { Graphs::named(readable) }]
    }
}

impl Planner<'_> {
    /// Those that a pattern reads, if it is in `graph`.
    pub(super) fn graphs_of(&self, graph: Graph) -> Graphs {
        let named = |id: Id| {
            let is_in_dataset = self.named_graphs != Graphs::ListedNamed
                || self.site.scope().dataset.named.binary_search(&id).is_ok();
            Graphs::Only((id != Id::DEFAULT_GRAPH && is_in_dataset).then_some(id))
        };
        match graph {
            Graph::Default => self.default_graphs.clone(),
            // It comes from `list_graphs`, so it may be read unless the dataset has left it out.
            Graph::Current => named(self.current_graph),
            Graph::Named(Slot::Const(constant)) if may_read(&self.readable, self.program, constant) => {
                named(self.constants[constant])
            }
            Graph::Named(Slot::Const(_)) => Graphs::Only(None),
            Graph::Named(Slot::Var(_)) => self.named_graphs.clone(),
            Graph::Axioms => match &self.program.dataset.axioms {
                Some(axioms) => Graphs::of(axioms.intersection(&self.readable)),
                None => Graphs::Only(None),
            },
        }
    }

    /// A graph of `FROM NAMED` is listed whether or not it exists, and so also if it is hidden. If the `name` is a
    /// constant, only that one is looked for. Those that are not wanted take no memory.
    pub(super) async fn list_graphs(
        &mut self,
        name: Slot,
        is_wanted: impl Fn(&Id) -> bool + Send,
    ) -> Result<Vec<Id>> {
        if let Some(listed) = &self.program.dataset.named {
            return Ok(sorted_ids(&self.constants, listed.iter()).into_iter().filter(is_wanted).collect());
        }
        if let Slot::Const(constant) = name {
            let [subject, predicate, object] = [(); 3].map(|()| Slot::Var(self.fresh_var()));
            let (any, nothing) = (
                Triple { subject, predicate, object, graph: Graph::Named(name) },
                RequiredProperties::default(),
            );
            let found = self.match_triple(Fragment::unit(), &any, Side::Subject, &nothing).await?;
            let found = self.collect(found.then(Op::Slice { offset: 0, limit: Some(1) })).await?;
            return Ok(Vec::from_iter((found.rows > 0).then_some(self.constants[constant])));
        }
        let var = self.fresh_var();
        self.wanted_values(self.stored_graphs(var), var, is_wanted).await
    }

    /// Binds `var` to each named graph that may be read, once or more. The query must have no `FROM NAMED`.
    pub(super) fn stored_graphs(&self, var: Var) -> Fragment {
        let source = match &self.named_graphs {
            Graphs::Named => Source::Graphs(var),
            Graphs::Allowed(allowed) => Source::AllowedGraphs(var, allowed.clone()),
            _ => return Fragment::empty(),
        };
        let sources = (0..self.shards() as ShardIndex).map(|shard| (shard, source.clone())).collect();
        Fragment::new(Start::Given(sources), VarSet::of(var), Location::Scattered, 1.0)
    }

    /// Whether the near shard finds that a pattern in `graph` reads one named graph, which has few subjects.
    pub(super) async fn is_small_graph(&self, graph: Graph) -> Result<bool> {
        match self.graphs_of(graph) {
            Graphs::Only(Some(graph)) if graph != Id::DEFAULT_GRAPH && self.tuned(1.0) >= 1.0 => {
                self.dispatcher.is_small_graph(self.near_shard, graph).await
            }
            _ => Ok(false),
        }
    }
}

fn may_read(readable: &AllowedGraphs, program: &Program, constant: usize) -> bool {
    readable.is_all() || readable.allows_term(program.constants[constant].as_ref())
}

fn sorted_ids<'c>(ids: &[Id], constants: impl Iterator<Item = &'c usize>) -> Vec<Id> {
    let mut ids: Vec<Id> = constants.map(|&constant| ids[constant]).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}
