//! Tells a client that floods from the others, by how many queries each sends to this node.
//!
//! Only the entry node can, since only it sees the queries that it refuses. It passes its verdict on in the query's
//! [`ClientKey`]. A flood gets whatever the others leave: it comes after them in every queue, and is
//! [held back](crate::pacer) while they wait, unless it waits for each answer. A client that has the cluster to itself is no
//! flood, however much it sends.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::ClientKey;
use crate::tuning::{FLOOD_QUERIES_MIN, FLOOD_TIMES_OTHERS, SHARE_HALF_LIFE};

/// A client that has sent one query is forgotten after three halvings.
const COUNT_MIN: f64 = 0.2;

#[derive(Default)]
pub(crate) struct Floods(Mutex<Counts>);

/// Of the queries that have come lately. All are halved in each [`SHARE_HALF_LIFE`].
#[derive(Default)]
struct Counts {
    by_client: FxHashMap<ClientKey, Count>,
    total: f64,
    sum_of_logarithms: f64,
    /// The sum of [`Count::excessive`].
    excessive: f64,
    halved_at: Option<Instant>,
}

#[derive(Default)]
struct Count {
    queries: f64,
    /// What `queries` was when it was last found to be far more than the others'.
    excessive: f64,
    /// Those that came while another of its own was under way.
    overlapping: f64,
    /// The verdict on its latest query.
    is_flood: bool,
}

fn logarithm(count: f64) -> f64 {
    count.max(1.0).ln()
}

impl Floods {
    /// Counts a query of `client`, and gives the key under which it is scheduled.
    pub fn count(&self, client: ClientKey) -> ClientKey {
        let counts = &mut *self.0.lock();
        counts.fade(Instant::now());
        let others = counts.by_client.len() - usize::from(counts.by_client.contains_key(&client));
        let count = counts.by_client.entry(client).or_default();
        let own = count.queries + 1.0;
        (count.queries, counts.total) = (own, counts.total + 1.0);
        counts.sum_of_logarithms += logarithm(own) - logarithm(own - 1.0);
        // The geometric mean, which a few further floods hardly raise.
        let usual = || ((counts.sum_of_logarithms - logarithm(own)) / others as f64).exp();
        if own <= FLOOD_QUERIES_MIN || others == 0 || own <= FLOOD_TIMES_OTHERS * usual() {
            count.is_flood = false;
            return client;
        }
        counts.excessive += own - std::mem::replace(&mut count.excessive, own);
        // Any real traffic has a few busy clients. They are to blame only if they outnumber all the rest.
        count.is_flood = counts.excessive > counts.total / 2.0;
        if count.is_flood { client.as_flood() } else { client }
    }

    /// The key that the latest query of `client` was given.
    pub fn key_of(&self, client: ClientKey) -> ClientKey {
        let is_flood = self.0.lock().by_client.get(&client).is_some_and(|count| count.is_flood);
        if is_flood { client.as_flood() } else { client }
    }

    /// How many clients have lately sent queries, beside any one.
    pub fn others(&self) -> usize {
        self.0.lock().by_client.len().saturating_sub(1)
    }

    /// Notes whether a query of `client` `overlaps` another of its own, and says whether any has lately.
    pub fn sends_several_at_once(&self, client: ClientKey, overlaps: bool) -> bool {
        self.0.lock().by_client.get_mut(&client).is_some_and(|count| {
            count.overlapping += f64::from(overlaps);
            count.overlapping >= COUNT_MIN
        })
    }
}

impl Counts {
    fn fade(&mut self, now: Instant) {
        let halvings = (now - *self.halved_at.get_or_insert(now)).div_duration_f64(SHARE_HALF_LIFE);
        if halvings < 1.0 {
            return;
        }
        let kept = (-halvings).exp2();
        self.by_client.retain(|_, count| {
            *count = Count {
                queries: count.queries * kept,
                excessive: count.excessive * kept,
                overlapping: count.overlapping * kept,
                ..*count
            };
            count.queries >= COUNT_MIN
        });
        self.sum_of_logarithms = self.by_client.values().map(|count| logarithm(count.queries)).sum();
        (self.total, self.excessive, self.halved_at) = (self.total * kept, self.excessive * kept, Some(now));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_waits_for_each_answer_is_told_from_one_that_does_not() {
    let (floods, client) = (Floods::default(), ClientKey::of("script"));
    let send = |overlaps| {
        floods.count(client);
        floods.sends_several_at_once(client, overlaps)
    };
    assert!((0..1_000).all(|_| !send(false)));
    assert!(send(true) && send(false), "refused queries do not overlap");
    tokio::time::advance(3 * SHARE_HALF_LIFE).await;
    assert!(!send(false));
}

#[tokio::test(start_paused = true)]
async fn a_flood_outnumbers_all_the_others_and_ends_when_it_stops() {
    // Whether the first client is a flood after some seconds in which the clients send so many a second.
    async fn is_flood(floods: &Floods, rates: &[u32]) -> bool {
        let key = |client: usize| ClientKey::of(&client.to_string());
        for tick in 0..8_000 {
            for (client, rate) in rates.iter().enumerate() {
                if (tick + 7 * client as u32).is_multiple_of(1_000 / rate) {
                    floods.count(key(client));
                }
            }
            tokio::time::advance(std::time::Duration::from_millis(1)).await;
        }
        floods.count(key(0)).is_flood()
    }
    let (floods, beside_crowd) = (Floods::default(), |busy: &[u32]| [busy, &[1; 300]].concat());
    assert!(!is_flood(&floods, &[1_000]).await, "it is alone");
    assert!(!is_flood(&floods, &[1_000, 500, 500]).await, "the others are like it");
    assert!(is_flood(&floods, &beside_crowd(&[1_000])).await);
    assert!(is_flood(&floods, &beside_crowd(&[100; 12])).await);
    assert!(!is_flood(&floods, &beside_crowd(&[100, 50, 25])).await, "it is merely the busiest");
}
