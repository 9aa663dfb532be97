//! Refuses a request whose graphs of axioms cannot be the ones that its client means, since it would silently get fewer rows.
//!
//! Only the graphs that the client may read are looked at, so a hidden one acts as an absent one.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hexad_infer::axioms;
use hexad_model::{AllowedGraphs, Error, GraphRule, Result};
use oxrdf::Term;
use parking_lot::Mutex;

use super::Inference;
use super::reader::Reader;

/// The most graphs that a refusal names.
const NAMED_MAX: usize = 10;
/// The most checks that are remembered for one ontology.
const PASSED_MAX: usize = 256;

/// Who has chosen the graphs of the axioms.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Chooser {
    /// So the default graph must be the only one that has axioms.
    Nobody,
    /// Nothing is checked, so that no writer can make others' requests fail.
    Operator,
    /// Each graph that it names must have axioms.
    Request,
}

/// Hashes of the checks that an ontology has passed. Whatever could change their outcome also outdates the ontology.
#[derive(Default)]
pub(super) struct Passed(Mutex<Vec<u64>>);

impl Passed {
    pub fn has(&self, inference: &Inference, readable: &AllowedGraphs) -> bool {
        inference.chooser == Chooser::Operator || self.0.lock().contains(&hash(inference, readable))
    }

    pub fn add(&self, inference: &Inference, readable: &AllowedGraphs) {
        let mut hashes = self.0.lock();
        if hashes.len() == PASSED_MAX {
            hashes.remove(0);
        }
        hashes.push(hash(inference, readable));
    }
}

fn hash(inference: &Inference, readable: &AllowedGraphs) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    HASHER.hash_one((inference.chooser, &inference.axioms, readable))
}

impl Reader<'_> {
    pub(super) async fn check_choice(&self, inference: &Inference) -> Result<()> {
        match inference.chooser {
            Chooser::Nobody => self.refuse_other_graphs(inference).await,
            Chooser::Operator => Ok(()),
            Chooser::Request => self.refuse_graphs_without_axioms(&inference.axioms).await,
        }
    }

    async fn refuse_other_graphs(&self, inference: &Inference) -> Result<()> {
        let mut graphs = self.graphs_with_axioms(&AllowedGraphs::ALL, Some(NAMED_MAX + 1)).await?;
        if graphs.is_empty() {
            return Ok(());
        }
        let rest = if graphs.len() > NAMED_MAX { " and others" } else { "" };
        graphs.truncate(NAMED_MAX);
        inference.remarks.name(graphs.iter().map(rule_for));
        let names = Vec::from_iter(graphs.iter().map(|graph| format!("{:.300}", graph.to_string())));
        Err(Error::Invalid(format!(
            "there are axioms in {}{rest}, which `infer` reads only if it is told to. Name each graph whose axioms count \
             with `axioms`, as its IRI or as `default`, or have the operator set http.axiom_graphs",
            names.join(", ")
        )))
    }

    async fn refuse_graphs_without_axioms(&self, chosen: &AllowedGraphs) -> Result<()> {
        let refusal = |graph: &str| {
            Err(Error::Invalid(format!(
                "`axioms` names {graph:.300}, but there is no such graph with axioms; correct the name, or leave it out"
            )))
        };
        let Some(rules) = chosen.rules() else {
            let has_any = self.default_graph_has_axioms().await?
                || !self.graphs_with_axioms(chosen, Some(1)).await?.is_empty();
            return if has_any { Ok(()) } else { refusal("all graphs") };
        };
        let named =
            AllowedGraphs::new(rules.iter().filter(|it| **it != GraphRule::Default).cloned().collect());
        let limit = (named.rules().map(<[_]>::len) == Some(1)).then_some(1);
        let found = self.graphs_with_axioms(&named, limit).await?;
        for rule in rules {
            let only = AllowedGraphs::new(vec![rule.clone()]);
            let is_named = |graph: &Term| match graph {
                Term::NamedNode(name) => only.allows(name),
                _ => only.allows_all_named(),
            };
            let has_axioms = match rule {
                GraphRule::Default => self.default_graph_has_axioms().await?,
                _ => found.iter().any(is_named),
            };
            if !has_axioms {
                return refusal(&rule.to_string());
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// The named ones `among` these that the client may read, in the order of their names.
    pub(super) async fn graphs_with_axioms(
        &self,
        among: &AllowedGraphs,
        limit: Option<usize>,
    ) -> Result<Vec<Term>> {
        let graphs = among.intersection(&self.request.scope.graphs);
        if graphs.rules().is_some_and(|rules| rules.iter().all(|rule| *rule == GraphRule::Default)) {
            return Ok(Vec::new());
        }
        Ok(self.terms(axioms::graphs(limit), &graphs).await?.0)
    }

    pub(super) async fn default_graph_has_axioms(&self) -> Result<bool> {
        let default = AllowedGraphs::new(vec![GraphRule::Default]).intersection(&self.request.scope.graphs);
        Ok(!self.terms(axioms::ANY_KIND.clone(), &default).await?.0.is_empty())
    }
}

/// Only the rule for all named graphs has one whose name is a blank node.
fn rule_for(graph: &Term) -> GraphRule {
    match graph {
        Term::NamedNode(name) => GraphRule::Iri(name.as_str().into()),
        _ => GraphRule::Prefix(String::new()),
    }
}
