//! Many endpoints end every answer at some number of solutions, and not all say so.
//!
//! A count of the pattern cannot show that alone, since the data may have changed or the pattern be random. So the
//! [`SERVICE`](super::service) is first asked for a longer answer that needs no data. Only if that ends at the same length
//! is the pattern counted, or if it fails where [a doubt must not pass](Doubt::Fails).

use futures::TryStreamExt;
use hexad_model::{Error, Result, TermParts};
use xxhash_rust::xxh3::xxh3_128;

use super::Site;

/// Look-ups and aggregates are spared the second request.
const CAP_MIN: usize = 2;

/// A `SELECT`, in the parts that a question about its answer needs.
pub(super) struct Request {
    pub prologue: String,
    pub projection: String,
    /// With its braces.
    pub group: String,
    /// A name that no variable of the `group` has.
    pub unused_name: String,
}

impl Request {
    pub fn text(&self) -> String {
        format!("{}SELECT {} {}", self.prologue, self.projection, self.group)
    }
}

/// What becomes of an answer whose endpoint fails the test for a cap, as it does once a quota is used up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    Passes,
    /// Unless the endpoint confirms the answer's length.
    Fails,
}

/// Fails if the `endpoint` has cut its answer to the `request`, which had `len` solutions.
pub(super) async fn require_whole(
    site: &dyn Site,
    endpoint: &str,
    request: &Request,
    len: usize,
    doubt: Doubt,
) -> Result<()> {
    let why = match is_cap(site, endpoint, len).await? {
        Some(true) => {
            format!("it cuts long answers at {len} solutions; narrow the pattern, or give it a LIMIT")
        }
        None if doubt == Doubt::Fails => format!(
            "it did not confirm that its answer of {len} solutions is whole, and this update deletes; try again later, \
             or insert the answer with an update of its own and check it"
        ),
        _ => return Ok(()),
    };
    if ends_at(site, endpoint, request, len).await? {
        return Ok(());
    }
    Err(Error::Capped(format!("SERVICE <{endpoint}> failed: {why}")))
}

/// `None` if the endpoint fails.
async fn is_cap(site: &dyn Site, endpoint: &str, len: usize) -> Result<Option<bool>> {
    let (longest, key) = (&site.share.longest_answers, xxh3_128(endpoint.as_bytes()));
    if len < CAP_MIN || longest.lock().get(&key).is_some_and(|&longest| longest > len) {
        return Ok(Some(false));
    }
    // A product keeps the request short. It has no `LIMIT`, which would lift a cap that is only a default.
    let side = (2..).find(|side: &usize| side.pow(3) > len).unwrap_or(len);
    let values = String::from_iter((0..side).map(|number| format!("{number} ")));
    let query = format!(
        "SELECT ?hexad_a {{ VALUES ?hexad_a {{ {values}}} VALUES ?hexad_b {{ {values}}} VALUES ?hexad_c {{ {values}}} }}"
    );
    let Some(given) = column(site, endpoint, query, "hexad_a").await? else { return Ok(None) };
    longest.lock().insert(key, given.bound.max(len));
    Ok(Some(given.bound == len))
}

/// Whether the `endpoint` confirms that the `request` has no more than `len` solutions.
async fn ends_at(site: &dyn Site, endpoint: &str, request: &Request, len: usize) -> Result<bool> {
    let Request { prologue, group, unused_name: name, .. } = request;
    let count = format!("{prologue}SELECT (COUNT(*) AS ?{name}) {group}");
    if let Some(Column { number: Some(count), .. }) = column(site, endpoint, count, name).await? {
        return Ok(count <= len);
    }
    let next = column(site, endpoint, format!("{} LIMIT 1 OFFSET {len}", request.text()), name).await?;
    Ok(next.is_some_and(|next| next.rows == 0))
}

/// What an answer has for one variable.
#[derive(Default)]
struct Column {
    rows: usize,
    bound: usize,
    /// The last value.
    number: Option<usize>,
}

/// `None` if the endpoint fails.
async fn column(site: &dyn Site, endpoint: &str, query: String, name: &str) -> Result<Option<Column>> {
    let (mut grant, mut column) = (site.grant(), Column::default());
    let reserve = &mut |bytes| grant.reserve_required(bytes, "the answer of a SERVICE");
    let mut pieces = site.federation()?.select(endpoint, query, vec![name.to_owned()], reserve);
    loop {
        let piece = match pieces.try_next().await {
            Ok(Some(piece)) => piece,
            Ok(None) => return Ok(Some(column)),
            Err(Error::Invalid(_) | Error::Capped(_)) => return Ok(None),
            Err(error) => return Err(error),
        };
        column.rows += piece.rows;
        for term in (0..piece.rows).flat_map(|row| piece.row(row)).flatten() {
            column.bound += 1;
            if let TermParts::Typed { value, .. } = term.parts() {
                column.number = value.parse().ok();
            }
        }
    }
}
