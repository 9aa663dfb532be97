//! The [`Idempotency-Key`](https://datatracker.ietf.org/doc/draft-ietf-httpapi-idempotency-key-header/) header.
//!
//! A key belongs to the token that sent it. Clients without a token share their keys, since nothing tells them
//! apart on every node. With each key the log remembers a fingerprint of the request, and refuses the key for
//! any other. The fingerprint covers all that decides what a request does, and nothing about how it travels:
//! not the node, the timeout, or whether it was compressed or came in a form.
//!
//! The log is asked for a key as soon as its request arrives, so that a repeat gets the first answer whatever has changed
//! since, and however long its body takes to come.
//!
//! A sending that was held up on its way is byte for byte a new try. So a refusal is final only if the log keeps it, and
//! every later sending of that request gets it again. The key stays free for other requests.
//! A sending that is under way may commit beside a kept refusal, so that is told only once all of those are withdrawn.

use std::pin::pin;
use std::sync::{Arc, OnceLock};

use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use futures::TryFutureExt;
use futures::future::maybe_done;
use hexad_log::{IdempotencyKey, KeyHold, KeyState, Warrant};
use hexad_model::{Commit, CommitNumber, Error, GraphRights, NEW_KEY_HEADER, Role};
use hexad_node::{ChangeCounts, PendingKey};
use hexad_runtime::Task;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use crate::access::Client;
use crate::arrival::SentAfter;
use crate::spool::Contents;
use crate::{Problem, Server, token_hash};

const KEY_HEADER: &str = "idempotency-key";
const KEY_BYTES_MAX: usize = 255;
/// This bit of a fingerprint is no part of the hash. It keeps [`Written::was_graph_absent`] for a repeat.
const ABSENT_BIT: u64 = 1;
/// In place of the fingerprint of a request that was not read, and so may be any. No other has this bit.
const UNREAD: u64 = ABSENT_BIT;

/// What a write did, as far as its answer tells.
pub struct Written<C = Commit> {
    pub commit: C,
    /// Whether its graph did not exist just before the commit. A `PUT` or `POST` then gets 201, and a `DELETE` 404.
    pub was_graph_absent: bool,
    /// The log does not keep them for a repeat.
    pub counts: Option<ChangeCounts>,
    /// Nor these.
    pub unmapped_keys: hexad_formats::UnmappedKeys,
}

impl Written {
    /// One of which no more is known.
    pub fn new(commit: Commit, was_graph_absent: bool) -> Self {
        Self { commit, was_graph_absent, counts: None, unmapped_keys: Default::default() }
    }
}

/// The value of `Hexad-New-Key` for a key that the last recovery cannot have lost. No earlier sending can know it.
pub fn last_recovery(server: &Server) -> Option<HeaderValue> {
    let epoch = Some(server.node.identity().epoch).filter(|epoch| epoch.is_recovered())?;
    epoch.recovery_id.to_string().try_into().ok()
}

/// The key of a request that has yet to be read, if it has one.
pub struct ClientKey(Result<Option<LookUp>, Problem>);

struct LookUp {
    key: OwnedKey,
    state: Task<Result<KeyState, Error>>,
}

impl ClientKey {
    /// Starts to look for the key in the log. Whatever goes wrong is told only if the request turns out to be a write.
    pub fn look_up(server: &Server, head: &Parts, deadline: Instant) -> Self {
        let start = |name: String| {
            let SentAfter(commit) = *head.extensions.get().expect("the listener dates every request");
            let (node, asked) = (server.node.clone(), name.clone());
            let is_new =
                head.headers.get(NEW_KEY_HEADER).is_some_and(|it| Some(it) == last_recovery(server).as_ref());
            let hold = Arc::new(OnceLock::new());
            let _hold = hold.clone();
            let state = async move {
                let (log, began) = (node.log(), Instant::now());
                let state = match is_new {
                    true => log.look_up_new_key(&asked, commit, deadline).await,
                    false => log.look_up_key(&asked, commit, deadline).await,
                };
                node.write_steps.note("key", began);
                state.inspect(|&state| _ = hold.set(log.hold_key(&asked, state)))
            };
            let (rights, warrant) = (Client::of(head).graphs.clone(), Client::of(head).warrant);
            let key = OwnedKey { name, rights, warrant, sent_after: commit, deadline, _hold };
            LookUp { key, state: server.node.env().tasks.spawn(state) }
        };
        Self(key_name(head).map(|name| name.map(start)))
    }

    /// For a request whose form has turned out to name a timeout.
    pub fn with_deadline(mut self, deadline: Instant) -> Self {
        if let Ok(Some(LookUp { key, state: _ })) = &mut self.0 {
            key.deadline = deadline;
        }
        self
    }

    /// Ties the key to its request. `parts` are its texts in a fixed order; each is hashed with its length.
    pub fn for_request(
        self,
        parts: &[&[u8]],
    ) -> impl Future<Output = Result<Option<RequestKey>, Problem>> + use<> {
        let hasher = self.hash(parts);
        self.for_hashed(hasher, None)
    }

    /// As [`ClientKey::for_request`], with `last` parts that are long or compressed, and the server that reads them.
    pub async fn for_request_with(
        self,
        parts: &[&[u8]],
        last: Option<(Vec<Contents>, &Server)>,
    ) -> Result<Option<RequestKey>, Problem> {
        let hasher = self.hash(parts);
        self.for_hashed(hasher, last).await
    }

    /// `None` unless there is a key.
    fn hash(&self, parts: &[&[u8]]) -> Option<Box<Xxh3Default>> {
        let mut hasher = matches!(self.0, Ok(Some(_))).then(|| Box::new(Xxh3Default::new()))?;
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
        Some(hasher)
    }

    async fn for_hashed(
        self,
        hasher: Option<Box<Xxh3Default>>,
        last: Option<(Vec<Contents>, &Server)>,
    ) -> Result<Option<RequestKey>, Problem> {
        let Some((LookUp { key, state }, hasher)) = self.0?.zip(hasher) else { return Ok(None) };
        let fingerprint = hasher.digest() & !ABSENT_BIT;
        let mut key = RequestKey { owned: key, fingerprint, before_upgrade: None, state: state.await? };
        if let Some((parts, server)) = last {
            let hash = |may_decompress| {
                Box::pin(crate::fingerprint::with_parts(
                    server,
                    hasher.clone(),
                    parts.clone(),
                    may_decompress,
                ))
            };
            key.fingerprint = hash(true).await? & !ABSENT_BIT;
            key.before_upgrade = Some(hash(false).await? & !ABSENT_BIT).filter(|&it| it != key.fingerprint);
        }
        Ok(Some(key))
    }

    /// The answer to a request whose body was not read. It may be a repeat of one that has committed, and must then
    /// not be told that nothing changed.
    pub async fn refuse_unread(self, server: &Server, problem: Problem) -> Problem {
        let is_for_limit = matches!(
            problem.status,
            StatusCode::REQUEST_TIMEOUT
                | StatusCode::PAYLOAD_TOO_LARGE
                | StatusCode::UNPROCESSABLE_ENTITY
                | StatusCode::TOO_MANY_REQUESTS
        );
        let Ok(Some(LookUp { key, state })) = self.0 else { return problem };
        let state = match state.await {
            Ok(KeyState::Unused { .. } | KeyState::Refused { .. }) if is_for_limit && problem.is_final() => {
                key.settle(server, UNREAD, &problem).await
            }
            other => other,
        };
        unless_used(server, state, problem).await
    }

    /// The answer to a request whose parameters are refused. An earlier version may have taken them.
    pub async fn refuse_parameters(self, server: &Server, problem: Problem) -> Problem {
        let Ok(Some(LookUp { state, .. })) = self.0 else { return problem };
        unless_used(server, state.await, problem).await
    }
}

/// The refusal of a request without a fingerprint, unless it may be what has used its key.
async fn unless_used(server: &Server, state: Result<KeyState, Error>, problem: Problem) -> Problem {
    match state {
        Ok(KeyState::Unused { .. } | KeyState::Refused { .. }) => problem,
        Ok(KeyState::Used { commit, .. }) => match server.node.log().number_of_appended(commit).await {
            Ok(number) => Error::Timeout(format!(
                "a request with this Idempotency-Key made commit {number}, and this one could not be read to \
                     compare the two: {}",
                problem.detail
            ))
            .into(),
            Err(error) => error.into(),
        },
        Err(error) => error.into(),
    }
}

/// A key, and who has sent it.
struct OwnedKey {
    /// A cryptographic hash of the token and the key, so that nobody can aim at another token's key.
    name: String,
    rights: GraphRights,
    warrant: Warrant,
    sent_after: Commit,
    deadline: Instant,
    /// Set by the look-up, which may end long before the body.
    _hold: Arc<OnceLock<Option<KeyHold>>>,
}

impl OwnedKey {
    /// Under this name the log keeps the refusal of one request. It holds for every JWT of the subject, whatever its rights.
    /// Only the nodes of format 17 and before keep a 403 `for_rights`.
    fn name_of_refusal(&self, fingerprint: u64, for_rights: bool) -> String {
        serde_json::json!([self.name, fingerprint, for_rights.then_some(&self.rights)]).to_string()
    }

    /// A 403 would be final. But a JWT that has expired can be renewed, so its sender gets a 401, as it would on arrival.
    fn unless_expired(&self, refusal: Problem) -> Problem {
        match (refusal.status, self.warrant.check_expiry()) {
            (StatusCode::FORBIDDEN, Err(expiry)) => {
                Problem::new(StatusCode::UNAUTHORIZED, expiry.to_string())
            }
            _ => refusal,
        }
    }

    /// What has become of the key, whose request with this `fingerprint` is about to get the `refusal`.
    async fn settle(&self, server: &Server, fingerprint: u64, refusal: &Problem) -> Result<KeyState, Error> {
        let log = server.node.log();
        if !refusal.is_final() {
            return log.look_up_new_key(&self.name, log.known_commit(), self.deadline).await;
        }
        // In this order, a sending either finds the verdict, or has looked its key up before the withdrawal.
        let name = self.name_of_refusal(fingerprint, false);
        log.keep_verdict(&name, refusal.status.as_u16(), self.deadline).await?;
        log.withdraw_sendings(&self.name, self.deadline).await
    }

    /// How a sending of the request with this `fingerprint` has failed, if one has. Another may have committed, or still do so.
    async fn kept_refusal(&self, server: &Server, fingerprint: u64) -> Result<Option<Problem>, Error> {
        let log = server.node.log();
        for (fingerprint, for_rights) in [(fingerprint, false), (fingerprint, true), (UNREAD, false)] {
            let name = self.name_of_refusal(fingerprint, for_rights);
            let state = log.look_up_new_key(&name, self.sent_after, self.deadline).await?;
            if let KeyState::Used { fingerprint: verdict, .. } = state
                && let Ok(status) = StatusCode::from_u16(verdict as u16)
            {
                return Ok(Some(Problem::new(
                    status,
                    "this request was refused when it was first sent; to try it anew, use another Idempotency-Key",
                )));
            }
        }
        Ok(None)
    }
}

pub fn has_key(head: &Parts) -> bool {
    head.headers.contains_key(KEY_HEADER)
}

fn key_name(head: &Parts) -> Result<Option<String>, Problem> {
    let mut keys = head.headers.get_all(KEY_HEADER).iter();
    let Some(key) = keys.next() else { return Ok(None) };
    let client = Client::of(head);
    client.require(Role::Write)?;
    match key.to_str() {
        Ok(key) if (1..=KEY_BYTES_MAX).contains(&key.len()) && keys.next().is_none() => {
            let owner = client.token_sha256.as_deref().unwrap_or("anonymous");
            Ok(Some(token_hash(&format!("{owner} {key}"))))
        }
        _ => Err(Problem::bad_request(format!(
            "a request has one Idempotency-Key, of 1 to {KEY_BYTES_MAX} ASCII characters"
        ))),
    }
}

/// A key that is tied to a request, and what the log knew of it when that arrived.
pub struct RequestKey {
    owned: OwnedKey,
    fingerprint: u64,
    /// What that was before format 16, when it covered the bytes of compressed documents.
    before_upgrade: Option<u64>,
    state: KeyState,
}

impl RequestKey {
    /// Those under which the log may know an earlier sending.
    fn fingerprints(&self) -> impl Iterator<Item = u64> + use<> {
        std::iter::once(self.fingerprint).chain(self.before_upgrade)
    }

    /// The key to commit with.
    pub fn for_log(&self, is_graph_absent: bool) -> IdempotencyKey {
        let key = IdempotencyKey::new(
            &self.owned.name,
            self.fingerprint | if is_graph_absent { ABSENT_BIT } else { 0 },
        );
        match self.state {
            KeyState::Unused { through } | KeyState::Refused { commit: through, .. } => {
                key.unused_through(through)
            }
            KeyState::Used { .. } => key,
        }
    }

    /// What an earlier sending did, if `state` shows one. It is an error if another request has used the key.
    async fn earlier(&self, server: &Server, state: KeyState) -> Result<Option<Written>, Error> {
        match state {
            KeyState::Unused { .. } | KeyState::Refused { .. } => Ok(None),
            KeyState::Used { commit, fingerprint }
                if self.fingerprints().any(|it| it == fingerprint & !ABSENT_BIT) =>
            {
                Ok(Some(Written::new(commit, fingerprint & ABSENT_BIT != 0)))
            }
            KeyState::Used { commit, .. } => {
                // That use may be forgotten in a moment, and this refusal must last.
                let (log, key) = (server.node.log(), &self.owned);
                let verdict = StatusCode::UNPROCESSABLE_ENTITY.as_u16();
                log.keep_verdict(&key.name_of_refusal(self.fingerprint, false), verdict, key.deadline)
                    .await?;
                log.withdraw_reuses(&key.name, key.deadline).await?;
                Err(Error::KeyReused { commit: log.number_of_appended(commit).await? })
            }
        }
    }
}

/// As [`write_once`], for a write whose conflicts are all with concurrent ones. Those pass, and clients try again with the
/// same key. So the refusal cannot be final, and with a key it is a 429, which says nothing of other sendings.
pub fn contend_once(
    server: &Server,
    key: Option<&RequestKey>,
    write: impl Future<Output = Result<Written, Problem>>,
) -> impl Future<Output = Result<Written<CommitNumber>, Problem>> {
    let ask_for_repeat = move |problem: Problem| match (key, problem.status) {
        (Some(_), StatusCode::CONFLICT) => Problem::new(StatusCode::TOO_MANY_REQUESTS, problem.detail),
        _ => problem,
    };
    write_once(server, key, write.map_err(ask_for_repeat))
}

/// As [`contend_once`], but `write` begins while the log is still being asked for the `key`. It must have no effect until it is
/// given that key, which it never is if the request is a repeat. Nor does its outcome count then.
pub async fn contend_once_early<Write: Future<Output = Result<Written, Problem>>>(
    server: &Server,
    key: impl Future<Output = Result<Option<RequestKey>, Problem>>,
    write: impl FnOnce(PendingKey) -> Write,
) -> Result<Written<CommitNumber>, Problem> {
    let (release, pending) = PendingKey::new();
    let (mut key, mut write) = (pin!(key), pin!(maybe_done(write(pending))));
    let key = tokio::select! {
        biased;
        key = &mut key => key,
        () = &mut write => key.await,
    }?;
    let rest = async {
        release(key.as_ref().map(|key| key.for_log(false)));
        write.as_mut().await;
        write.take_output().expect("it has completed")
    };
    contend_once(server, key.as_ref(), rest).await
}

/// Runs `write`, unless its `key` shows that it has been committed before. The result has the commit's number for clients.
pub async fn write_once(
    server: &Server,
    key: Option<&RequestKey>,
    write: impl Future<Output = Result<Written, Problem>>,
) -> Result<Written<CommitNumber>, Problem> {
    let Written { commit, was_graph_absent, counts, unmapped_keys } =
        unless_committed(server, key, write).await?;
    Ok(Written {
        commit: server.node.log().number_of_appended(commit).await?,
        was_graph_absent,
        counts,
        unmapped_keys,
    })
}

async fn unless_committed(
    server: &Server,
    key: Option<&RequestKey>,
    write: impl Future<Output = Result<Written, Problem>>,
) -> Result<Written, Problem> {
    let Some(key) = key else { return write.await };
    if let Some(written) = key.earlier(server, key.state).await? {
        return Ok(written);
    }
    for fingerprint in key.fingerprints() {
        if let KeyState::Refused { .. } = key.state
            && let Some(refusal) = key.owned.kept_refusal(server, fingerprint).await?
        {
            let state = server.node.log().withdraw_sendings(&key.owned.name, key.owned.deadline).await?;
            return key.earlier(server, state).await?.ok_or(refusal);
        }
    }
    match write.await {
        // Another sending may have committed meanwhile, and may even be why this one fails.
        Err(problem) if problem.status.is_client_error() => {
            let problem = key.owned.unless_expired(problem);
            let state = key.owned.settle(server, key.fingerprint, &problem).await?;
            key.earlier(server, state).await?.ok_or(problem)
        }
        outcome => outcome,
    }
}
