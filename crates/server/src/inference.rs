//! The parameters `infer` and `axioms`.

use std::sync::Arc;

use hexad_model::{AllowedGraphs, GraphRule, RULES_BYTES_MAX, Result};
use hexad_node::{Chooser, Inference, Inferring, Statement};
use hexad_plan::RowOrder;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use spargebra::Query;

use crate::parameters::Parameters;
use crate::plans::Parsed;
use crate::{Problem, Server, unsupported};

/// `None` if nothing is to be inferred.
pub fn take(server: &Server, parameters: &mut Parameters) -> Result<Option<Inference>, Problem> {
    let infer = parameters.take("infer")?;
    // HTML forms send fields that were not filled in.
    let graphs = Vec::from_iter(parameters.take_all("axioms").filter(|graph| !graph.is_empty()));
    let reads_relations = match infer.as_deref() {
        Some("true" | "1") => false,
        Some("relations") => true,
        Some(value) if unsupported::is_off(value) => return Ok(None),
        Some(value) => {
            return Err(Problem::bad_request(format!("`infer` is true, relations or false, not {value:?}")));
        }
        None if graphs.is_empty() => return Ok(None),
        None => {
            return Err(Problem::bad_request(
                "`axioms` has an effect only with `infer`; send infer=true too",
            ));
        }
    };
    let (chooser, axioms) = match &server.settings.axiom_graphs {
        _ if !graphs.is_empty() => (Chooser::Request, graphs_of(&graphs)?),
        Some(graphs) => (Chooser::Operator, graphs.clone()),
        None => (Chooser::Nobody, AllowedGraphs::new(vec![GraphRule::Default])),
    };
    Ok(Some(Inference { axioms, reads_relations, chooser, remarks: Arc::default() }))
}

fn graphs_of(rules: &[String]) -> Result<AllowedGraphs> {
    let graphs = AllowedGraphs::new(rules.iter().map(|rule| rule.parse()).collect::<Result<_>>()?);
    if graphs.size_bytes() > RULES_BYTES_MAX {
        return Err(hexad_model::Error::Invalid(format!(
            "the graphs of the axioms may take {} KiB; name them by a prefix that ends in `*`",
            RULES_BYTES_MAX >> 10
        )));
    }
    Ok(graphs)
}

/// Reads the setting `http.axiom_graphs`. An empty list chooses nothing.
pub fn setting<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<AllowedGraphs>, D::Error> {
    let rules = Vec::<String>::deserialize(deserializer)?;
    (!rules.is_empty()).then(|| graphs_of(&rules).map_err(D::Error::custom)).transpose()
}

pub fn statement(query: Query, order: RowOrder, inference: Inference) -> Parsed {
    let shape = crate::plans::shape_of(&query);
    Parsed { shape, statement: Statement::Inferring(Arc::new(Inferring { query, order, inference })) }
}

/// What an idempotency key stands for, beside the update. It is empty if nothing is inferred.
pub fn fingerprint(inference: Option<&Inference>) -> String {
    let Some(Inference { axioms, reads_relations, .. }) = inference else { return String::new() };
    let graphs = String::from_iter(axioms.rules().into_iter().flatten().map(|rule| format!(" {rule}")));
    format!(" with infer={} and axioms{graphs}", if *reads_relations { "relations" } else { "true" })
}
