//! Turns queries away unparsed, just after their client has had one refused that no other could have done better than.
//!
//! Admission needs a query's shape, and finding that takes a good part of what answering a look-up does. At three times
//! the top rate, such refusals would leave no cores for the answers.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::ClientKey;
use crate::tuning::{QUEUE_DELAY_MAX, UNPARSED_REFUSALS_MAX};

#[derive(Default)]
pub(crate) struct Door {
    /// For how many more queries it is shut to each client, and until when.
    shut: Mutex<FxHashMap<ClientKey, (u32, Instant)>>,
}

impl Door {
    pub fn shut_to(&self, client: ClientKey) {
        let (mut shut, now) = (self.shut.lock(), Instant::now());
        // Clients that have gone are forgotten before the table grows.
        if shut.len() == shut.capacity() {
            shut.retain(|_, &mut (_, until)| now < until);
        }
        shut.insert(client, (UNPARSED_REFUSALS_MAX, now + QUEUE_DELAY_MAX));
    }

    /// Whether it is shut to the next query of `client`.
    pub fn turns_away(&self, client: ClientKey) -> bool {
        match self.shut.lock().get_mut(&client) {
            Some((queries @ 1.., until)) if Instant::now() < *until => {
                *queries -= 1;
                true
            }
            _ => false,
        }
    }
}
