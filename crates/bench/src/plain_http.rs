//! Keeping a token from a port that was meant to be reached by `https://`. Every command goes by this.

use anyhow::{Context, Result, bail};
use hyper::StatusCode;

/// Fails unless the port serves plain HTTP. `probe` gets a path without a token.
///
/// A proxy with TLS often answers such a request, with an error or a redirect. So only a success counts, or a demand for
/// the token. A proxy may pass on only `sparql_path`, and other stores have no `/health`.
pub async fn check_plain_http<F: Future<Output = Result<StatusCode>>>(
    name: &str,
    sparql_path: &str,
    probe: impl Fn(String) -> F,
) -> Result<()> {
    let advice = "so the token was not sent. If it has certificates, write https://";
    let mut statuses = Vec::new();
    for path in ["/health".to_owned(), format!("{sparql_path}?query=ASK%7B%7D")] {
        let status = probe(path).await.with_context(|| format!("{name} does not answer, {advice}"))?;
        if status.is_success() || status == StatusCode::UNAUTHORIZED {
            return Ok(());
        }
        statuses.push(status);
    }
    bail!("{name} answers plain HTTP with {}, {advice}", statuses[0])
}
