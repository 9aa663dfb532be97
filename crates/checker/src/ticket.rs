//! Read-modify-write updates that all contend, and that write down their own serial order.
//!
//! A draw reads how many draws there have been, gives its ticket the next number, and adds one to one of
//! several counters. Half of the draws read by summing the counters, of which they write only one: that is
//! write skew. The rest count the tickets, none of which they write: that is a phantom. If draws are
//! serializable and each is applied once, the tickets are numbered 1, 2, 3 … in the order of their commits.

use crate::lane::NAMESPACE;

const COUNTERS: u64 = 5;

pub const SUM_OF_COUNTERS: &str = "{ SELECT (SUM(?v) AS ?number) { GRAPH :draws { ?counter :value ?v } } }";
pub const COUNT_OF_TICKETS: &str = "{ SELECT (COUNT(*) AS ?number) { GRAPH :draws { ?ticket :drew ?n } } }";

pub fn draw(ticket: u64) -> String {
    let counter = format!(":counter-{}", ticket % COUNTERS);
    let so_far = if ticket.is_multiple_of(2) { SUM_OF_COUNTERS } else { COUNT_OF_TICKETS };
    format!(
        "PREFIX : <{NAMESPACE}>
         DELETE {{ GRAPH :draws {{ {counter} :value ?old }} }}
         INSERT {{ GRAPH :draws {{ {counter} :value ?new . :ticket-{ticket} :drew ?next }} }}
         WHERE {{ {so_far} OPTIONAL {{ GRAPH :draws {{ {counter} :value ?old }} }}
                  BIND(?number + 1 AS ?next) BIND(COALESCE(?old, 0) + 1 AS ?new) }}"
    )
}
