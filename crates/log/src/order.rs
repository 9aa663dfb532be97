//! An administrator's order for a tag, token or prefix, which must not undo one that was given after it.
//!
//! The leader takes an order only if no other for its name has been answered since its date. Like a
//! [`Warrant`](crate::Warrant), the date belongs to the task, so no wait or retry on the way to the log renews it.

use std::time::Duration;

use hexad_model::Commit;
use tokio::time::Instant;

/// The client of an older order may have given up unnoticed.
const YOUNG_AGE_MAX: Duration = Duration::from_secs(1);

tokio::task_local! {
    static CURRENT: OrderDate;
}

/// What an order changes.
#[derive(Clone, Copy)]
pub enum OrderedName<'a> {
    Tag(&'a str),
    Token(&'a str),
    Prefix(&'a str),
}

impl OrderedName<'_> {
    /// The key whose sendings each order for this name withdraws.
    pub fn key(self) -> String {
        match self {
            Self::Tag(name) => format!("order for the tag {name}"),
            Self::Token(name) => format!("order for the token {name}"),
            Self::Prefix(name) => format!("order for the prefix {name}"),
        }
    }
}

#[derive(Clone, Copy)]
pub struct OrderDate {
    /// A commit that was made before the order was given.
    pub sent_after: Commit,
    /// When it arrived, if its client has not dated it. Its node may be slow to hear of the order before, so it may move
    /// its own date on while the order is young.
    pub undated_since: Option<Instant>,
}

impl OrderDate {
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub(crate) fn current() -> Option<Self> {
        CURRENT.try_with(|date| *date).ok()
    }

    pub(crate) fn is_fixed(&self) -> bool {
        self.undated_since.is_none_or(|arrived| arrived.elapsed() > YOUNG_AGE_MAX)
    }
}
