//! Tells an update whose producer has died after removing the old data, and before writing the new.
//!
//! SPARQL allows a `;` after the last operation, so `DROP GRAPH <g> ;` is a whole request, and also the start of most
//! requests that replace a graph.

use anyhow::{Result, ensure};
use hexad_server::PREFIXES_USED_MAX;
use hexad_sparql::{Declarations, Operation, Transfer, Update, parse_update, undeclared_prefixes};

/// Stands in for the base and the stored prefixes, which only the node knows.
const ANY_IRI: &str = "http://localhost/";

/// Fails if the text ends in a `;`, after an operation that only removes a graph's triples, or those of a pattern.
pub fn check(text: &str) -> Result<()> {
    // Only after a `;` can another operation follow, whatever comments and prefixes stand between. A text that is
    // invalid for another reason is the node's to explain.
    let Some(longer) = parse(format!("{text}\nINSERT DATA {{}}")) else { return Ok(()) };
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

/// Fails if the text can remove triples. A pipe may be cut after any operation, and then looks whole.
pub fn refuse_removal(text: &str) -> Result<()> {
    let removes = |operation: &Operation| match operation {
        Operation::Clear { .. } | Operation::Drop { .. } | Operation::DeleteData { .. } => true,
        Operation::DeleteInsert { delete, .. } => !delete.is_empty(),
        Operation::Transfer { kind, .. } => *kind != Transfer::Add,
        Operation::InsertData { .. } | Operation::Load { .. } | Operation::Create { .. } => false,
    };
    ensure!(
        !parse(text.into()).is_some_and(|update| update.operations.iter().any(removes)),
        "this update removes triples, and comes through a pipe, whose producer may have failed before it wrote the rest; \
         nothing was sent. Put the update in a file, or add --allow-removal"
    );
    Ok(())
}

fn parse(text: String) -> Option<Update> {
    let stored = Declarations::new(
        undeclared_prefixes(&text, PREFIXES_USED_MAX).iter().map(|name| (name.as_str(), ANY_IRI)),
    );
    stored.parse(text, |text| parse_update(text, Some(ANY_IRI))).ok()
}
