//! From a query's text to what the node runs, with a cache of the plans of short queries.
//!
//! Applications send one text again and again, with other subjects and objects. The key is all of the text
//! [without those](hexad_sparql::parameterise), with the base IRI, the protocol's dataset and its `order`. A plan depends on
//! nothing else: it has no ids, no order of joins and no rights. So nothing is ever invalidated.
//!
//! Whatever goes wrong here, the query is parsed as it was sent, and that gives the error.

use std::sync::Arc;

use hexad_model::{Error, Result};
use hexad_node::Statement;
use hexad_plan::{Prepared, RowOrder};
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use hexad_sparql::{Parameterised, Reserve, parameterise, parse_parameterised, parse_query_within};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use spargebra::Query;
use spargebra::algebra::QueryDataset;

use crate::results::Shape;

/// Room for about two thousand plans.
const CACHE_BYTES_MAX: usize = 32 << 20;
/// Longer queries mostly hold lists of values, which are rarely sent twice.
const TEXT_BYTES_MAX: usize = 4 << 10;
/// Every short query is granted this much without waiting.
const PLAN_BYTES_MAX: usize = 64 << 10;
/// What the cache and the allocator spend on an entry, beside its key and its plan.
const ENTRY_BYTES: usize = 1 << 10;
/// A `DESCRIBE` is lowered to patterns that its parser has not seen.
const DESCRIBE_BYTES: usize = 6 << 10;

/// A query, and the shape of its answer.
pub struct Parsed {
    pub statement: Statement,
    pub shape: Arc<Shape>,
}

impl From<Query> for Parsed {
    fn from(query: Query) -> Self {
        Self { shape: shape_of(&query), statement: query.into() }
    }
}

pub fn shape_of(query: &Query) -> Arc<Shape> {
    Arc::new(match query {
        Query::Select { .. } => {
            Shape::Solutions(hexad_sparql::variables(query).iter().map(|name| name.as_str().into()).collect())
        }
        Query::Ask { .. } => Shape::Boolean,
        Query::Construct { .. } | Query::Describe { .. } => Shape::Triples,
    })
}

#[derive(PartialEq, Eq, Hash)]
struct Key {
    text: String,
    base: String,
    dataset: Option<QueryDataset>,
    order: RowOrder,
}

struct Entry {
    /// `None` for a text that cannot be prepared, so that this is not tried again.
    plan: Option<(Prepared, Arc<Shape>)>,
    /// What the parser reserved, which any query's plan has to fit in.
    bytes: usize,
}

#[derive(Clone)]
struct Bytes;

impl Weighter<Key, Arc<Entry>> for Bytes {
    fn weight(&self, key: &Key, entry: &Arc<Entry>) -> u64 {
        (key.text.capacity()
            + key.base.len()
            + dataset_bytes(key.dataset.as_ref())
            + entry.bytes
            + ENTRY_BYTES) as u64
    }
}

/// Each name is held once by the key, and twice by the plan.
fn dataset_bytes(dataset: Option<&QueryDataset>) -> usize {
    let graphs = dataset.into_iter().flat_map(|it| it.default.iter().chain(it.named.iter().flatten()));
    graphs.map(|graph| 3 * (graph.as_str().len() + 2 * size_of::<String>())).sum()
}

pub struct Plans {
    entries: Cache<Key, Arc<Entry>, Bytes>,
    _memory: Reservation,
}

impl Plans {
    pub fn new(memory: &Memory) -> Self {
        let bytes = CacheShare::Plans.bytes_max(memory).min(CACHE_BYTES_MAX);
        let mut reservation = memory.empty(Pool::Cache);
        reservation.force_grow(bytes);
        // A hit takes only a shared lock, and each shard would have to be large enough for the largest plan.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / (PLAN_BYTES_MAX / 4))
            .build()
            .expect("both capacities are set");
        let entries =
            Cache::with_options(options, Bytes, DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self { entries, _memory: reservation }
    }

    /// As [`parse_query_within`]. The protocol's `dataset` [replaces](https://www.w3.org/TR/sparql11-protocol/#dataset)
    /// the query's.
    pub fn parse(
        &self,
        text: &str,
        base: &str,
        dataset: Option<QueryDataset>,
        order: RowOrder,
        reserve: Reserve<'_>,
    ) -> Result<Parsed> {
        match self.look_up(text, base, dataset.as_ref(), order) {
            Some((parsed, bytes)) => reserve(bytes).map(|()| parsed),
            None => parse_afresh(text, base, dataset, order, reserve),
        }
    }

    /// Also gives the memory that the result takes, since it may outlive its entry.
    fn look_up(
        &self,
        text: &str,
        base: &str,
        dataset: Option<&QueryDataset>,
        order: RowOrder,
    ) -> Option<(Parsed, usize)> {
        if text.len() + dataset_bytes(dataset) > TEXT_BYTES_MAX {
            return None;
        }
        let (Parameterised { text, arguments }, argument_bytes) =
            if_small(|reserve| parameterise(text, Some(base), reserve))?;
        let key = Key { text, base: base.to_owned(), dataset: dataset.cloned(), order };
        let entry = self.entries.get(&key).unwrap_or_else(|| {
            let entry = Arc::new(prepare(&key, arguments.len()).unwrap_or(Entry { plan: None, bytes: 0 }));
            self.entries.insert(key, entry.clone());
            entry
        });
        let (prepared, shape) = entry.plan.as_ref()?;
        let statement = Statement::Lowered(Arc::new(prepared.bind(arguments)?));
        Some((Parsed { statement, shape: shape.clone() }, entry.bytes + argument_bytes))
    }
}

/// As [`Plans::parse`], for a query that cannot use the plans of others.
pub fn parse_afresh(
    text: &str,
    base: &str,
    dataset: Option<QueryDataset>,
    order: RowOrder,
    reserve: Reserve<'_>,
) -> Result<Parsed> {
    let query = Arc::new(with_dataset(parse_query_within(text, Some(base), reserve)?, dataset));
    let statement = if order == RowOrder::Any { Statement::Unordered } else { Statement::Parsed };
    Ok(Parsed { shape: shape_of(&query), statement: statement(query) })
}

fn prepare(key: &Key, parameter_count: usize) -> Option<Entry> {
    let (query, bytes) = if_small(|reserve| parse_parameterised(&key.text, Some(&key.base), reserve))?;
    let added_bytes = if matches!(query, Query::Describe { .. }) { DESCRIBE_BYTES } else { 0 };
    let bytes = Some(bytes + added_bytes).filter(|&bytes| bytes <= PLAN_BYTES_MAX)?;
    let query = with_dataset(query, key.dataset.clone());
    Some(Entry { plan: Some((Prepared::new(&query, parameter_count, key.order)?, shape_of(&query))), bytes })
}

/// Runs a parser within [`PLAN_BYTES_MAX`], and says how much it has reserved.
fn if_small<T>(parse: impl FnOnce(Reserve<'_>) -> Option<T>) -> Option<(T, usize)> {
    let mut reserved_bytes = 0;
    let parsed = parse(&mut |bytes| {
        reserved_bytes = bytes;
        if bytes > PLAN_BYTES_MAX {
            Err(Error::OverBudget("the plan is too large to keep".into()))
        } else {
            Ok(())
        }
    })?;
    Some((parsed, reserved_bytes))
}

pub fn with_dataset(mut query: Query, given: Option<QueryDataset>) -> Query {
    let (Query::Select { dataset, .. }
    | Query::Ask { dataset, .. }
    | Query::Construct { dataset, .. }
    | Query::Describe { dataset, .. }) = &mut query;
    *dataset = given.or(dataset.take());
    query
}

#[cfg(test)]
mod tests;
