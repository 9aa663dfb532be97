//! Tells a client that takes much of this node's CPU time from the many others who share the rest.
//!
//! Fifty huge queries are no [flood](crate::floods), and may each enter at another node. Each would compute among the
//! short queries until it was found to be long, and on a large cluster most of their tasks never are. Our queue ranks
//! them last, but they keep every core busy, so the others wait in the kernel at each hop. Only the nodes that do the
//! work can tell, so each judges for itself, and runs such a client's costly jobs on the background threads.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::ClientKey;
use crate::tuning::{
    FLOOD_TIMES_OTHERS, HOG_CROWDING_MAX, HOG_HALF_LIFE, HOG_OTHERS_MIN, HOG_PARTS, HOG_SERVICE_MIN,
};

/// A client that has had one look-up is forgotten after a second or two.
const SERVICE_REMEMBERED_MIN: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(crate) struct Hogs(Mutex<Services>);

/// The CPU time that clients have had lately. All of it is halved in each [`HOG_HALF_LIFE`].
#[derive(Default)]
struct Services {
    by_client: FxHashMap<ClientKey, Service>,
    total: Duration,
    halved_at: Option<Instant>,
}

#[derive(Default)]
struct Service {
    cpu_time: Duration,
    is_hog: bool,
}

impl Hogs {
    /// Notes a morsel of `client` that began at `now`.
    pub fn charge(&self, client: ClientKey, cost: Duration, now: Instant) {
        let services = &mut *self.0.lock();
        services.fade(now);
        services.total += cost;
        services.by_client.entry(client).or_default().cpu_time += cost;
    }

    pub fn others(&self) -> usize {
        self.0.lock().by_client.len().saturating_sub(1)
    }

    /// A morsel takes `crowding` times its CPU time.
    pub fn is_hog(&self, client: ClientKey, crowding: f64) -> bool {
        let Services { by_client, total, .. } = &mut *self.0.lock();
        let others = by_client.len().saturating_sub(1);
        let Some(Service { cpu_time, is_hog }) = by_client.get_mut(&client) else { return false };
        let (own, (parts_to_begin, parts_to_end)) = (*cpu_time, HOG_PARTS);
        let usual = || total.saturating_sub(own) / others as u32;
        *is_hog = others >= HOG_OTHERS_MIN
            && match *is_hog {
                true => own > *total / parts_to_end && own > usual(),
                false => {
                    own > HOG_SERVICE_MIN.div_f64(crowding.min(HOG_CROWDING_MAX)).max(*total / parts_to_begin)
                        && own > usual().mul_f64(FLOOD_TIMES_OTHERS)
                }
            };
        *is_hog
    }
}

impl Services {
    fn fade(&mut self, now: Instant) {
        let elapsed = now - *self.halved_at.get_or_insert(now);
        if elapsed < HOG_HALF_LIFE {
            return;
        }
        let kept = (-elapsed.div_duration_f64(HOG_HALF_LIFE)).exp2();
        self.by_client.retain(|_, service| {
            service.cpu_time = service.cpu_time.mul_f64(kept);
            service.cpu_time >= SERVICE_REMEMBERED_MIN
        });
        (self.total, self.halved_at) = (self.total.mul_f64(kept), Some(now));
    }
}

#[test]
fn a_hog_takes_far_more_than_several_others_and_is_one_until_it_gets_little() {
    let key = |client: usize| ClientKey::of(&client.to_string());
    let (hogs, mut now) = (Hogs::default(), Instant::now());
    // Whether the first client is a hog after some seconds, in each tenth of which the clients have so many milliseconds.
    let mut is_hog = |own: u64, others: &[u64]| {
        for _ in 0..80 {
            now += Duration::from_millis(100);
            for (client, &ms) in [own].iter().chain(others).enumerate() {
                hogs.charge(key(client), Duration::from_millis(ms), now);
            }
        }
        hogs.is_hog(key(0), 1.0)
    };
    assert!(!is_hog(100, &[]), "it is alone");
    assert!(!is_hog(40, &[15; 4]), "the others are like it");
    assert!(!is_hog(10, &[1; 50]), "it is merely the busiest");
    assert!(is_hog(50, &[1; 50]));
    assert!(is_hog(10, &[1; 50]), "it gets less only because it gives way");
    assert!(!is_hog(2, &[1; 50]));
}
