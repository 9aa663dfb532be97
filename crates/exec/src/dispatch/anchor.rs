//! The constant that a query starts from, while its id is not known.
//!
//! The shard that owns a term has both its id and its triples, so one call can take the text there and bring the rows
//! back. The plan has a placeholder for the id, which is in the term's bucket and so leads to the same shard. Whatever
//! else would leave this node with the placeholder first has the id looked up.

use std::sync::{Arc, OnceLock};

use hexad_model::{Bands, Commit, Id, Result, TermList, TermRef};

use super::stages::Work;
use crate::physical;
use crate::protocol::{Call, CallWithTerm, Output, Report};
use crate::worker::Context;

pub(crate) struct Anchor {
    pub placeholder: Id,
    /// Just the one.
    pub term: TermList,
    /// Its id, and a commit by which every replica knows that. A term that is not stored keeps the placeholder, which
    /// matches nothing.
    pub found: OnceLock<(Id, Commit)>,
}

impl Anchor {
    pub fn new(term: TermRef<'_>, bands: &Bands) -> Self {
        let placeholder = Id::temporary(term.kind(), bands.bucket(term), Id::nameless(term.kind()).counter());
        Self { placeholder, term: [term].into_iter().collect(), found: OnceLock::new() }
    }

    pub(super) async fn id(&self, context: &Context) -> Result<Id> {
        if self.found.get().is_none() {
            // Unlike a look-up that is part of no attempt, a call says so if it has to wait for its replica.
            let (header, priority) = (context.header.clone(), context.job.priority());
            let call = Call {
                header,
                priority,
                pipelines: Vec::new(),
                output: Arc::new(Output::none()),
                tasks: Vec::new(),
            };
            Box::pin(self.go_with(context, call)).await?;
        }
        Ok(self.found.get().expect("the call has found it").0)
    }

    /// Puts the id into a stage's work, unless the stage is one call that can take the term along. True if it is.
    pub(super) async fn prepare(&self, context: &Context, work: &mut Work, is_direct: bool) -> Result<bool> {
        if !physical::replace_constant(&mut work.pipelines, self.placeholder, self.placeholder) {
            return Ok(false);
        }
        let home = context.router.home(self.placeholder);
        if is_direct && self.found.get().is_none() && work.tasks.iter().all(|task| task.shard == home) {
            return Ok(true);
        }
        physical::replace_constant(&mut work.pipelines, self.placeholder, self.id(context).await?);
        Ok(false)
    }

    /// Makes a `call` to the node of the term's shard.
    pub(super) async fn go_with(&self, context: &Context, call: Call) -> Result<Report> {
        let message = CallWithTerm { call, placeholder: self.placeholder, term: self.term.clone() };
        let (report, found) = context.call_alone(context.router.home(self.placeholder), message).await?;
        self.found.get_or_init(|| found);
        Ok(report)
    }
}
