//! Many endpoints end every answer at some number of solutions, and not all say so.
//!
//! A count of the pattern cannot show that alone, since the data may have changed or the pattern be random. So the
//! [`SERVICE`](super::service) is first asked for a longer answer that needs no data. Unless it gives one, the
//! answer counts only if the endpoint confirms its length.

use futures::TryStreamExt;
use hexad_model::{Error, Result, TermParts};
use xxhash_rust::xxh3::xxh3_128;

use super::Site;

/// A `SELECT`, in the parts that a question about its answer needs.
pub(super) struct Request {
    pub prologue: String,
    /// With its braces.
    pub group: String,
    /// A name that no variable of the `group` has.
    pub unused_name: String,
}

impl Request {
    pub fn text(&self) -> String {
        format!("{}SELECT * {}", self.prologue, self.group)
    }
}

/// Fails unless the `endpoint` shows that it has not cut its answer to the `request`, which had `len` solutions.
pub(super) async fn require_whole(
    site: &dyn Site,
    endpoint: &str,
    request: &Request,
    len: usize,
) -> Result<()> {
    if len == 0 {
        return Ok(());
    }
    let longest = try_longer_answer(site, endpoint, len).await?;
    if longest > len || is_look_up(len, longest) || ends_at(site, endpoint, request, len).await? {
        return Ok(());
    }
    let why = match longest == len {
        true => format!("it cuts long answers at {len} solutions; narrow the pattern, or give it a LIMIT"),
        false => format!(
            "it did not confirm that its answer of {len} solutions is whole, as happens once a quota is used up; try \
             again later"
        ),
    };
    Err(Error::Capped(format!("SERVICE <{endpoint}> failed: {why}")))
}

/// A look-up gives one solution far more often than a cap does. So that is in doubt only if the `longest` answer is cut too,
/// and not if the endpoint has refused to give one.
fn is_look_up(len: usize, longest: usize) -> bool {
    len == 1 && longest == 0
}

/// How many solutions the `endpoint` gives when it is asked for more than `len`. It is 0 if it fails.
async fn try_longer_answer(site: &dyn Site, endpoint: &str, len: usize) -> Result<usize> {
    let (longest, key) = (&site.share.longest_answers, xxh3_128(endpoint.as_bytes()));
    if let Some(&known) = longest.lock().get(&key).filter(|&&known| known > len || is_look_up(len, known)) {
        return Ok(known);
    }
    // A product keeps the request short. It has no `LIMIT`, which would lift a cap that is only a default.
    let side = (2..).find(|side: &usize| side.pow(3) > len).unwrap_or(len);
    let values = String::from_iter((0..side).map(|number| format!("{number} ")));
    let query = format!(
        "SELECT ?hexad_a {{ VALUES ?hexad_a {{ {values}}} VALUES ?hexad_b {{ {values}}} VALUES ?hexad_c {{ {values}}} }}"
    );
    let given = column(site, endpoint, query, "hexad_a").await?.map_or(0, |column| column.bound);
    longest.lock().entry(key).and_modify(|known| *known = given.max(*known)).or_insert(given);
    Ok(given)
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
pub(super) struct Column {
    pub rows: usize,
    bound: usize,
    /// The last value.
    number: Option<usize>,
}

/// `None` if the endpoint fails.
pub(super) async fn column(
    site: &dyn Site,
    endpoint: &str,
    query: String,
    name: &str,
) -> Result<Option<Column>> {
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
