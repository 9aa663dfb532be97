//! [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/): a join with another endpoint's solutions.
//!
//! If the pattern [takes values](Remote::takes_values), [the rows' values go along](super::service_values), a few hundred to a
//! request, so that the endpoint sends only solutions that may join. The shards that hold the rows make the requests.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use hexad_model::{AnswerRows, Error, Id, Result, TermParts};
use hexad_plan::Remote;
use hexad_sparql::RemoteBlanks;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::row_caps::{Request, require_whole};
use super::service_values::{Narrowing, RequestTerms, TagCase, Values};
use super::{Rows, Site, matching_by_value, once, paced, read};
use crate::budget::SERVICE_REQUESTS_MAX;
use crate::physical::Call;
use crate::rows::{Batch, Buffer};

const REQUEST_ROWS_MAX: usize = 256;
/// The values, the query, and the query as it is sent.
const REQUEST_COPIES: usize = 3;
/// What a row takes in its line, and in [`Partners`].
const ROW_BYTES: usize = 160;
const ROW_NUMBER: &str = "hexad_row_number";

/// A column that no solution has. It is asked for by an update, which may store the terms of the answer. Unlike a field of
/// the call, it needs no new format: a node of an earlier one takes it for a variable.
pub const FOR_UPDATE: &str = "for an update";

/// The way to other SPARQL endpoints.
pub trait Federation: Send + Sync + 'static {
    /// Runs a `SELECT`, and gives the named `columns` of its answer a piece at a time, with fresh blank nodes. The
    /// pieces count only if the stream ends without an error. `reserve` is told the memory that it needs, whenever that
    /// changes. A failure that `SILENT` may hide is [`Error::Invalid`], and one at the endpoint's limits is [`Error::Capped`].
    fn select<'a>(
        &'a self,
        endpoint: &'a str,
        query: String,
        columns: Vec<String>,
        reserve: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
    ) -> BoxStream<'a, Result<AnswerRows>>;

    /// `None` unless an operator has declared it.
    fn tag_case(&self, _endpoint: &str) -> Option<TagCase> {
        None
    }
}

pub(super) fn call<'a>(site: &'a dyn Site, call: &'a Call, mut input: Rows<'a>) -> Rows<'a> {
    if call.is_single_request {
        input = in_one_batch(site, input);
    }
    let joined: Rows<'a> = Box::pin(try_stream! {
        while let Some(batch) = input.try_next().await? {
            require_endpoints(call, &batch)?;
            let rows_max = if call.is_single_request { batch.len } else { REQUEST_ROWS_MAX };
            for rows in batch.chunks(rows_max) {
                let mut start = 0;
                while start < rows.len {
                    let terms = RequestTerms::fetch(site, call, &rows, start).await?;
                    let mut groups = BTreeMap::<_, Vec<u32>>::new();
                    for row in start..terms.end {
                        groups.entry(rows.column(call.endpoint)[row]).or_default().push(row as u32);
                    }
                    start = terms.end;
                    let mut requests = Vec::new();
                    for numbers in groups.into_values() {
                        requests.extend(requests_to_one_endpoint(site, call, &rows, &terms, numbers));
                    }
                    for sent in &requests {
                        let joined = match request_in_turn(site, sent).await {
                            Err(Error::Invalid(why)) if call.remote.is_silent => {
                                fail_if_caused_by_values(site, sent, &why).await?;
                                let unjoined = rows.take(&sent.numbers);
                                let endpoints = unjoined.column(call.endpoint).to_vec();
                                paced(site, once(site, unjoined.bind([(call.failed_endpoint, endpoints)])))
                            }
                            joined => paced(site, read(site, Arc::new(joined?))),
                        };
                        for await piece in joined {
                            yield piece?;
                        }
                    }
                }
            }
        }
    });
    Box::pin(joined.map_err(|error| match error {
        Error::Capped(why) => Error::Invalid(why),
        error => error,
    }))
}

/// Fails if a row has no endpoint. `SILENT` forgives only an endpoint's failure: if it forgave this too, a variable that
/// does not reach its `SERVICE` would skip the call and leave a plausible but wrong answer.
fn require_endpoints(call: &Call, rows: &Batch) -> Result<()> {
    if rows.column(call.endpoint).contains(&Id::UNBOUND) {
        return Err(Error::Invalid(format!(
            "a row reached SERVICE {0} with {0} unbound. Bind it in every row; values from outside a MINUS, or a \
             subquery with LIMIT or OFFSET, are not seen inside",
            call.endpoint_text
        )));
    }
    Ok(())
}

/// The rows that a request is made for.
struct Sent<'a> {
    /// `None` if the variable after `SERVICE` is bound to no IRI.
    endpoint: Option<&'a str>,
    remote: &'a Remote,
    rows: &'a Batch,
    values: Values<'a>,
    numbers: Vec<u32>,
}

fn requests_to_one_endpoint<'a>(
    site: &dyn Site,
    call: &'a Call,
    rows: &'a Batch,
    terms: &'a RequestTerms,
    numbers: Vec<u32>,
) -> Vec<Sent<'a>> {
    let endpoint = match terms.get(call.endpoint, numbers[0] as usize).map(|term| term.parts()) {
        Some(TermParts::Iri(endpoint)) => Some(endpoint),
        _ => None,
    };
    let tag_case = endpoint.and_then(|endpoint| site.federation().ok()?.tag_case(endpoint));
    let (remote, values) = (&call.remote, Values::new(&call.remote, rows, terms, tag_case));
    if call.is_single_request {
        return vec![Sent {
            endpoint,
            remote,
            rows,
            values: values.in_single_request(numbers.len()),
            numbers,
        }];
    }
    let mut shapes = BTreeMap::<_, Vec<u32>>::new();
    for row in numbers {
        shapes.entry(values.shape(row)).or_default().push(row);
    }
    let parts = shapes.values().flat_map(|numbers| values.requests(numbers));
    parts
        .map(|part| Sent { endpoint, remote, rows, values: values.clone(), numbers: part.to_vec() })
        .collect()
}

/// All the rows as one batch.
fn in_one_batch<'a>(site: &'a dyn Site, mut input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut all, mut grant) = (Batch::default(), site.grant());
        while let Some(batch) = input.try_next().await? {
            // A vector may be half empty.
            grant.reserve_required(2 * (all.size_bytes() + batch.size_bytes()), "a request to a SERVICE")?;
            all.append(batch);
        }
        if !all.is_empty() {
            yield all;
        }
    })
}

/// After a request has failed for the reason `why`. If the endpoint answers the pattern without our values, the failure
/// may be our doing, and `SILENT` must not hide it. Endpoints have no one status for too many values, or an odd one.
async fn fail_if_caused_by_values(site: &dyn Site, sent: &Sent<'_>, why: &str) -> Result<()> {
    let Some(endpoint) = sent.endpoint.filter(|_| sent.values.has_keys()) else { return Ok(()) };
    let _permit = site.share.service_requests.acquire().await;
    let row_number = row_number_name(&sent.remote.pattern);
    // An endpoint may refuse the keyword `VALUES`, or a pattern that nothing narrows, so both are tried.
    for (narrowing, limit) in
        [(sent.values.narrowing(&[], &row_number), ""), (Narrowing::default(), " LIMIT 1")]
    {
        let mut grant = site.grant();
        let reserve = &mut |bytes| grant.reserve_required(bytes, "the answer of a SERVICE");
        let (query, names) = query(site, sent.remote, &narrowing, &row_number);
        let answer = site.federation()?.select(endpoint, query.text() + limit, names, reserve);
        match answer.try_for_each(|_| std::future::ready(Ok(()))).await {
            Ok(()) => {
                return Err(Error::Invalid(format!(
                    "{why}. It was sent the values of {} rows at once, and answers without them",
                    sent.numbers.len()
                )));
            }
            Err(Error::Invalid(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The request, and the variables of its answer.
fn query(
    site: &dyn Site,
    remote: &Remote,
    narrowing: &Narrowing,
    row_number: &str,
) -> (Request, Vec<String>) {
    let base = site.scope().expressions.base_iri.as_ref().map(|base| format!("BASE <{base}>\n"));
    let query = Request {
        prologue: base.unwrap_or_default(),
        group: format!("{{ {}{{ {} }} {}}}", narrowing.values, remote.pattern, narrowing.filters),
        unused_name: format!("{row_number}s"),
    };
    let columns = remote.columns.iter().map(|column| column.name.clone());
    (query, columns.chain([row_number.to_owned()]).collect())
}

/// Makes a [`request`] when few others of the attempt are under way on this node, so that hundreds of tasks do not
/// hold an answer each. If even those few do not fit together, it is made again with no other beside it.
async fn request_in_turn(site: &dyn Site, sent: &Sent<'_>) -> Result<Buffer> {
    let with_permits = async |permits| {
        let _permits = site.share.service_requests.acquire_many(permits).await;
        request(site, sent).await
    };
    match with_permits(1).await {
        Err(Error::OverBudget(_) | Error::Overloaded(_) | Error::Crowded(_)) => {
            with_permits(SERVICE_REQUESTS_MAX).await
        }
        outcome => outcome,
    }
}

/// Joins the rows with their endpoint's solutions. The result can spill.
async fn request(site: &dyn Site, sent: &Sent<'_>) -> Result<Buffer> {
    let endpoint = sent.endpoint.ok_or_else(|| {
        Error::Invalid("the variable after SERVICE is bound to something other than an IRI".into())
    })?;
    let mut has_answered = false;
    if matching_by_value::known(site, endpoint) != Some(true) {
        match join_answer(site, endpoint, sent, &sent.values).await? {
            (_, Some(test))
                if matching_by_value::known(site, endpoint) != Some(false)
                    && matching_by_value::test(site, endpoint, &test).await? =>
            {
                has_answered = true
            }
            (found, _) => return Ok(found),
        }
    }
    match join_answer(site, endpoint, sent, &sent.values.with_strings_as_text()).await {
        // It has solutions to give, so `SILENT` must not go on without them.
        Err(Error::Invalid(why)) if has_answered => Err(Error::Capped(why)),
        outcome => Ok(outcome?.0),
    }
}

/// Sends the rows as these `values`. If a string has found a solution, it also gives the request that shows whether
/// that was [by value](matching_by_value).
async fn join_answer(
    site: &dyn Site,
    endpoint: &str,
    sent: &Sent<'_>,
    values: &Values<'_>,
) -> Result<(Buffer, Option<Request>)> {
    let Sent { remote, rows, ref numbers, .. } = *sent;
    // A term is fetched once, but written out for each row that has it.
    let (mut grant, row_number) = (site.grant(), row_number_name(&remote.pattern));
    let bytes = REQUEST_COPIES * values.text_bytes(numbers) + ROW_BYTES * numbers.len();
    grant.reserve_required(bytes, "a request to a SERVICE")?;
    let narrowing = values.narrowing(numbers, &row_number);
    let (request, names) = query(site, remote, &narrowing, &row_number);
    let (mut are_lines_tried, mut equal_in_value) = (vec![false; narrowing.lines.len()], None);
    let (partners, mut found, width) =
        (Partners::new(sent, &narrowing.lines), site.buffer(), remote.columns.len());
    let mut answer_grant = site.grant();
    let reserve = &mut |bytes| answer_grant.reserve_required(bytes, "the answer of a SERVICE");
    let mut pieces = site.federation()?.select(endpoint, request.text(), names, reserve);

    let (mut piece_grant, batch_rows, mut solutions) = (site.grant(), site.batch_rows(0), 0);
    let blanks = RemoteBlanks::new(endpoint, &remote.pattern);
    while let Some(answer) = pieces.try_next().await? {
        solutions += answer.rows;
        piece_grant.reserve_required(
            3 * answer.terms.size_bytes() + 32 * answer.cells.len(),
            "the answer of a SERVICE",
        )?;
        // Only the terms of the query's own variables get ids, since those are kept until it ends.
        let cells = Vec::from_iter((0..answer.rows).flat_map(|solution| answer.row(solution).take(width)));
        let relabelled = Vec::from_iter(cells.iter().flatten().map(|&term| blanks.relabel(term)));
        let terms = cells.iter().flatten().zip(&relabelled);
        let terms = Vec::from_iter(terms.map(|(&term, new)| new.as_ref().map_or(term, |new| new.as_ref())));
        let mut ids = site.ids_of(&terms).await?.into_iter();
        let ids = Vec::from_iter(
            cells.iter().map(|cell| cell.and_then(|_| ids.next()).map_or(Id::UNBOUND, |it| it.0)),
        );
        let id = |solution: usize, position: usize| ids[solution * width + position];
        // A solution may join every row, so the pairs are made a batch at a time.
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        for solution in 0..answer.rows {
            require_certain(endpoint, remote, &ids[solution * width..][..width])?;
            let line = if narrowing.values.is_empty() { Some(0) } else { line_of(&answer, solution) };
            let line = line.filter(|&line| line < narrowing.lines.len());
            let line = line.ok_or_else(|| {
                Error::Invalid(format!("{endpoint} did not keep to the VALUES it was sent"))
            })?;
            if equal_in_value.is_none() && !std::mem::replace(&mut are_lines_tried[line], true) {
                equal_in_value = values.equal_in_value(&narrowing, line);
            }
            ours.extend_from_slice(partners.of(line, &ids[solution * width..][..width]));
            theirs.resize(ours.len(), solution);
            if ours.len() >= batch_rows || solution + 1 == answer.rows {
                let columns = remote.columns.iter().enumerate().map(|(position, column)| {
                    (column.var, theirs.iter().map(|&solution| id(solution, position)).collect())
                });
                found.push(rows.take(&ours).bind(columns))?;
                site.pace(ours.len()).await?;
                ours.clear();
                theirs.clear();
            }
        }
    }
    site.count_spill(&found);
    drop(pieces);
    drop((answer_grant, piece_grant));
    require_whole(site, endpoint, &request, solutions).await?;
    let test = |values| Request { group: format!("{{ {values}{{ {} }} }}", remote.pattern), ..request };
    Ok((found, equal_in_value.map(test)))
}

/// Fails if the `solution` lacks a variable that its pattern must bind. `SILENT` does not hide that.
fn require_certain(endpoint: &str, remote: &Remote, solution: &[Id]) -> Result<()> {
    match remote.columns.iter().zip(solution).find(|&(column, &id)| column.is_certain && id == Id::UNBOUND) {
        Some((column, _)) => Err(Error::Capped(format!(
            "SERVICE <{endpoint}> failed: it gave a solution without ?{}, which the pattern always binds",
            column.name
        ))),
        None => Ok(()),
    }
}

/// Finds the rows that a solution may join, so that it is not compared with every row of its line.
struct Partners<'a> {
    lines: &'a [Vec<u32>],
    /// The positions of the columns that every row binds.
    shared: Vec<usize>,
    /// By the line, and a hash of the ids in those columns.
    rows: FxHashMap<(usize, u64), Vec<u32>>,
}

impl<'a> Partners<'a> {
    fn new(sent: &Sent<'_>, lines: &'a [Vec<u32>]) -> Self {
        let is_bound = |ids: &&[Id]| sent.numbers.iter().all(|&row| ids[row as usize] != Id::UNBOUND);
        let columns = sent.remote.columns.iter().enumerate();
        let (shared, columns): (_, Vec<_>) = columns
            .filter_map(|(position, column)| Some((position, sent.rows.get(column.var).filter(is_bound)?)))
            .unzip();
        let mut rows = FxHashMap::<_, Vec<u32>>::default();
        for (line, numbers) in lines.iter().enumerate() {
            for &row in numbers {
                let ids = Vec::from_iter(columns.iter().map(|ids| ids[row as usize]));
                rows.entry((line, FxBuildHasher.hash_one(ids))).or_default().push(row);
            }
        }
        Self { lines, shared, rows }
    }

    fn of(&self, line: usize, solution: &[Id]) -> &[u32] {
        let ids = Vec::from_iter(self.shared.iter().map(|&position| solution[position]));
        if ids.contains(&Id::UNBOUND) {
            return &self.lines[line];
        }
        self.rows.get(&(line, FxBuildHasher.hash_one(ids))).map_or(&[], Vec::as_slice)
    }
}

/// A variable that `pattern` does not have: it ends in more underscores than any that is spelled like it there.
fn row_number_name(pattern: &str) -> String {
    let underscores = |rest: &str| rest.bytes().take_while(|&byte| byte == b'_').count();
    let count = pattern.split(ROW_NUMBER).skip(1).map(|rest| underscores(rest) + 1).max().unwrap_or(0);
    ROW_NUMBER.to_owned() + &"_".repeat(count)
}

/// The position of the line of `VALUES` that a solution is for.
fn line_of(answer: &AnswerRows, solution: usize) -> Option<usize> {
    let TermParts::Typed { value, .. } = answer.row(solution).last()??.parts() else { return None };
    let number: isize = value.parse().ok()?;
    usize::try_from(if number < 0 { -1 - number } else { number }).ok()
}
