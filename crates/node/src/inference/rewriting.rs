//! Rewrites one pattern. Where the ontology alone would make much of it, the store is asked what it holds, and it is
//! rewritten again. Whether that happens depends only on the pattern and the axioms, so all pages of a query are planned alike.

use std::sync::Arc;

use hexad_infer::{Options, Rewritten};
use hexad_model::{AllowedGraphs, Error, Result};
use hexad_runtime::{Pool, Reservation};
use spargebra::Query;
use spargebra::algebra::GraphPattern;

use super::cache::Known;
use super::reader::{Names, Reader, reserve, room_bytes, still_wanted};
use super::{Inference, Inferring};
use crate::lowering::CancelOnDrop;
use crate::{Node, QueryRequest};

/// If the ontology and the request take less than this, the first rewriting needs no thread of its own.
const INLINE_BYTES_MAX: usize = 128 << 10;

/// A rewritten pattern, with its memory.
pub(crate) struct Expanded {
    pub rewritten: Rewritten,
    pub memory: Reservation,
}

/// It holds what [`Options`] refers to.
#[derive(Clone)]
pub(crate) struct Rewriting {
    known: Arc<Known>,
    axiom_graphs: AllowedGraphs,
    has_axioms_in_default_graph: bool,
    stated_classes: Option<Arc<Names>>,
    pub used_properties: Option<Arc<Names>>,
}

impl Rewriting {
    pub fn new(known: Arc<Known>, inference: &Inference, has_axioms_in_default_graph: bool) -> Self {
        let axiom_graphs = inference.axioms.clone();
        Self { known, axiom_graphs, has_axioms_in_default_graph, stated_classes: None, used_properties: None }
    }

    /// For [`Self::of_query`] or [`Self::without_asking`].
    pub fn for_query(known: Arc<Known>, request: &QueryRequest, inferring: &Inferring) -> Self {
        let Inferring { query, inference, .. } = inferring;
        let has_axioms_in_default_graph =
            query.dataset().is_none() && (request.union_default_graph || inference.has_only_default_graph());
        let stated_classes = known.ontology.classes.is_large().then(Arc::default);
        Self { stated_classes, ..Self::new(known, inference, has_axioms_in_default_graph) }
    }

    /// What [`Self::of_query`] gives at any snapshot that has these axioms, unless it fails or asks the store.
    pub async fn without_asking(
        self,
        node: &Node,
        request: &QueryRequest,
        inferring: &Arc<Inferring>,
    ) -> Option<Expanded> {
        let expanded = self.run(node, request, pattern_of(inferring)).await.ok()?;
        expanded.rewritten.stated_classes.is_none().then_some(expanded)
    }

    pub async fn of_query(mut self, reader: &Reader<'_>, inferring: &Arc<Inferring>) -> Result<Expanded> {
        let mut are_classes_known = false;
        loop {
            match self.run(reader.node, &reader.request, pattern_of(inferring)).await {
                Err(Error::OverBudget(_)) if self.used_properties.is_none() => {
                    self.used_properties = Some(reader.used_properties().await?);
                }
                Ok(Expanded { rewritten: Rewritten { stated_classes: Some(pattern), .. }, .. })
                    if !are_classes_known =>
                {
                    let query = Query::Select { dataset: None, pattern, base_iri: None };
                    (self.stated_classes, are_classes_known) =
                        (Some(reader.names(Arc::new(query)).await?), true);
                }
                outcome => return outcome,
            }
        }
    }

    /// The `pattern` is copied once its memory has been reserved.
    pub async fn run(
        &self,
        node: &Node,
        request: &QueryRequest,
        pattern: impl FnOnce() -> GraphPattern + Send + 'static,
    ) -> Result<Expanded> {
        let (env, held_bytes, room_bytes) = (node.env(), request.held_bytes, room_bytes(node));
        let (this, mut memory) = (self.clone(), env.memory.empty(Pool::Query));
        let guard = CancelOnDrop::default();
        let still_wanted = still_wanted(&guard);
        let rewrite = move || {
            let options = Options {
                axiom_graphs: &this.axiom_graphs,
                has_axioms_in_default_graph: this.has_axioms_in_default_graph,
                stated_classes: this.stated_classes.as_ref().map(|it| &it.names),
                used_properties: this.used_properties.as_ref().map(|it| &it.names),
            };
            let reserve = &mut |bytes| {
                still_wanted().and_then(|()| reserve(&mut memory, held_bytes + bytes, room_bytes))
            };
            reserve(0)?;
            let rewritten = this.known.ontology.rewrite(pattern(), options, reserve)?;
            Ok(Expanded { rewritten, memory })
        };
        let is_short =
            self.used_properties.is_none() && self.known.size_bytes() + held_bytes <= INLINE_BYTES_MAX;
        if is_short { rewrite() } else { env.tasks.blocking(rewrite).await }
    }
}

fn pattern_of(inferring: &Arc<Inferring>) -> impl FnOnce() -> GraphPattern + Send + 'static {
    let inferring = inferring.clone();
    move || {
        let (Query::Select { pattern, .. }
        | Query::Ask { pattern, .. }
        | Query::Construct { pattern, .. }
        | Query::Describe { pattern, .. }) = &inferring.query;
        pattern.clone()
    }
}
