//! Choosing an answer's format: by the `format` parameter, which a link or `pandas.read_csv` can send, or else by `Accept`.

use axum::http::StatusCode;

use crate::Problem;
use crate::results::{Format, Shape};

/// What `format` takes besides media types. `json` and `xml` each cover a format for rows and one for triples.
const SHORT_NAMES: [(&[&str], &str); 12] = [
    (&["csv"], "text/csv"),
    (&["tsv"], "text/tab-separated-values"),
    (&["json", "srj"], "application/json"),
    (&["xml", "srx", "sparql"], "application/xml"),
    (&["turtle", "ttl", "n3"], "text/turtle"),
    (&["n-triples", "ntriples", "nt"], "application/n-triples"),
    (&["n-quads", "nquads", "nq"], "application/n-quads"),
    (&["trig"], "application/trig"),
    (&["json-ld", "jsonld"], "application/ld+json"),
    (&["rdf+xml", "rdfxml", "rdf"], "application/rdf+xml"),
    (&["arrow"], "application/vnd.apache.arrow.stream"),
    (&["parquet"], "application/vnd.apache.parquet"),
];

/// The format that all of `values`, which come from the parameters, ask for. `None` if there are none.
pub fn by_parameter(shape: &Shape, values: &[String]) -> Result<Option<Format>, Problem> {
    let mut chosen = None;
    for value in values {
        let format = Format::negotiate(shape, &media_ranges(value)?)
            .ok_or_else(|| not_acceptable(shape, &format!("`format` asks for {value:?}, but ")))?;
        if *chosen.get_or_insert(format) != format {
            return Err(Problem::bad_request(format!(
                "`format`, `output` and `results` ask for both {:?} and {value:?}; keep one",
                values[0]
            )));
        }
    }
    Ok(chosen)
}

pub fn by_header(shape: &Shape, accept: &str) -> Result<Format, Problem> {
    Format::negotiate(shape, accept).ok_or_else(|| not_acceptable(shape, ""))
}

/// Fails unless the `values` of `format` allow the JSON that an explanation comes in.
pub fn require_json(values: &[String]) -> Result<(), Problem> {
    match by_parameter(&Shape::Boolean, values) {
        Ok(None | Some(Format::Json)) => Ok(()),
        _ => Err(Problem::new(
            StatusCode::NOT_ACCEPTABLE,
            "`explain` answers in JSON; send format=json, or no format",
        )),
    }
}

/// A value of `format`, as an `Accept` header would say it.
fn media_ranges(value: &str) -> Result<String, Problem> {
    // A `+` that was typed into a URL arrives as a space.
    let name = value.trim().to_ascii_lowercase().replace(" xml", "+xml").replace(" json", "+json");
    match SHORT_NAMES.iter().find(|(names, _)| names.contains(&name.as_str())) {
        Some(&(_, media_type)) => Ok(media_type.into()),
        None if name.contains('/') => Ok(name),
        None => {
            let names = SHORT_NAMES.map(|(names, _)| names[0]).join(", ");
            Err(Problem::bad_request(format!("`format` is {names} or a media type, not {value:?}")))
        }
    }
}

fn not_acceptable(shape: &Shape, preface: &str) -> Problem {
    let offers: Vec<&str> = Format::offers(shape).iter().map(|format| format.media_types()[0]).collect();
    Problem::new(
        StatusCode::NOT_ACCEPTABLE,
        format!("{preface}this answer can be had as {}", offers.join(", ")),
    )
}
