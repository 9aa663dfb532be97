//! Rewrites one pattern. Where the ontology alone would make much of it, the store is asked what it holds, and it is
//! rewritten again. Whether that happens depends only on the pattern and the axioms, so all pages of a query are planned alike.

use std::sync::Arc;

use hexad_infer::{Options, Rewritten};
use hexad_model::{AllowedGraphs, Error, Result};
use hexad_runtime::{Pool, Reservation};
use spargebra::Query;
use spargebra::algebra::GraphPattern;

use super::cache::Known;
use super::reader::{Names, Reader, reserve};
use super::{Inference, Inferring};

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

    pub async fn of_query(mut self, reader: &Reader<'_>, inferring: &Arc<Inferring>) -> Result<Expanded> {
        let inferring = inferring.clone();
        let pattern = move || {
            let (Query::Select { pattern, .. }
            | Query::Ask { pattern, .. }
            | Query::Construct { pattern, .. }
            | Query::Describe { pattern, .. }) = &inferring.query;
            pattern.clone()
        };
        self.stated_classes = self.known.ontology.classes.is_large().then(Arc::default);
        let mut are_classes_known = false;
        loop {
            match self.run(reader, pattern.clone()).await {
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
        reader: &Reader<'_>,
        pattern: impl FnOnce() -> GraphPattern + Send + 'static,
    ) -> Result<Expanded> {
        let (env, held_bytes, room_bytes) =
            (reader.node.env(), reader.request.held_bytes, reader.room_bytes());
        let (this, mut memory) = (self.clone(), env.memory.empty(Pool::Query));
        let rewrite = move || {
            let options = Options {
                axiom_graphs: &this.axiom_graphs,
                has_axioms_in_default_graph: this.has_axioms_in_default_graph,
                stated_classes: this.stated_classes.as_ref().map(|it| &it.names),
                used_properties: this.used_properties.as_ref().map(|it| &it.names),
            };
            let reserve = &mut |bytes| reserve(&mut memory, held_bytes + bytes, room_bytes);
            reserve(0)?;
            let rewritten = this.known.ontology.rewrite(pattern(), options, reserve)?;
            Ok(Expanded { rewritten, memory })
        };
        let is_short =
            self.used_properties.is_none() && self.known.size_bytes() + held_bytes <= INLINE_BYTES_MAX;
        if is_short { rewrite() } else { env.tasks.blocking(rewrite).await }
    }
}
