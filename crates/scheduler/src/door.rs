//! Turns queries away unparsed, just after their client has had one refused that no other could have done better than.
//!
//! Admission needs a query's shape, and finding that takes a good part of what answering a look-up does. At three times
//! the top rate, such refusals would leave no cores for the answers. It opens as soon as there is room, since hundreds of
//! clients' doors would otherwise stay shut together while the cores were idle.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::tuning::{QUEUE_DELAY_MAX, UNPARSED_REFUSALS_MAX};
use crate::{Class, ClientKey};

#[derive(Default)]
pub(crate) struct Door {
    /// For how many more queries it is shut to each client, until when, and the class that was refused.
    shut: Mutex<FxHashMap<ClientKey, (u32, Instant, Class)>>,
}

impl Door {
    pub fn shut_to(&self, client: ClientKey, refused: Class) {
        let (mut shut, now) = (self.shut.lock(), Instant::now());
        // Clients that have gone are forgotten before the table grows.
        if shut.len() == shut.capacity() {
            shut.retain(|_, &mut (_, until, _)| now < until);
        }
        shut.insert(client, (UNPARSED_REFUSALS_MAX, now + QUEUE_DELAY_MAX, refused));
    }

    /// Whether it is shut to the next query of `client`. It is not while the class that was refused `has_room` again.
    pub fn turns_away(&self, client: ClientKey, has_room: impl Fn(Class) -> bool) -> bool {
        match self.shut.lock().get_mut(&client) {
            Some((queries @ 1.., until, refused)) if Instant::now() < *until && !has_room(*refused) => {
                *queries -= 1;
                true
            }
            _ => false,
        }
    }
}
