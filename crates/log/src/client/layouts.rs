//! The newest layout that this node knows, and how it gets newer ones.
//!
//! Every answer from the log names a layout version. A node that is behind asks whoever told it, and gets the
//! changes rather than the whole. Only committed layouts are ever passed on, so any node can be asked. A layout
//! travels, and is saved, with the history that led to it, since its number alone may be another history's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, History, Layout, NodeId, Result};
use hexad_runtime::{Disk, Env, Message, TrafficClass};
use hexad_stored::Stored;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Shared;
use super::history::another_history;
use crate::state::{LayoutChange, voters};

/// So that a node finds the voters when it starts, and so that a recovery without a log knows the hubs.
pub(crate) const LAYOUT_FILE: &str = "log/layout";
const CHANGES_MAX: usize = 64;
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(150);
const WAIT_MAX: Duration = Duration::from_secs(5);
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);
const SAVE_DELAY_MAX: Duration = Duration::from_millis(250);
const SAVE_RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskLayout {
    have: Commit,
    /// If it has heard of this version but has not got it yet, it waits for it.
    wanted: Commit,
    /// The last commit of the caller's history.
    history_through: Commit,
}

#[derive(Serialize, Deserialize)]
enum LayoutReply {
    Changes(Vec<LayoutChange>),
    Whole(Arc<Layout>),
}

impl Message for AskLayout {
    const NAME: &'static str = "log.ask-layout";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
    const IS_NAMED: bool = true;
    /// With the history that leads from the caller's to the newest of those layouts.
    type Reply = (LayoutReply, History);
}

pub(crate) struct Layouts {
    env: Env,
    current: watch::Sender<Arc<Layout>>,
    /// Held while `current` is replaced.
    recent: Mutex<Recent>,
    /// The newest version that it has heard of, and from whom.
    rumour: watch::Sender<(Commit, Option<NodeId>)>,
    /// The version that is not saved yet, because only this folder's log vouches for it. 0 if there is none.
    unconfirmed: watch::Sender<Commit>,
    file: Arc<LayoutFile>,
}

/// What the file holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedLayout {
    pub layout: Arc<Layout>,
    /// Up to the layout's version.
    pub history: History,
}

impl Stored for SavedLayout {
    const KIND: &'static str = "layout";
    const VERSION: u32 = 1;
}

impl SavedLayout {
    /// This blocks.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        disk.read_record(LAYOUT_FILE)
    }

    /// This blocks.
    pub fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_record(LAYOUT_FILE, self)
    }

    /// As [`SavedLayout::read`], but a damaged file counts as none.
    fn read_if_intact(disk: &Disk) -> Result<Option<Self>> {
        match Self::read(disk) {
            Err(error @ Error::Corrupt(_)) => {
                tracing::error!("{error}; asking the founders for the layout instead");
                Ok(None)
            }
            saved => saved,
        }
    }
}

/// The layout on the disk.
struct LayoutFile {
    env: Env,
    /// Held while the file is written, so only by threads that may block.
    writing: Mutex<()>,
    saved: Mutex<Arc<Layout>>,
}

impl LayoutFile {
    fn saved(&self) -> Arc<Layout> {
        self.saved.lock().clone()
    }

    /// Writes `layout`, unless the file is as new. This blocks.
    fn save(&self, layout: Arc<Layout>) -> Result<()> {
        let _writing = self.writing.lock();
        if layout.version > self.saved().version {
            self.write(layout.clone())?;
            *self.saved.lock() = layout;
        }
        Ok(())
    }

    fn write(&self, layout: Arc<Layout>) -> Result<()> {
        let history = self.env.net.forks().with_history(|own| own.up_to(layout.version));
        SavedLayout { layout, history }.write(&self.env.disk)
    }

    /// Writes the file again if it is damaged or unreadable. This blocks.
    fn scrub(&self) {
        let _writing = self.writing.lock();
        if let Err(error @ Error::Corrupt(_)) = SavedLayout::read(&self.env.disk.with_unreadable_as_damage())
        {
            tracing::error!("{error}; writing it again");
            let _ = self.write(self.saved());
        }
    }
}

struct Recent {
    /// The latest changes, which lead up to the current layout.
    changes: VecDeque<LayoutChange>,
    voters: Vec<NodeId>,
}

/// The layout that a node's folder holds, unless it has none or that is damaged. This blocks.
pub fn saved_layout(disk: &Disk) -> Result<Option<Arc<Layout>>> {
    Ok(SavedLayout::read_if_intact(disk)?.map(|saved| saved.layout))
}

/// The history that led to the [saved layout](saved_layout). This blocks.
pub fn saved_history(disk: &Disk) -> Result<Option<History>> {
    Ok(SavedLayout::read_if_intact(disk)?.map(|saved| saved.history))
}

/// Must come before anybody sees `layout`, and sends what its format allows. The error is a reason to stop the node.
fn enter_format(env: &Env, layout: &Layout) -> Result<()> {
    layout.format.check_is_known("the cluster")?;
    env.net.format().raise(layout.format);
    Ok(())
}

impl Layouts {
    pub async fn open(env: &Env, founding: Arc<Layout>) -> Result<Self> {
        env.retry_io(|disk| disk.create_dir("log")).await?;
        let saved = env.read_repairable(SavedLayout::read_if_intact).await?;
        saved.iter().try_for_each(|saved| env.net.forks().learn_from_folder(&saved.history))?;
        let layout = saved.map_or_else(|| founding.clone(), |saved| saved.layout);
        enter_format(env, &layout)?;
        for member in founding.placement.members().iter().chain(layout.placement.members()) {
            env.net.set_address(member.id, &member.peer_address);
        }
        Ok(Self {
            env: env.clone(),
            recent: Mutex::new(Recent { changes: VecDeque::new(), voters: voters(&layout) }),
            current: watch::Sender::new(layout.clone()),
            rumour: watch::Sender::default(),
            unconfirmed: watch::Sender::default(),
            file: Arc::new(LayoutFile {
                env: env.clone(),
                writing: Mutex::default(),
                saved: Mutex::new(layout),
            }),
        })
    }

    pub fn current(&self) -> Arc<Layout> {
        self.current.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Layout>> {
        self.current.subscribe()
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.recent.lock().voters.clone()
    }

    /// Takes `layout` if it is newer.
    pub fn adopt(&self, layout: Arc<Layout>) {
        self.replace(layout, None);
    }

    /// As [`Layouts::adopt`], for the layout in a log that has just been opened. The folder may be another history's, so
    /// this layout is saved only once it is [confirmed](Self::confirm).
    pub fn adopt_unconfirmed(&self, layout: Arc<Layout>) {
        if layout.version > self.current().version {
            self.unconfirmed.send_replace(layout.version);
            self.adopt(layout);
        }
    }

    /// Says that the other voters have the same history.
    pub fn confirm(&self) {
        self.unconfirmed.send_if_modified(|version| std::mem::take(version) != 0);
    }

    /// As [`Layouts::adopt`], for the layout that `change` made.
    pub fn advance(&self, change: LayoutChange, layout: Arc<Layout>) {
        self.replace(layout, Some(change));
    }

    fn replace(&self, layout: Arc<Layout>, change: Option<LayoutChange>) {
        let mut recent = self.recent.lock();
        let old = self.current();
        if layout.version <= old.version {
            return;
        }
        if let Err(error) = enter_format(&self.env, &layout) {
            // Halting drops tasks, which may hold anything.
            drop(recent);
            return self.env.halt(error);
        }
        match change.filter(|change| change.from_version == old.version) {
            Some(change) => recent.changes.push_back(change),
            None => recent.changes.clear(),
        }
        if recent.changes.len() > CHANGES_MAX {
            recent.changes.pop_front();
        }
        if !Arc::ptr_eq(&old.placement, &layout.placement) {
            let changed =
                layout.placement.members().iter().filter(|it| old.placement.member(it.id) != Some(it));
            changed.for_each(|member| self.env.net.set_address(member.id, &member.peer_address));
            recent.voters = voters(&layout);
        }
        self.current.send_replace(layout);
    }

    pub fn hear_of(&self, version: Commit, from: NodeId) {
        self.want(version, Some(from));
    }

    fn want(&self, version: Commit, from: Option<NodeId>) {
        if version > self.current.borrow().version {
            self.rumour.send_if_modified(|rumour| {
                let is_news = version > rumour.0;
                if is_news || (version == rumour.0 && from.is_some()) {
                    *rumour = (version, from);
                }
                is_news
            });
        }
    }

    pub async fn at_least(&self, version: Commit) -> Result<Arc<Layout>> {
        let current = self.current();
        if current.version >= version {
            return Ok(current);
        }
        self.want(version, None);
        match timeout(WAIT_MAX, self.watch().wait_for(|layout| layout.version >= version)).await {
            Ok(Ok(layout)) => Ok(layout.clone()),
            _ => Err(Error::Unavailable(format!("no voter of the commit log sent layout {version}"))),
        }
    }

    pub fn rumoured_version(&self) -> Commit {
        self.rumour.borrow().0
    }

    /// Asks some member, for when none of the voters that this node knows of answers. All may have been replaced.
    pub async fn look_around(&self) {
        let member = self.env.random.choose(self.current().placement.members()).map(|member| member.id);
        if let Some(member) = member {
            let _ = timeout(WAIT_MAX, self.ask(member, 0)).await;
        }
    }

    async fn ask(&self, node: NodeId, wanted: Commit) -> Result<()> {
        let forks = self.env.net.forks();
        let ask = AskLayout {
            have: self.current().version,
            wanted,
            history_through: forks.with_history(History::through),
        };
        let (reply, history) = self.env.net.call(node, ask).await?;
        forks.learn(&history).map_err(|fork| another_history(node, fork))?;
        match reply {
            LayoutReply::Whole(layout) => self.adopt(layout),
            LayoutReply::Changes(changes) => {
                for change in changes {
                    let current = self.current();
                    if change.from_version == current.version {
                        let layout = Arc::new(change.apply(&current));
                        self.advance(change, layout);
                    }
                }
            }
        }
        Ok(())
    }

    async fn answer(&self, AskLayout { have, wanted, history_through }: AskLayout) -> (LayoutReply, History) {
        if wanted <= self.rumour.borrow().0 {
            let _ = self.at_least(wanted).await;
        }
        let (recent, current) = (self.recent.lock(), self.current.borrow());
        let reply = match recent.changes.iter().position(|change| change.from_version == have) {
            _ if have >= current.version => LayoutReply::Changes(Vec::new()),
            Some(first) => LayoutReply::Changes(recent.changes.range(first..).cloned().collect()),
            None => LayoutReply::Whole(current.clone()),
        };
        (reply, self.env.net.forks().with_history(|own| own.up_to(current.version).since(history_through)))
    }

    /// Whether the current layout differs from the saved one only in replicas and loads.
    fn is_saved_in_essence(&self) -> bool {
        let (saved, layout) = (self.file.saved(), self.current());
        layout.placement.shards().len() == saved.placement.shards().len()
            && layout.hubs == saved.hubs
            && layout.tokens == saved.tokens
            && layout.revoked == saved.revoked
            && layout.is_protected == saved.is_protected
            && layout.access == saved.access
            && layout.prefixes == saved.prefixes
            && layout.timeline == saved.timeline
            && layout.placement.members() == saved.placement.members()
            && layout.placement.given_up == saved.placement.given_up
    }

    /// Puts the current layout on the disk, unless it is there.
    pub async fn save(&self) -> Result<()> {
        let (file, layout) = (self.file.clone(), self.current());
        if layout.version == file.saved().version {
            return Ok(());
        }
        self.env.tasks.blocking(move || file.save(layout)).await
    }

    /// Puts the current layout on the disk, unless that has `version` or a later one. This blocks.
    pub fn save_unless_at(&self, version: Commit) -> Result<()> {
        if self.file.saved().version >= version { Ok(()) } else { self.file.save(self.current()) }
    }
}

pub(super) fn start(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |_, ask: AskLayout| {
        let node = node.clone();
        async move { Ok(node.layouts.answer(ask).await) }
    });
    shared.env.tasks.spawn_essential(chase_rumours(shared.clone())).detach();
    shared.env.tasks.spawn_essential(keep_saved(shared.clone())).detach();
    shared.env.tasks.spawn_essential(scrub(shared.clone())).detach();
}

async fn chase_rumours(shared: Arc<Shared>) {
    let layouts = &shared.layouts;
    let mut rumours = layouts.rumour.subscribe();
    let mut patience = FIRST_ANSWER_TIMEOUT;
    loop {
        let (wanted, teller) = *rumours.borrow_and_update();
        if wanted <= layouts.current().version {
            patience = FIRST_ANSWER_TIMEOUT;
            let _ = rumours.changed().await;
            continue;
        }
        let mut sources = layouts.voters();
        shared.env.random.shuffle(&mut sources);
        for source in teller.into_iter().chain(sources) {
            if layouts.current().version < wanted {
                let _ = timeout(patience, layouts.ask(source, wanted)).await;
            }
        }
        if layouts.current().version < wanted {
            patience = (patience * 2).min(WAIT_MAX);
            sleep(shared.retry_pause()).await;
        }
    }
}

async fn keep_saved(shared: Arc<Shared>) {
    let (mut layouts, mut unconfirmed) = (shared.layouts.watch(), shared.layouts.unconfirmed.subscribe());
    loop {
        // Replicas and loads change in bursts, so those changes are saved together. A store that syncs in the
        // meantime has the layout saved at once.
        let due = Instant::now() + SAVE_DELAY_MAX;
        while shared.layouts.is_saved_in_essence() && timeout_at(due, layouts.changed()).await.is_ok() {}
        if *unconfirmed.borrow_and_update() == shared.layouts.current().version {
            tokio::select! {
                biased;
                _ = unconfirmed.changed() => continue,
                _ = layouts.changed() => continue,
            }
        }
        match shared.layouts.save().await {
            Ok(()) => drop(layouts.changed().await),
            Err(error) => {
                tracing::warn!("the layout cannot be saved: {error}");
                sleep(SAVE_RETRY_PAUSE).await;
            }
        }
    }
}

/// The layout and the incarnations are otherwise read only at a start, when there is no copy in memory to mend from.
async fn scrub(shared: Arc<Shared>) {
    loop {
        sleep(SCRUB_INTERVAL).await;
        shared.incarnations.scrub().await;
        let file = shared.layouts.file.clone();
        shared.env.tasks.blocking(move || file.scrub()).await;
    }
}
