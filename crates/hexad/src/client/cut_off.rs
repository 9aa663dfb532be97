//! Tells an update whose producer has died after removing the old data, and before writing the new.
//!
//! SPARQL allows a `;` after the last operation, so `DROP GRAPH <g> ;` is a whole request, and also the start of most
//! requests that replace a graph.

use anyhow::{Result, ensure};
use hexad_server::PREFIXES_USED_MAX;
use hexad_sparql::{Declarations, Operation, parse_update, undeclared_prefixes};

/// Stands in for the base and the stored prefixes, which only the node knows.
const ANY_IRI: &str = "http://localhost/";

/// Fails if the text ends in a `;`, after an operation that only removes a graph's triples, or those of a pattern.
pub fn check(text: &str) -> Result<()> {
    // Only after a `;` can another operation follow, whatever comments and prefixes stand between. A text that is
    // invalid for another reason is the node's to explain.
    let stored = Declarations::new(
        undeclared_prefixes(text, PREFIXES_USED_MAX).iter().map(|name| (name.as_str(), ANY_IRI)),
    );
    let Ok(longer) =
        stored.parse(format!("{text}\nINSERT DATA {{}}"), |text| parse_update(text, Some(ANY_IRI)))
    else {
        return Ok(());
    };
    // A `CREATE` adds no triple, and often stands between the removal and the new data.
    let mut changes = longer.operations.iter().filter(|it| !matches!(it, Operation::Create { .. }));
    let only_removes = match changes.nth_back(1) {
        Some(Operation::Clear { .. } | Operation::Drop { .. }) => true,
        Some(Operation::DeleteInsert { delete, insert, .. }) => insert.is_empty() && !delete.is_empty(),
        _ => false,
    };
    ensure!(
        !only_removes,
        "the input ends in a `;` after an operation that removes triples, as if its producer had failed; nothing was \
         sent. If it is whole, leave that `;` out, or put the update in a file"
    );
    Ok(())
}
