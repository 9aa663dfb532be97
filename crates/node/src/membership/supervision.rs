//! A running node's standing in its cluster: it registers in the commit log, and stops if it does not belong.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Layout, Member, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::discovery::Census;
use super::{Bootstrap, Identity};
use crate::node::confirmed_layout;
use crate::{Node, PlacementOrder};

pub(super) const LOG_TIMEOUT: Duration = Duration::from_secs(5);
/// A running node asks its seeds this many times less often than one that waits to join.
const PAUSES_PER_CENSUS: u32 = 10;

/// Asks a peer to register the caller. Until that is done, the nodes that its file is wrong about do not let it in.
#[derive(Serialize, Deserialize)]
struct Introduce {
    member: Member,
    has_joined: bool,
}

impl Message for Introduce {
    const NAME: &'static str = "node.introduce";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
    const IS_NAMED: bool = true;
    type Reply = ();
}

impl Introduce {
    async fn answer(self, node: Arc<Node>) -> Result<()> {
        let (_, layout) = confirmed_layout(node.log()).await;
        let is_retired = self.has_joined && layout.placement.member(self.member.id).is_none();
        if layout.placement.zone_of(self.member.id) == Some(&self.member.zone) {
            node.readdress(self.member, Instant::now() + LOG_TIMEOUT).await?;
        } else if !is_retired {
            node.order(&PlacementOrder::Add(self.member), Instant::now() + LOG_TIMEOUT).await?;
        }
        Ok(())
    }
}

/// The identity as a running node keeps it on its disk.
struct SavedIdentity {
    identity: Identity,
    /// Whether the log has been lost while the node ran, and no quorum has answered since.
    is_loss_new: bool,
}

impl Bootstrap {
    /// Runs for as long as the node does.
    pub(super) async fn supervise(self, node: Arc<Node>) {
        let this = node.clone();
        self.env().net.handle(move |_, request: Introduce| request.answer(this.clone()));
        super::upgrade::answer_peers(&node);
        let saved = Mutex::new(SavedIdentity { identity: node.identity().clone(), is_loss_new: false });
        let Err(reason) = tokio::select! {
            biased;
            contest = self.0.contest.wait() => Err(self.leave(contest).await),
            outcome = self.watch_epochs() => outcome,
            outcome = self.register(&node, &saved) => outcome,
            never = self.note_lost_logs(&node, &saved) => Ok(never),
            never = self.follow_upgrades(&node, &saved) => Ok(never),
            never = self.shut_out_strangers(&node) => Ok(never),
            never = self.await_upgrade(&node) => Ok(never),
            outcome = self.watch_seeds(&node) => outcome,
            never = self.keep_settling_reminders() => Ok(never),
            never = self.seek_introduction(&node, &saved) => Ok(never),
        };
        tracing::error!("{reason}");
        let _ = self.0.expulsion.set(reason);
        self.env().shutdown();
    }

    /// Has the log list this node as a member at its present addresses, and learns how far it must catch up
    /// before it is ready. Returns only if the log will not have it.
    async fn register(&self, node: &Arc<Node>, saved: &Mutex<SavedIdentity>) -> Result<Infallible> {
        let me = &self.0.config.me;
        node.until_served().await;
        self.commit_withdrawn(node).await;
        let arrival = loop {
            let (point, layout) = confirmed_layout(node.log()).await;
            self.agree_on_access(node, layout.clone()).await?;
            match layout.placement.member(me.id) {
                Some(member) if member.is_same_node(me) => break point,
                // It goes on as it would have without the restart: it holds nothing, and passes requests on.
                None if node.identity().has_joined => {
                    tracing::warn!("this node has been retired, and joins again only with an empty folder");
                    break point;
                }
                // Or else a power cut while the cluster grows would leave members that look like unmounted disks.
                None => {
                    let identity = &mut saved.lock().await.identity;
                    identity.is_original = true;
                    self.save_until_done(identity, "that this folder replaces no other").await;
                }
                // The leader puts all that have moved into one order.
                Some(_) => {
                    let request = Introduce { member: me.clone(), has_joined: true };
                    if let Some(leader) = node.log().leader()
                        && timeout(LOG_TIMEOUT, self.env().net.call(leader, request)).await == Ok(Ok(()))
                    {
                        continue;
                    }
                }
            }
            match node.order(&PlacementOrder::Add(me.clone()), Instant::now() + LOG_TIMEOUT).await {
                Ok(_) => {}
                Err(refusal @ Error::Invalid(_)) => return Err(refusal),
                Err(error) => {
                    tracing::warn!(%error, "cannot register in the commit log yet");
                    sleep(self.discovery_pause()).await;
                }
            }
        };
        if !node.identity().has_joined || node.identity().has_lost_log {
            // From now on the folder speaks for its zone at a cold start, for which it must show a commit.
            node.last_commit.sync_at_once().await;
            let SavedIdentity { identity, is_loss_new } = &mut *saved.lock().await;
            identity.known_commit = arrival.commit;
            (identity.has_joined, identity.has_lost_log) = (true, *is_loss_new);
            self.save_until_done(identity, "that this node has joined").await;
        }
        // Only now may it be given a vote. Before, a restart would make it look like a voter that has lost its disk.
        node.arrival.get_or_init(|| arrival);
        let (this, arrived) = (self.clone(), node.clone());
        let _asking = self.env().tasks.spawn(async move { this.watch_reachability(&arrived).await });
        loop {
            sleep(self.0.config.settings.review_interval).await;
            // A running node does not read its identity, so damage would otherwise stay until a restart or a recovery.
            let held = saved.lock().await;
            self.repair_identity(held.identity.clone()).await;
            drop(held);
            let _ = timeout(LOG_TIMEOUT, self.correct_registration(node)).await;
        }
    }

    /// Does for a log that goes while the node runs what [`Bootstrap::note_if_log_is_gone`] does at a start: the folder
    /// is marked until a quorum has answered.
    async fn note_lost_logs(&self, node: &Node, saved: &Mutex<SavedIdentity>) -> Infallible {
        let log = node.log();
        loop {
            log.log_is_lost().await;
            let mut held = saved.lock().await;
            (held.identity.has_lost_log, held.is_loss_new) = (true, true);
            self.save_until_done(&held.identity, "that this folder has lost its log").await;
            drop(held);
            log.go_on_after_loss();

            let (point, _) = tokio::select! {
                biased;
                () = log.log_is_lost() => continue,
                confirmed = confirmed_layout(log) => confirmed,
            };
            let mut held = saved.lock().await;
            held.identity.known_commit = held.identity.known_commit.max(point.commit);
            (held.identity.has_lost_log, held.is_loss_new) = (false, false);
            self.save_until_done(&held.identity, "that a quorum has answered this node").await;
        }
    }

    /// Keeps the folder's format at the cluster's.
    async fn follow_upgrades(&self, node: &Node, saved: &Mutex<SavedIdentity>) -> Infallible {
        let (mut layouts, mut format) = (node.log().watch_layout(), node.identity().format);
        loop {
            format =
                layouts.wait_for(|it| it.format > format).await.expect("the log holds the sender").format;
            let mut held = saved.lock().await;
            (held.identity.format, held.identity.is_from_format_12) = (format, false);
            self.save_until_done(&held.identity, "the cluster's format").await;
            self.enter_format(format);
            tracing::info!("the cluster is in format {format}");
        }
    }

    async fn save_until_done(&self, identity: &Identity, news: &str) {
        while let Err(error) = self.save(identity.clone()).await {
            tracing::warn!(%error, "cannot note {news}");
            sleep(self.discovery_pause()).await;
        }
    }

    /// Registers again if the log lists this node at other addresses. A process that this one has replaced may have
    /// asked for that while it started, and the request can arrive at any time.
    async fn correct_registration(&self, node: &Node) {
        let me = &self.0.config.me;
        let is_wrong =
            |layout: &Layout| layout.placement.member(me.id).is_some_and(|it| !it.is_same_node(me));
        // If it is this process that has been replaced, it stops when it asks the voters to confirm the layout.
        if is_wrong(&node.log().layout())
            && is_wrong(&confirmed_layout(node.log()).await.1)
            && let Err(error) =
                node.order(&PlacementOrder::Add(me.clone()), Instant::now() + LOG_TIMEOUT).await
        {
            tracing::warn!(%error, "cannot correct this node's addresses in the commit log yet");
        }
    }

    async fn pause_between_samples(&self) {
        let rest = self.env().net.rest_between_samples(super::discovery::SAMPLE_SIZE);
        sleep(rest.max(self.discovery_pause() * PAUSES_PER_CENSUS)).await;
    }

    /// Has a seed register this node, for as long as it has not managed that by itself.
    async fn seek_introduction(&self, node: &Node, saved: &Mutex<SavedIdentity>) -> Infallible {
        let identity = node.identity();
        node.until_served().await;
        loop {
            self.pause_between_samples().await;
            // A node that is held up by its own disk must not become a member before that disk says what it is.
            drop(saved.lock().await);
            if node.arrival.get().is_some() {
                std::future::pending::<()>().await;
            }
            if let Some(seed) = Census::of_sample(self).await.best_informed(identity.epoch) {
                let _ = self.introduce_through(seed, node, saved).await;
            }
        }
    }

    /// As [`Self::register`] does, this notes that the folder replaces no other before it makes the node a member.
    async fn introduce_through(
        &self,
        seed: hexad_model::NodeId,
        node: &Node,
        saved: &Mutex<SavedIdentity>,
    ) -> Option<()> {
        let net = &self.env().net;
        let introduce = async |has_joined| {
            let request = Introduce { member: self.0.config.me.clone(), has_joined };
            timeout(LOG_TIMEOUT, net.call(seed, request)).await.ok()?.ok()
        };
        // This adds no member, and leaves the seed with a layout that a quorum has just confirmed.
        introduce(true).await?;
        if node.identity().has_joined {
            return Some(());
        }
        let roster = timeout(LOG_TIMEOUT, net.call(seed, super::AskRoster)).await.ok()?.ok()??;
        if !roster.known.contains(&self.env().node) {
            let identity = &mut saved.lock().await.identity;
            identity.is_original = true;
            self.save_until_done(identity, "that this folder replaces no other").await;
            node.log().note_that_folder_replaces_none();
        }
        introduce(false).await
    }

    /// Asks the seeds whenever they may know more than the log: when it is out of reach or does not list them all.
    /// Returns only if they show that this node holds another history than the cluster's.
    async fn watch_seeds(&self, node: &Node) -> Result<Infallible> {
        loop {
            self.pause_between_samples().await;
            let layout = node.log().layout();
            let lists_all = self.other_seeds().iter().all(|&seed| layout.placement.member(seed).is_some());
            if !lists_all || !node.log().status().is_in_touch {
                let census = Census::of_sample(self).await;
                self.check_belongs(node.identity(), &census).await?;
                census.tell_layouts(node);
            }
        }
    }
}
