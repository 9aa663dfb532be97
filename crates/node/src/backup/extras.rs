//! Tokens and prefixes on their way into a backup, and out of one. Of a token, only its hash travels.

use hexad_log::{CallName, Outcome, Record};
use hexad_model::{Error, Prefixes, Result, Revoked, Token, Tokens};
use hexad_stored::named::Named;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Node;
use crate::load::Call;
use crate::node::confirmed_layout;

/// The header in which a client gives the [`CallName`] of an [`Order`], as two numbers.
pub const CALL_NAME_HEADER: &str = "hexad-call-name";

/// A call that must not be carried out after any of its tries has been answered, since it could undo what came later.
pub trait Order: Call<Reply = Result<(), String>> {
    /// The reply says why it cannot be carried out, if it cannot.
    fn carry_out(self, node: &Node, call: CallName) -> impl Future<Output = Result<Self::Reply>> + Send;

    fn added_token(&self) -> Option<&Token> {
        None
    }
}

/// For a client that gives none.
fn own_name(node: &Node) -> CallName {
    CallName { random: node.env().random.u128(), sent_after: node.log().known_commit() }
}

/// `Err` is the log's refusal.
async fn append(node: &Node, call: CallName, record: Record) -> Result<Result<(), String>> {
    match node.log().append_as(call, record, Instant::now() + AddToken::TIMEOUT).await? {
        Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(Ok(())),
        Outcome::Refused(reason) => withdraw(node, call, Err(reason)).await,
        Outcome::Withdrawn => Ok(Err("an earlier try was refused".into())),
        other => Err(Error::Internal(format!("the log answered an order with {other:?}"))),
    }
}

/// Makes a `reply` final for which nothing was committed.
async fn withdraw(node: &Node, call: CallName, reply: Result<(), String>) -> Result<Result<(), String>> {
    let has_committed = node.log().withdraw(call, Instant::now() + AddToken::TIMEOUT).await?;
    Ok(if has_committed { Ok(()) } else { reply })
}

/// The tokens as they are now, without the first, which is in the cluster's file.
#[derive(Serialize, Deserialize)]
pub struct GetTokens;

impl Call for GetTokens {
    const PATH: &'static str = "/load/backup/tokens";
    type Reply = Named<Tokens>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        Ok(Named(Tokens::clone(&confirmed_layout(node.log()).await.1.tokens)))
    }
}

/// The tokens that the cluster remembers as revoked.
#[derive(Serialize, Deserialize)]
pub struct GetRevoked;

impl Call for GetRevoked {
    const PATH: &'static str = "/load/backup/revoked";
    type Reply = Revoked;

    async fn answer(self, node: &Node) -> Result<Revoked> {
        Ok(Revoked::clone(&confirmed_layout(node.log()).await.1.revoked))
    }
}

/// Has the cluster remember these too.
#[derive(Serialize, Deserialize)]
pub struct AddRevoked(pub Revoked);

impl Call for AddRevoked {
    const PATH: &'static str = "/load/backup/add-revoked";
    type Reply = ();

    async fn answer(self, node: &Node) -> Result<()> {
        restrict(node, Record::Revoke(self.0), Self::TIMEOUT).await
    }
}

/// Has the cluster remember that its data needed a token.
#[derive(Serialize, Deserialize)]
pub struct Protect;

impl Call for Protect {
    const PATH: &'static str = "/load/backup/protect";
    type Reply = ();

    async fn answer(self, node: &Node) -> Result<()> {
        restrict(node, Record::Protect, Self::TIMEOUT).await
    }
}

/// Commits a record that only takes rights away, and so does no harm if it comes late or twice.
async fn restrict(node: &Node, record: Record, timeout: std::time::Duration) -> Result<()> {
    match node.log().append(record, Instant::now() + timeout).await? {
        Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(()),
        Outcome::Refused(reason) => Err(Error::Invalid(reason)),
        other => Err(Error::Internal(format!("the log answered a restriction with {other:?}"))),
    }
}

/// Adds a token unless the cluster has that very one. The reply says why it cannot, if it cannot.
#[derive(Serialize, Deserialize)]
pub struct AddToken {
    pub name: String,
    pub token: Named<Token>,
}

impl Call for AddToken {
    const PATH: &'static str = "/load/backup/add-token";
    type Reply = Result<(), String>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        self.carry_out(node, own_name(node)).await
    }
}

impl Order for AddToken {
    fn added_token(&self) -> Option<&Token> {
        Some(&self.token.0)
    }

    async fn carry_out(self, node: &Node, call: CallName) -> Result<Self::Reply> {
        let (Self { name, token: Named(token) }, layout) = (self, node.log().layout());
        if node.access_policy(&layout).admin_token_sha256.is_none() {
            return Ok(Err("this cluster asks for no tokens; see `hexad token first --help`".into()));
        }
        let record = Record::SetToken { name: name.clone(), token: Some(token.clone()) };
        let Err(reason) = append(node, call, record).await? else { return Ok(Ok(())) };
        let is_there = confirmed_layout(node.log()).await.1.tokens.get(&name) == Some(&token);
        Ok(if is_there { Ok(()) } else { Err(reason) })
    }
}

/// Sets or deletes a prefix unless an administrator has set it to something else. The reply says why it cannot, if it cannot.
#[derive(Serialize, Deserialize)]
pub struct AddPrefix {
    pub name: String,
    pub iri: Option<String>,
}

impl Call for AddPrefix {
    const PATH: &'static str = "/load/backup/add-prefix";
    type Reply = Result<(), String>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        self.carry_out(node, own_name(node)).await
    }
}

impl Order for AddPrefix {
    async fn carry_out(self, node: &Node, call: CallName) -> Result<Self::Reply> {
        let (Self { name, iri }, (_, layout)) = (self, confirmed_layout(node.log()).await);
        let own = layout.prefixes.0.get(&name);
        if own == iri.as_ref() {
            return withdraw(node, call, Ok(())).await;
        }
        if let Some(own) = own.filter(|&own| Prefixes::default().0.get(&name) != Some(own)) {
            return withdraw(node, call, Err(format!("in this cluster it stands for <{own}>"))).await;
        }
        append(node, call, Record::SetPrefix { name, iri }).await
    }
}
