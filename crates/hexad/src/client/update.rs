//! `hexad update`. Its exit status tells a script whether anything changed.

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use hexad_load::{OUTCOME_UNKNOWN, SIGNAL_SPREAD_TIME};
use hexad_model::{NEW_KEY_HEADER, RECOVERY_AGE_HEADER, REFUSED_HEADER};
use reqwest::{RequestBuilder, StatusCode};

use super::inference::Inference;
use super::text::{Origin, Text};
use super::{Endpoint, checked, cut_off};

#[derive(clap::Args)]
#[command(after_help = "Exit status 0: committed; 1: nothing changed; 3: the outcome is unknown, \
                        if only that of an earlier sending with the same key.")]
pub struct Args {
    #[command(flatten)]
    text: Text,
    // Off by default, since a pipe that is cut between two operations looks whole. Turn it on if the producer cannot fail
    // halfway. See journal/bugs/J13-cut-pipe-commits-its-drop.md.
    /// Send an update that can remove triples although it comes through a pipe, whose producer may have died halfway
    #[arg(long)]
    allow_removal: bool,
    // Off by default, since a mistyped source would then empty a graph. Turn it on for an update whose source is rightly
    // empty. See journal/missing-sources.md.
    /// Let the update remove triples although one of its sources is missing or empty
    #[arg(long)]
    allow_loss: bool,
    #[command(flatten)]
    inference: Inference,
    /// Sent again with the same key within ten minutes, the update is applied once [default: a random one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

#[derive(clap::Args)]
pub struct RevertArgs {
    /// As `hexad log` shows it
    commit: hexad_model::CommitNumber,
    /// Also take back these later commits, which changed no triple, as when a removal was sent twice
    #[arg(long, value_name = "COMMIT,...", value_delimiter = ',')]
    with: Vec<hexad_model::CommitNumber>,
    /// How long it may take [default: the node's setting, 60]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
    /// Sent again with the same key within ten minutes, it is applied once [default: a random one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

pub async fn revert(
    RevertArgs { commit, with, timeout, idempotency_key, endpoint }: RevertArgs,
) -> Result<ExitCode> {
    let request = endpoint.post(&format!("/log/{commit}/revert"), timeout)?;
    let with = Vec::from_iter(with.iter().map(ToString::to_string)).join(",");
    let request = request.query(&[("with", Some(with).filter(|list| !list.is_empty()))]);
    write(&endpoint, request, "", timeout, idempotency_key).await
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (text, origin) = args.text.read()?;
    // Ctrl-C may have ended the producer after `DROP GRAPH … ;`, and be about to end us.
    if origin == Origin::Stream {
        tokio::time::sleep(SIGNAL_SPREAD_TIME).await;
    }
    // The shell goes on after `"DROP GRAPH <g> ; $(cat missing.ru)"`, even with `set -e`.
    if origin != Origin::File {
        cut_off::check(&text)?;
    }
    if origin == Origin::Stream && !args.allow_removal {
        cut_off::refuse_removal(&text)?;
    }
    let request = args.endpoint.post_sparql("application/sparql-update", &text, args.text.timeout)?;
    let request = args.inference.add_to(request).query(&[("allow-loss", args.allow_loss.then_some(true))]);
    write(&args.endpoint, request, &text, args.text.timeout, args.idempotency_key).await
}

/// Sends a write under its `key`, and reports the outcome.
async fn write(
    endpoint: &Endpoint,
    request: RequestBuilder,
    text: &str,
    timeout: Option<f64>,
    key: Option<String>,
) -> Result<ExitCode> {
    let may_be_repeat = key.is_some();
    let has_no_time = timeout.is_some_and(|seconds| seconds <= 0.0 || seconds.is_nan());
    let key = key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let outcome = match endpoint.check_scheme().await {
        Ok(()) => endpoint.attend(send(request.header("Idempotency-Key", &key), text, !may_be_repeat)).await,
        Err(error) => Ok(Outcome::TurnedAway(error)),
    };
    let doubt = match outcome {
        Ok(Outcome::Committed(commit)) => {
            println!("Committed as {commit}.");
            return Ok(ExitCode::SUCCESS);
        }
        // A node refuses such a timeout before it looks the key up.
        Ok(Outcome::NothingChanged(error)) if may_be_repeat && has_no_time => {
            error.context("an earlier sending with this key may have committed")
        }
        Ok(Outcome::TurnedAway(error)) if may_be_repeat => {
            error.context("this sending changed nothing, but an earlier one with its key may have committed")
        }
        Ok(Outcome::NothingChanged(error) | Outcome::TurnedAway(error)) => return Err(error),
        Err(doubt) => doubt,
    };
    eprintln!(
        "error: {doubt:#}\nThe outcome is unknown. A repeat after ten minutes could apply it twice. \
         To settle it before then, send it again with --idempotency-key {key}"
    );
    Ok(ExitCode::from(OUTCOME_UNKNOWN))
}

enum Outcome {
    Committed(String),
    /// The update itself is at fault, and no sending of it has committed.
    NothingChanged(anyhow::Error),
    /// This sending changed nothing. That says nothing of an earlier one with the same key.
    TurnedAway(anyhow::Error),
}

/// A node gives these only if the log says that the key has not committed this update, or if no sending could have.
const JUDGEMENTS: [StatusCode; 5] = [
    StatusCode::GONE,
    StatusCode::BAD_REQUEST,
    StatusCode::CONFLICT,
    StatusCode::PAYLOAD_TOO_LARGE,
    StatusCode::UNPROCESSABLE_ENTITY,
];

/// After an error the outcome is unknown.
async fn send(request: RequestBuilder, text: &str, is_key_new: bool) -> Result<Outcome> {
    let again = request.try_clone().filter(|_| is_key_new);
    let began = (Instant::now(), SystemTime::now());
    let response = match request.send().await {
        Err(error) if error.is_builder() => return Ok(Outcome::NothingChanged(error.into())),
        Err(error) if error.is_connect() => return Ok(Outcome::TurnedAway(error.into())),
        sent => sent?,
    };
    // A proxy may answer with any status after it has passed the update on, so only a node's own word counts.
    let is_refusal = response.headers().contains_key(REFUSED_HEADER);
    let is_judgement = JUDGEMENTS.contains(&response.status());
    let again = again.zip(response.headers().get(NEW_KEY_HEADER).cloned());
    // The first clock stands still while the machine sleeps, and the second can be set back.
    let waited = began.0.elapsed().max(began.1.elapsed().unwrap_or_default());
    let age = response.headers().get(RECOVERY_AGE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let follows_recovery = age.is_some_and(|age| waited < Duration::from_millis(age));
    let response = match checked(response, text).await {
        Err(error) if is_refusal && is_judgement => return Ok(Outcome::NothingChanged(error)),
        Err(error) if is_refusal => {
            let is_asked_for = format!("{error:#}").to_lowercase().contains(NEW_KEY_HEADER);
            return match again.filter(|_| is_asked_for) {
                // A proxy may have passed it on before the recovery too.
                Some(_) if !follows_recovery => Err(error),
                Some((request, recovery)) => {
                    Box::pin(send(request.header(NEW_KEY_HEADER, recovery), text, false)).await
                }
                None => Ok(Outcome::TurnedAway(error)),
            };
        }
        other => other?,
    };
    if let Some(keys) = response.headers().get(hexad_server::UNMAPPED_KEYS_HEADER) {
        eprintln!("warning: no @context maps the keys {keys:?}, so their values are not loaded.");
    }
    if let Some(warning) = response.headers().get("hexad-warning").and_then(|value| value.to_str().ok()) {
        eprintln!("warning: {warning}.");
    }
    let commit = response.headers().get("hexad-commit").and_then(|value| value.to_str().ok());
    let commit = commit.context("the endpoint accepted the update but named no commit; is it hexad?")?;
    Ok(Outcome::Committed(commit.into()))
}
