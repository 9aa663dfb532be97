//! The tests that are HTTP exchanges: the protocol, the graph store protocol and the service description.

use anyhow::{Context, Result, bail, ensure};
use hexad_tests::answers::{Answer, Endpoint};
use hexad_tests::{Reply, Request};
use oxrdfio::{RdfFormat, RdfParser};
use sparesults::QueryResultsFormat;
use ureq::http::StatusCode;

use crate::evaluation::dataset;
use crate::manifest::{Node, Suite};

pub fn exchange(suite: &Suite, test: &Node, endpoint: &Endpoint) -> Result<()> {
    endpoint.replace_contents(&dataset(suite, test)?)?;
    // A placeholder in later requests, and the `Location` that it stands for.
    let mut location: Option<(String, String)> = None;
    for (index, request) in test.one("mf:action")?.list("ht:requests").iter().enumerate() {
        let fill =
            |text: &str| location.as_ref().map_or(text.to_owned(), |(name, value)| text.replace(name, value));
        let path = fill(request.one("ht:absolutePath")?.text());
        let path = path
            .strip_prefix("/gsp")
            .map_or(path.replacen("/sparql/", "/sparql", 1), |rest| format!("/store{rest}"));
        let mut sent = Request::new(request.one("ht:methodName")?.text(), [&endpoint.url, &*path].concat());
        for header in request.list("ht:headers") {
            sent = sent.header(header.one("ht:fieldName")?.text(), header.one("ht:fieldValue")?.text());
        }
        if let Some(body) = request.get("ht:body") {
            let text = fill(body.one("cnt:chars")?.text());
            sent = sent.bare_body(match body.get("cnt:characterEncoding") {
                Some(encoding) if encoding.text() == "UTF-16" => {
                    text.encode_utf16().flat_map(u16::to_be_bytes).collect()
                }
                _ => text.into_bytes(),
            });
        }
        let (reply, expected) = (sent.send(), request.one("ht:resp")?);
        if let Some(name) = expected.get("mf:expectedLocation") {
            location =
                Some((name.text().to_owned(), reply.header("Location").context("no Location")?.to_owned()));
        }
        check(&reply, &expected).with_context(|| format!("request {}", index + 1))?;
    }
    Ok(())
}

fn check(reply: &Reply, expected: &Node) -> Result<()> {
    let (status, body) = (StatusCode::from_u16(reply.status).with_context(|| reply.text())?, reply.text());
    let is_status = |allowed: &Node| match allowed.text().rsplit('#').next().unwrap_or_default() {
        name if name.starts_with("StatusCode") => name == format!("StatusCode{}xx", status.as_u16() / 100),
        name => status.canonical_reason().is_some_and(|reason| reason.replace(' ', "") == name),
    };
    ensure!(expected.all("mf:expectedStatus").iter().any(is_status), "{status}: {body}");
    for header in expected.list("ht:headers") {
        let (name, value) = (header.one("ht:fieldName")?, header.one("ht:fieldValue")?);
        ensure!(reply.header(name.text()) == Some(value.text()), "headers {:?}", reply.headers);
    }
    let media_type = reply.header("Content-Type").unwrap_or_default();
    if let Some(format) = expected.get("mf:expectedFormat") {
        let is_format = match format.text() {
            "RDF" => RdfFormat::from_media_type(media_type).is_some(),
            _ => QueryResultsFormat::from_media_type(media_type).is_some(),
        };
        ensure!(is_format, "{media_type} is not {}", format.text());
    }
    if let Some(boolean) = expected.get("mf:expectedBoolean") {
        Answer::parse(media_type, body.as_bytes())?
            .check_equals(&Answer::of_boolean(boolean.text() == "true"))?;
    }
    if let Some(content) = expected.get("ht:body") {
        let graph = Answer::parse(media_type, content.one("cnt:chars")?.text().as_bytes())?;
        Answer::parse(media_type, body.as_bytes())?.check_equals(&graph)?;
    }
    Ok(())
}

/// The manifest gives these three only a name.
pub fn service_description(test: &Node, endpoint: &Endpoint) -> Result<()> {
    let url = format!("{}/sparql", endpoint.url);
    let body = Request::new("GET", &url).header("Accept", "text/turtle").send().text();
    let quads = RdfParser::from_format(RdfFormat::Turtle).with_base_iri(&url)?.for_slice(&body);
    let services = Node::instances(quads.collect::<Result<_, _>>()?, "sd:Service");
    let service = services.first().context("no sd:Service")?;
    match test.text().rsplit('#').next().unwrap_or_default() {
        "returns-rdf" => {}
        "has-endpoint-triple" => ensure!(service.one("sd:endpoint")?.text() == url),
        "conforms-to-schema" => {
            let properties =
                ["sd:endpoint", "sd:supportedLanguage", "sd:resultFormat", "sd:inputFormat", "sd:feature"];
            ensure!(
                properties
                    .iter()
                    .flat_map(|property| service.all(property))
                    .all(|value| value.term.is_named_node())
            );
            for dataset in service.all("sd:defaultDataset") {
                dataset.one("sd:defaultGraph")?;
                dataset.all("sd:namedGraph").iter().try_for_each(|graph| graph.one("sd:name").map(drop))?;
            }
        }
        _ => bail!("the runner does not know this test"),
    }
    Ok(())
}
