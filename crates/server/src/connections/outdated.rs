//! The requests that a purge waits for, since their spools and spills may hold what it removes.
//!
//! A request that the node is working on ends by its deadline. A client can take for ever to read an answer, so that is cut off.

use std::collections::HashMap;

use hexad_model::{Commit, Purge, Vintage};
use hexad_node::Requests;

use super::{Connection, Connections, Resource, State};

impl State {
    /// Whether some of an answer may have yet to be sent.
    pub(super) fn holds_answer(&self) -> bool {
        let holds = |resource: Resource| self.held[resource as usize] > 0;
        self.is_write_blocked || holds(Resource::SpoolBytes) || holds(Resource::Streams)
    }
}

impl Connection {
    /// Notes a request that will read no snapshot which had been given up by `commit`.
    pub fn note_request_at(&self, commit: Commit) {
        self.0.state.lock().vintage.get_or_insert(Vintage::Triples(commit));
    }
}

impl Requests for Connections {
    fn end_outdated(&self, purge: Purge) -> usize {
        let is_outdated = |connection: &&Connection| {
            let state = connection.0.state.lock();
            // One whose body is still coming has read nothing yet. One that is closed may not have let go of its spool.
            state.vintage.is_some_and(|vintage| purge.outdates(vintage))
                && (state.is_closed || (state.blocked_reads == 0 && (state.busy > 0 || state.holds_answer())))
        };
        let open = self.open.lock();
        let outdated = Vec::from_iter(open.by_address.values().flat_map(HashMap::values).filter(is_outdated));
        outdated.iter().for_each(|connection| connection.close_unless_working());
        outdated.len()
    }
}
