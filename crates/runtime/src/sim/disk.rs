//! A disk in memory that keeps only the promises of [`Disk`], and fails on demand.
//!
//! Changes to names go into a journal. Syncing a folder secures the changes that touch it; a power cut keeps
//! those, and of the others none, or those up to a random point, or any: POSIX promises no order.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::Delays;
use super::inode::Inode;
use super::page_cache::PageCache;
use crate::disk::{Access, Call, FileId, Health, OpenFile, Volume};
use crate::{Disk, Random, Tasks};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
/// Older changes become durable by themselves, as a kernel writes them back in the end.
const JOURNAL_LEN_MAX: usize = 256;

type FolderId = u64;
const ROOT: FolderId = 0;
type Name = (FolderId, String);
type Names = BTreeMap<Name, Entry>;

#[derive(Clone)]
enum Entry {
    Folder(FolderId),
    File(Arc<Mutex<Inode>>),
}

/// Names that are set or removed together.
struct Change {
    edits: Vec<(Name, Option<Entry>)>,
    is_synced: bool,
}

impl Change {
    fn apply(&self, names: &mut Names) {
        for (name, entry) in &self.edits {
            match entry {
                Some(entry) => names.insert(name.clone(), entry.clone()),
                None => names.remove(name),
            };
        }
    }
}

/// Which reads of a simulated disk fail with an I/O error. Opening, listing and measuring count as reads.
#[derive(Debug, Clone, PartialEq)]
pub enum ReadFaults {
    None,
    /// Each fails with this probability.
    Random(f64),
    /// One fails, after this many have succeeded.
    OnceAfter(u64),
    /// The contents of the file that has this path now cannot be read, as with a bad sector.
    File(String),
}

#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

/// A copy of a whole disk, to be restored later.
#[derive(Default)]
pub struct DiskImage(Names);

struct State {
    random: Random,
    delays: Delays,
    names: Names,
    /// The names as they were before the journal's changes.
    durable_names: Names,
    journal: VecDeque<Change>,
    last_folder: FolderId,
    /// One for each time that a file was opened, which dies when it is closed.
    handles: Vec<Weak<Arc<Mutex<Inode>>>>,
    /// Handles from earlier mounts fail: a dead process cleans nothing up.
    mount: u64,
    process: Option<Tasks>,
    /// As the latest process sees it.
    health: Arc<Health>,
    /// Stands for the calls that block while the disk is stalled.
    blocked_call: Option<Call>,
    capacity_bytes: Option<u64>,
    open_files_max: Option<u64>,
    file_bytes_max: Option<usize>,
    syncs_fail: bool,
    read_faults: ReadFaults,
    writes_until_death: Option<u64>,
    page_cache: Option<PageCache>,
}

impl SimDisk {
    pub(super) fn new(random: Random) -> Self {
        Self(Arc::new(Mutex::new(State {
            delays: Delays::new(random.fork()),
            random,
            names: Names::new(),
            durable_names: Names::new(),
            journal: VecDeque::new(),
            last_folder: ROOT,
            handles: Vec::new(),
            mount: 0,
            process: None,
            health: Arc::default(),
            blocked_call: None,
            capacity_bytes: None,
            open_files_max: None,
            file_bytes_max: None,
            syncs_fail: false,
            read_faults: ReadFaults::None,
            writes_until_death: None,
            page_cache: None,
        })))
    }

    pub(super) fn mount(&self, process: &Tasks) -> Disk {
        let mut state = self.0.lock();
        state.process = Some(process.clone());
        let disk = Disk::of(Mount { disk: self.clone(), number: state.mount });
        state.health = disk.health().clone();
        disk
    }

    pub(super) fn delays(&self) -> Delays {
        self.0.lock().delays.clone()
    }

    pub(super) fn unmount(&self) {
        let mut state = self.0.lock();
        state.mount += 1;
        state.process = None;
        state.writes_until_death = None;
    }

    pub(super) fn lose_power(&self) {
        let state = &mut *self.0.lock();
        let kept =
            if state.random.chance(0.5) { 0 } else { state.random.below(state.journal.len() as u64 + 1) };
        let is_ordered = state.random.chance(0.5);
        for (index, change) in (0..).zip(state.journal.drain(..)) {
            if change.is_synced || if is_ordered { index < kept } else { state.random.chance(0.5) } {
                change.apply(&mut state.durable_names);
            }
        }
        state.names = state.durable_names.clone();
        for (_, inode) in state.files() {
            inode.lock().lose_power(&state.random);
        }
    }

    /// Stops the node's process just before its `writes`-th write or sync from now, counting from 0. That
    /// reaches the moments between two steps of one synchronous function. Follow it with a kill or a crash.
    pub fn stop_process_after(&self, writes: u64) {
        self.0.lock().writes_until_death = Some(writes);
    }

    /// Makes some of the node's blocking work take up to `longest`; `None` ends that.
    pub fn slow_down(&self, longest: Option<Duration>) {
        self.delays().set_longest(longest);
    }

    /// While stalled, none of the running node's blocking work ends.
    pub fn stall(&self, is_stalled: bool) {
        let mut state = self.0.lock();
        state.delays.set_stalled(is_stalled);
        state.blocked_call = is_stalled.then(|| state.health.begin(Access::Write));
    }

    /// As [`SimDisk::stall`], but the disk is well: the work waits for a core.
    pub fn starve(&self, is_starved: bool) {
        self.delays().set_stalled(is_starved);
    }

    pub fn fail_syncs(&self, fail: bool) {
        self.0.lock().syncs_fail = fail;
    }

    /// Replaces the read faults, and returns those that were still in force.
    pub fn fail_reads(&self, faults: ReadFaults) -> ReadFaults {
        let mut state = self.0.lock();
        state.files().iter().for_each(|(_, inode)| inode.lock().is_unreadable = false);
        if let ReadFaults::File(path) = &faults
            && let Ok(inode) = state.file(Path::new(path))
        {
            inode.lock().is_unreadable = true;
        }
        std::mem::replace(&mut state.read_faults, faults)
    }

    /// The path and contents of every file.
    pub fn contents(&self) -> BTreeMap<String, Vec<u8>> {
        self.0.lock().files().into_iter().map(|(path, inode)| (path, inode.lock().bytes.clone())).collect()
    }

    /// Changes the contents of a file in place, durably. False if it is missing.
    pub fn edit(&self, path: impl AsRef<Path>, edit: impl FnOnce(&mut Vec<u8>)) -> bool {
        let Ok(inode) = self.0.lock().file(path.as_ref()) else { return false };
        let mut bytes = inode.lock().bytes.clone();
        edit(&mut bytes);
        *inode.lock() = Inode::synced(bytes);
        true
    }

    /// Appends fail once the files take this much.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Sets the limit that the node is told of. It is not enforced.
    pub fn set_open_files_max(&self, files: Option<u64>) {
        self.0.lock().open_files_max = files;
    }

    /// Appends fail if they would make a file longer than this, as under `ulimit -f`. The disk still seems to have room.
    pub fn set_file_bytes_max(&self, bytes: Option<usize>) {
        self.0.lock().file_bytes_max = bytes;
    }

    /// How many times in sequence `work` would wait for a device, if the operating system had none of the files in memory.
    pub fn count_waits(&self, work: impl FnOnce()) -> usize {
        self.0.lock().page_cache = Some(PageCache::default());
        work();
        self.0.lock().page_cache.take().map_or(0, |cache| cache.waits)
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// As [`SimDisk::used_bytes`], with the files that have lost their names but are still open.
    pub fn held_bytes(&self) -> u64 {
        let state = self.0.lock();
        let open = state.handles.iter().filter_map(|handle| Some(Arc::clone(&*handle.upgrade()?)));
        bytes_of(state.files().into_iter().map(|(_, inode)| inode).chain(open))
    }

    /// The path of every file.
    pub fn files(&self) -> Vec<String> {
        self.0.lock().files().into_iter().map(|(path, _)| path).collect()
    }

    /// Flips a random bit of a file. False if it is missing or empty.
    pub fn corrupt(&self, path: impl AsRef<Path>) -> bool {
        let state = self.0.lock();
        let Ok(inode) = state.file(path.as_ref()) else { return false };
        let Inode { bytes, flips, .. } = &mut *inode.lock();
        if bytes.is_empty() {
            return false;
        }
        let at = state.random.below(bytes.len() as u64) as usize;
        let mask = 1 << state.random.below(8);
        bytes[at] ^= mask;
        flips.push((at, mask));
        true
    }

    /// Undoes all that [`SimDisk::corrupt`] has done to a file, as far as those bytes are still there.
    pub fn undo_corruption(&self, path: impl AsRef<Path>) {
        if let Ok(inode) = self.0.lock().file(path.as_ref()) {
            let Inode { bytes, flips, .. } = &mut *inode.lock();
            for (at, mask) in flips.drain(..) {
                bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= mask);
            }
        }
    }

    /// Whether [`SimDisk::corrupt`] has damaged this file, under whatever name it had then.
    pub fn is_corrupted(&self, path: impl AsRef<Path>) -> bool {
        self.0.lock().file(path.as_ref()).is_ok_and(|inode| !inode.lock().flips.is_empty())
    }

    pub fn image(&self) -> DiskImage {
        DiskImage(deep_copy(&self.0.lock().names))
    }

    /// Rolls the disk back. The node must not be running.
    pub fn restore(&self, image: &DiskImage) {
        let mut state = self.0.lock();
        assert!(state.process.is_none(), "a disk is swapped only while its node is down");
        state.names = deep_copy(&image.0);
        // The image may be of another disk, which has numbered more folders.
        for ((parent, _), entry) in &image.0 {
            let id = if let Entry::Folder(id) = entry { id } else { parent };
            state.last_folder = state.last_folder.max(*id).max(*parent);
        }
        state.durable_names = state.names.clone();
        state.journal.clear();
    }

    /// Empties the disk. The node must not be running.
    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }
}

fn deep_copy(names: &Names) -> Names {
    let copy = |entry: &Entry| match entry {
        Entry::Folder(id) => Entry::Folder(*id),
        Entry::File(inode) => Entry::File(Arc::new(Mutex::new(inode.lock().synced_copy()))),
    };
    names.iter().map(|(name, entry)| (name.clone(), copy(entry))).collect()
}

fn parts(path: &Path) -> impl Iterator<Item = String> {
    path.iter().map(|part| part.to_string_lossy().into_owned()).filter(|part| part != ".")
}

impl State {
    fn entry(&self, path: &Path) -> io::Result<Entry> {
        parts(path).try_fold(Entry::Folder(ROOT), |parent, part| match parent {
            Entry::Folder(id) => self.names.get(&(id, part)).cloned().ok_or(ErrorKind::NotFound.into()),
            Entry::File(_) => Err(ErrorKind::NotADirectory.into()),
        })
    }

    fn folder(&self, path: &Path) -> io::Result<FolderId> {
        match self.entry(path)? {
            Entry::Folder(id) => Ok(id),
            Entry::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn file(&self, path: &Path) -> io::Result<Arc<Mutex<Inode>>> {
        match self.entry(path)? {
            Entry::File(inode) => Ok(inode),
            Entry::Folder(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn name(&self, path: &Path) -> io::Result<Name> {
        let (parent, last) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.folder(parent)?, last.to_string_lossy().into_owned()))
    }

    fn children(&self, folder: FolderId) -> impl Iterator<Item = (&Name, &Entry)> {
        self.names.range((folder, String::new())..(folder + 1, String::new()))
    }

    fn files(&self) -> Vec<(String, Arc<Mutex<Inode>>)> {
        let mut files = Vec::new();
        let mut folders = vec![(String::new(), ROOT)];
        while let Some((prefix, folder)) = folders.pop() {
            for ((_, name), entry) in self.children(folder) {
                match entry {
                    Entry::Folder(id) => folders.push((format!("{prefix}{name}/"), *id)),
                    Entry::File(inode) => files.push((format!("{prefix}{name}"), inode.clone())),
                }
            }
        }
        files
    }

    fn used_bytes(&self) -> u64 {
        bytes_of(self.files().into_iter().map(|(_, inode)| inode))
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(DEFAULT_CAPACITY_BYTES, |bytes| bytes.saturating_sub(self.used_bytes()))
    }

    fn add(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        let name = self.name(path)?;
        if self.names.contains_key(&name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.change(vec![(name, Some(entry))]);
        Ok(())
    }

    fn empty_folder(&mut self, folder: FolderId) {
        let children: Vec<_> =
            self.children(folder).map(|(name, entry)| (name.clone(), entry.clone())).collect();
        for (name, entry) in children {
            if let Entry::Folder(id) = entry {
                self.empty_folder(id);
            }
            self.change(vec![(name, None)]);
        }
    }

    fn change(&mut self, edits: Vec<(Name, Option<Entry>)>) {
        let change = Change { edits, is_synced: false };
        change.apply(&mut self.names);
        self.journal.push_back(change);
        if self.journal.len() > JOURNAL_LEN_MAX {
            self.journal.pop_front().expect("it is long").apply(&mut self.durable_names);
        }
    }
}

/// The disk as one process sees it.
#[derive(Clone)]
struct Mount {
    disk: SimDisk,
    number: u64,
}

impl Mount {
    fn to_read(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.if_alive()?;
        let fails = match state.read_faults {
            ReadFaults::None | ReadFaults::File(_) => false,
            ReadFaults::Random(probability) => state.random.chance(probability),
            ReadFaults::OnceAfter(reads) => {
                state.read_faults = reads.checked_sub(1).map_or(ReadFaults::None, ReadFaults::OnceAfter);
                reads == 0
            }
        };
        if fails { Err(io_error()) } else { Ok(state) }
    }

    fn if_alive(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.mount == self.number { Ok(state) } else { Err(io::Error::other("the process is dead")) }
    }

    fn to_write(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.if_alive()?;
        if state.writes_until_death == Some(0) {
            state.mount += 1;
            state.process.iter().for_each(Tasks::shutdown);
            return Err(io::Error::other("the process is dead"));
        }
        state.writes_until_death = state.writes_until_death.map(|writes| writes - 1);
        Ok(state)
    }

    fn handle(&self, inode: Arc<Mutex<Inode>>) -> Box<dyn OpenFile> {
        let (inode, handles) = (Arc::new(inode), &mut self.disk.0.lock().handles);
        handles.retain(|handle| handle.strong_count() > 0);
        handles.push(Arc::downgrade(&inode));
        Box::new(Handle { mount: self.clone(), inode })
    }
}

fn id_of(inode: &Arc<Mutex<Inode>>) -> FileId {
    FileId { device: 0, inode: Arc::as_ptr(inode).addr() as u64 }
}

fn io_error() -> io::Error {
    io::Error::other("input/output error")
}

impl Volume for Mount {
    fn create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        let inode = Arc::<Mutex<Inode>>::default();
        self.to_write()?.add(path, Entry::File(inode.clone()))?;
        Ok(self.handle(inode))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        let inode = self.to_read()?.file(path)?;
        Ok(self.handle(inode))
    }

    fn open_read_only(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        self.open(path)
    }

    fn is_dir(&self, path: &Path) -> io::Result<bool> {
        Ok(matches!(self.to_read()?.entry(path)?, Entry::Folder(_)))
    }

    /// No read fault strikes this, since a kernel has the names of files that are in use in its cache.
    fn file_id(&self, path: &Path) -> io::Result<FileId> {
        Ok(id_of(&self.if_alive()?.file(path)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.to_write()?;
        let entry = state.entry(from)?;
        if state.folder(to).is_ok_and(|id| state.children(id).next().is_some()) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        if matches!(entry, Entry::File(_)) && state.folder(to).is_ok() {
            return Err(ErrorKind::IsADirectory.into());
        }
        let edits = vec![(state.name(from)?, None), (state.name(to)?, Some(entry))];
        state.change(edits);
        Ok(())
    }

    fn overwrite(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        // In two steps, so that a crash or a failed sync tears it.
        for part in [&bytes[..bytes.len() / 2], bytes] {
            let state = self.to_write()?;
            state.file(path)?.lock().overwrite(part);
            if state.syncs_fail {
                return Err(io_error());
            }
        }
        Ok(())
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.to_write()?;
        let inode = state.file(from)?;
        state.add(to, Entry::File(inode))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.to_write()?;
        state.file(path)?;
        let name = state.name(path)?;
        state.change(vec![(name, None)]);
        Ok(())
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        let mut state = self.to_write()?;
        let (folder, name) = (state.folder(path)?, state.name(path)?);
        state.empty_folder(folder);
        state.change(vec![(name, None)]);
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.to_read()?;
        Ok(state.children(state.folder(path)?).map(|((_, name), _)| name.clone()).collect())
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let mut state = self.to_write()?;
        let missing: Vec<_> = path.ancestors().take_while(|folder| state.folder(folder).is_err()).collect();
        for folder in missing.into_iter().rev() {
            state.last_folder += 1;
            let entry = Entry::Folder(state.last_folder);
            state.add(folder, entry)?;
        }
        Ok(())
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.to_write()?;
        let folder = state.folder(path)?;
        if state.syncs_fail {
            return Err(io_error());
        }
        for change in &mut state.journal {
            change.is_synced |= change.edits.iter().any(|((parent, _), _)| *parent == folder);
        }
        while let Some(change) = state.journal.pop_front_if(|change| change.is_synced) {
            change.apply(&mut state.durable_names);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.to_read()?.free_bytes())
    }

    fn open_files_max(&self) -> Option<u64> {
        self.disk.0.lock().open_files_max
    }
}

/// A file with several names counts once.
fn bytes_of(inodes: impl Iterator<Item = Arc<Mutex<Inode>>>) -> u64 {
    let distinct = BTreeMap::from_iter(inodes.map(|inode| (Arc::as_ptr(&inode), inode)));
    distinct.values().map(|inode| inode.lock().used_bytes()).sum()
}

struct Handle {
    mount: Mount,
    #[expect(
        clippy::redundant_allocation,
        reason = "the disk watches the outer count to see the handle close"
    )]
    inode: Arc<Arc<Mutex<Inode>>>,
}

impl OpenFile for Handle {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut state, range) = (self.mount.to_read()?, offset..offset + buffer.len() as u64);
        state.page_cache.iter_mut().for_each(|cache| cache.read(id_of(&self.inode), range.clone()));
        let inode = self.inode.lock();
        if inode.is_unreadable {
            return Err(io_error());
        }
        let bytes = inode.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_ahead(&self, bytes: std::ops::Range<u64>) {
        if let Some(cache) = &mut self.mount.disk.0.lock().page_cache {
            cache.read_ahead(id_of(&self.inode), bytes);
        }
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let state = self.mount.to_write()?;
        let free_bytes = state.free_bytes();
        let mut inode = self.inode.lock();
        if state.file_bytes_max.is_some_and(|max| inode.bytes.len() + bytes.len() > max) {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let own_bytes = inode.used_bytes() - inode.bytes.len() as u64;
        let fitting = (free_bytes + own_bytes).min(bytes.len() as u64) as usize;
        inode.bytes.extend_from_slice(&bytes[..fitting]);
        if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        if self.mount.to_write()?.syncs_fail {
            self.inode.lock().fail_sync();
            return Err(io_error());
        }
        self.inode.lock().sync();
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        let _state = self.mount.to_read()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn id(&self) -> io::Result<FileId> {
        Ok(id_of(&self.inode))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let _state = self.mount.to_write()?;
        self.inode.lock().truncate(len as usize);
        Ok(())
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        let state = self.mount.to_write()?;
        let free_bytes = state.free_bytes();
        let mut inode = self.inode.lock();
        // As on a real disk, a failure keeps the room that there was.
        let fitting = len.min(inode.used_bytes() + free_bytes);
        inode.allocated_len = inode.allocated_len.max(fitting as usize);
        if fitting < len { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
