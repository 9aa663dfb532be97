//! From the claims of a JWT that has been checked to its subject's rights.
//!
//! A provider leaves a claim out for a user who lacks the attribute. So a missing claim grants nothing.

use std::time::{Duration, SystemTime};

use hexad_model::{Error, GraphRights, GraphRule, OidcProvider, Result, Role, Token};
use serde::Deserialize;
use serde_json::Value;

use super::invalid;
use crate::access::Subject;
use crate::{Problem, token_hash};

/// As [the specification](https://openid.net/specs/openid-connect-core-1_0.html#IDToken) has it.
const SUBJECT_BYTES_MAX: usize = 255;

pub fn subject(provider: &OidcProvider, claims: &Value) -> Result<Subject, Problem> {
    let is_name =
        |name: &&str| (1..=SUBJECT_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control);
    let subject = claims["sub"].as_str().filter(is_name).ok_or_else(|| invalid("its `sub` is no name"))?;
    // The library takes a list too.
    claims["iss"].as_str().ok_or_else(|| invalid("its `iss` must be one string"))?;
    let since_1970 = claims["exp"].as_f64().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let expires_at = since_1970.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(it));
    let expires_at = Some(expires_at.ok_or_else(|| invalid("its `exp` is no time"))?);
    let (role, graphs) = rights(provider, claims).map_err(|error| {
        Error::Forbidden(format!(
            "this JWT gives no rights, until its claims are changed at the provider: {error}"
        ))
    })?;
    // A subject is unique only within its issuer, whose URL has no line break.
    let sha256 = token_hash(&format!("{}\n{subject}", provider.issuer));
    Ok(Subject {
        name: format!("{}{subject}", OidcProvider::NAME_PREFIX).into(),
        token: Token { sha256, role, graphs, expires_at },
    })
}

fn rights(provider: &OidcProvider, claims: &Value) -> Result<(Role, GraphRights)> {
    let OidcProvider { role_claim, read_graphs_claim, write_graphs_claim, .. } = provider;
    // The claim may list roles of other applications too.
    let role = values(claims, role_claim)
        .iter()
        .filter(|it| it.is_string())
        .filter_map(|it| Role::deserialize(it).ok())
        .max();
    let role =
        role.ok_or_else(|| Error::Invalid(format!("`{role_claim}` must hold read, write or admin")))?;
    let rules = |name| -> Result<Vec<GraphRule>> {
        let no_text = || Error::Invalid(format!("`{name}` must be a string, or a list of strings"));
        values(claims, name).iter().map(|rule| rule.as_str().ok_or_else(no_text)?.parse()).collect()
    };
    let graphs = match (role, claim(claims, read_graphs_claim).or(claim(claims, write_graphs_claim))) {
        // Providers merge the claims of a user's groups. One that lists no graph, or all, limits nothing.
        (Role::Admin, _) => {
            let or_all = |name| match rules(name)? {
                rules if rules.is_empty() => ["*", "default"].into_iter().map(str::parse).collect(),
                rules => Ok::<_, Error>(rules),
            };
            GraphRights::limited(role, or_all(read_graphs_claim)?, or_all(write_graphs_claim)?)?
        }
        (_, None) => {
            return Err(Error::Invalid(format!(
                "`{read_graphs_claim}` or `{write_graphs_claim}` must list its graphs; all are [\"*\", \"default\"]"
            )));
        }
        (Role::Read, _) => GraphRights::limited(role, rules(read_graphs_claim)?, Vec::new())?,
        _ => GraphRights::limited(role, rules(read_graphs_claim)?, rules(write_graphs_claim)?)?,
    };
    Ok((role, graphs))
}

fn claim<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    if name.starts_with('/') { claims.pointer(name) } else { claims.get(name) }
}

/// Providers often send a list of one as its only value.
fn values<'a>(claims: &'a Value, name: &str) -> &'a [Value] {
    match claim(claims, name) {
        None | Some(Value::Null) => &[],
        Some(Value::Array(values)) => values,
        Some(value) => std::slice::from_ref(value),
    }
}
