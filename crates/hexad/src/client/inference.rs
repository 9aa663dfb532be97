//! The options for reasoning, which `hexad query` and `hexad update` share.

use reqwest::RequestBuilder;

#[derive(clap::Args)]
pub struct Inference {
    // Off by default, since it changes answers, and reading the axioms takes a query of its own. Turn it on for data that an
    // ontology describes. journal/reasoning.md has the times.
    /// Also match what follows from the ontology; with `=relations`, restrictions too read as edges between classes
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_parser = ["true", "relations"])]
    infer: Option<String>,
    /// Take the axioms from this graph: an IRI, the start of one with `*`, or `default`. It may be repeated
    /// [default: the setting http.axiom_graphs, or the default graph if no other has axioms]
    #[arg(long, value_name = "GRAPH", requires = "infer")]
    axioms: Vec<String>,
}

impl Inference {
    pub fn add_to(&self, request: RequestBuilder) -> RequestBuilder {
        let axioms = Vec::from_iter(self.axioms.iter().map(|graph| ("axioms", graph)));
        request.query(&[("infer", &self.infer)]).query(&axioms)
    }
}
