//! A node's folder: synchronous, with paths relative to its root, and files that mostly only grow at the end.
//!
//! The rules are POSIX's at their weakest, and the simulated disk holds code to them. A file's bytes survive
//! a power cut only after [`File::sync`]; its name (after a create, rename, link or remove) only after
//! [`Disk::sync_dir`] on its folder. After a failed sync, what was unsynced may be gone for good, even if a
//! later sync succeeds.
//!
//! An I/O error is [`Error::Disk`], and is never taken to mean that a file is missing. It means that one is damaged only
//! through [`Disk::with_unreadable_as_damage`].

mod health;
mod in_memory;
mod lock;
mod quota;
mod records;
mod scratch;
mod watched;

use std::fs::{DirBuilder, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use hexad_model::{Error, Result};

pub use self::health::DiskSickness;
pub(crate) use self::health::{Access, Call, Health};
pub use self::lock::DiskMutex;
pub use self::quota::DiskQuota;
pub use self::scratch::ScratchFile;
use self::watched::Watched;
use crate::ActiveFormat;

/// How often a read must fail in a row before it [counts as damage](Disk::with_unreadable_as_damage).
const READ_TRIES: usize = 3;

/// Tells one file from all others, for as long as it is open or has a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileId {
    pub device: u64,
    pub inode: u64,
}

impl From<rustix::fs::Stat> for FileId {
    fn from(stat: rustix::fs::Stat) -> Self {
        // The types of these fields differ between platforms.
        Self { device: stat.st_dev as _, inode: stat.st_ino as _ }
    }
}

/// What a real or a simulated disk must do.
pub(crate) trait Volume: Send + Sync {
    fn create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    fn open_read_only(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    /// Fails with [`ErrorKind::NotFound`] if nothing has that name.
    fn is_dir(&self, path: &Path) -> io::Result<bool>;
    fn file_id(&self, path: &Path) -> io::Result<FileId>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn overwrite(&self, path: &Path, bytes: &[u8]) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn remove_dir(&self, path: &Path) -> io::Result<()>;
    fn list(&self, path: &Path) -> io::Result<Vec<String>>;
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    fn sync_dir(&self, path: &Path) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;
    fn free_bytes_for_new_files(&self) -> io::Result<u64> {
        self.free_bytes()
    }
    fn free_bytes_in(&self, _folder: &Path) -> io::Result<u64> {
        self.free_bytes()
    }
    fn open_files_max(&self) -> Option<u64>;
}

pub(crate) trait OpenFile: Send + Sync {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn try_read_at(&self, mut offset: u64, buffers: &mut [IoSliceMut<'_>]) -> bool {
        buffers.iter_mut().all(|buffer| {
            offset += buffer.len() as u64;
            self.read_at(offset - buffer.len() as u64, buffer).is_ok()
        })
    }
    fn expect_random_reads(&self) {}
    fn read_ahead(&self, _bytes: Range<u64>) {}
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn len(&self) -> io::Result<u64>;
    fn id(&self) -> io::Result<FileId>;
    fn truncate(&self, len: u64) -> io::Result<()>;
    fn allocate(&self, _len: u64) -> io::Result<()> {
        Ok(())
    }
}

/// A node's folder, or a folder within it.
#[derive(Clone)]
pub struct Disk {
    volume: Watched<Arc<dyn Volume>>,
    /// Where this handle's paths begin, within the volume.
    root: PathBuf,
    /// What errors call the top of the volume, whose path within it is empty.
    top: Arc<Path>,
    is_read_only: bool,
    is_unreadable_damage: bool,
    format: ActiveFormat,
    /// How many [`ScratchFile`]s hold a descriptor.
    open_scratch_files: Arc<AtomicU64>,
    quota: Option<Arc<DiskQuota>>,
}

impl Disk {
    pub(crate) fn of(volume: impl Volume + 'static) -> Self {
        let top = Path::new(".").into();
        Self {
            volume: Watched::new(Arc::new(volume)),
            root: PathBuf::new(),
            top,
            is_read_only: false,
            is_unreadable_damage: false,
            format: ActiveFormat::default(),
            open_scratch_files: Arc::default(),
            quota: None,
        }
    }

    fn of_folder(folder: Folder) -> Self {
        Self { top: folder.root.as_path().into(), ..Self::of(folder) }
    }

    /// The name of a folder in an error.
    fn shown<'a>(&'a self, folder: &'a Path) -> &'a Path {
        if folder.as_os_str().is_empty() { &self.top } else { folder }
    }

    pub(crate) fn health(&self) -> &Arc<Health> {
        &self.volume.health
    }

    /// The format that new files are written in. Raise it only when the folder's identity names that format, which keeps
    /// older builds out.
    pub fn format(&self) -> &ActiveFormat {
        &self.format
    }

    /// A real folder, which is made if it is missing.
    pub fn new(root: impl AsRef<Path>) -> Result<Self> {
        Ok(Self::of_folder(Folder::open(root.as_ref())?))
    }

    /// As [`Disk::new`], but it fails if the folder is locked, and locks it until the last clone is dropped.
    pub fn exclusive(root: impl AsRef<Path>) -> Result<Self> {
        let folder = Folder::open(root.as_ref())?;
        match folder.handle.try_lock() {
            Ok(()) => Ok(Self::of_folder(folder)),
            Err(TryLockError::WouldBlock) => {
                Err(Error::Invalid(format!("{} is in use by another process", folder.root.display())))
            }
            Err(TryLockError::Error(error)) => Err(failed("lock", &folder.root)(error)),
        }
    }

    /// A handle through which every change fails, for code that must only look.
    pub fn read_only(&self) -> Self {
        Self { is_read_only: true, ..self.clone() }
    }

    /// A handle through which bytes that fail to be read again and again, as on a bad sector, are [`Error::Corrupt`]. It is
    /// for files that are repaired from elsewhere. What it cannot read still shows nothing.
    pub fn with_unreadable_as_damage(&self) -> Self {
        Self { is_unreadable_damage: true, ..self.clone() }
    }

    /// A handle for files that queries write and wait for. See [`Disk::query_stall`].
    pub fn for_spills(&self) -> Self {
        let mut disk = self.clone();
        disk.volume.writes = Access::Spill;
        disk
    }

    /// A handle whose appends fail beyond the `quota`.
    pub fn with_quota(&self, quota: Arc<DiskQuota>) -> Self {
        Self { quota: Some(quota), ..self.clone() }
    }

    /// A handle whose paths are relative to `folder`.
    pub fn within(&self, folder: impl AsRef<Path>) -> Self {
        Self { root: self.root.join(folder), ..self.clone() }
    }

    fn writable(&self) -> Result<&dyn Volume> {
        if self.is_read_only {
            return Err(Error::Internal("a folder that was opened read-only cannot be changed".into()));
        }
        Ok(&self.volume)
    }

    /// Makes an empty file, in place of any of that name. Hard links to the old one keep its contents.
    pub fn create(&self, path: impl AsRef<Path>) -> Result<File> {
        self.remove(&path)?;
        let path = self.root.join(path);
        Ok(File {
            open: self.writable()?.create(&path).map_err(failed("create", &path))?,
            path,
            quota: self.quota.clone(),
            is_unreadable_damage: self.is_unreadable_damage,
        })
    }

    /// Opens a file for reading and, unless this handle is read-only, for appending.
    pub fn open(&self, path: impl AsRef<Path>) -> Result<File> {
        let path = self.root.join(path);
        Ok(File {
            open: self.open_file(&path).map_err(failed("open", &path))?,
            path,
            quota: self.quota.clone(),
            is_unreadable_damage: self.is_unreadable_damage,
        })
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        if self.is_read_only { self.volume.open_read_only(path) } else { self.volume.open(path) }
    }

    /// Whether there is a file or a folder of that name. If the disk cannot say, that is an error.
    pub fn exists(&self, path: impl AsRef<Path>) -> Result<bool> {
        let path = self.root.join(path);
        unless_missing(self.volume.is_dir(&path).map(|_| true)).map_err(failed("look for", &path))
    }

    /// Fails with [`Error::Corrupt`] if a file that must always be there is not.
    pub fn check_is_there(&self, path: impl AsRef<Path>) -> Result<()> {
        self.expected_file_id(&self.root.join(path)).map(drop)
    }

    /// Fails with [`Error::Corrupt`] unless `file` still has the name that it was opened by. Writes and syncs of an
    /// open file go on succeeding after it has been removed, moved or replaced, but no restart would find them.
    pub fn check_is_in_place(&self, file: &File) -> Result<()> {
        if self.expected_file_id(&file.path)? != file.open.id().map_err(failed("look at", &file.path))? {
            return Err(Error::Corrupt(format!("{} was replaced while in use", file.path.display())));
        }
        Ok(())
    }

    /// Whether two paths are names of one file. Both must be there.
    pub fn is_same_file(&self, one: impl AsRef<Path>, other: impl AsRef<Path>) -> Result<bool> {
        Ok(self.expected_file_id(&self.root.join(one))? == self.expected_file_id(&self.root.join(other))?)
    }

    /// `path` begins at the top of the volume.
    fn expected_file_id(&self, path: &Path) -> Result<FileId> {
        self.volume.file_id(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => {
                Error::Corrupt(format!("{} was removed or moved while in use", path.display()))
            }
            _ => failed("look for", path)(error),
        })
    }

    /// The whole of a small file, or `None` if there is no such file.
    pub fn read(&self, path: impl AsRef<Path>) -> Result<Option<Vec<u8>>> {
        let path = self.root.join(path);
        let open = match self.open_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if self.is_unreadable_damage && is_of_device(&error) => (1..READ_TRIES)
                .find_map(|_| self.open_file(&path).ok())
                .ok_or_else(|| Error::Corrupt(format!("cannot open {}: {error}", path.display())))?,
            open => open.map_err(failed("open", &path))?,
        };
        let file = File { open, path, quota: None, is_unreadable_damage: self.is_unreadable_damage };
        let mut bytes = vec![0; file.len()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// Replaces a small file durably. A crash leaves the old contents or the new, and perhaps `<path>.tmp`.
    pub fn write_atomically(&self, path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        let path = path.as_ref();
        let temporary = path.with_added_extension("tmp");
        let file = self.create(&temporary)?;
        file.append(bytes)?;
        file.sync()?;
        self.rename(&temporary, path)?;
        self.sync_dir(path.parent().unwrap_or(Path::new("")))
    }

    /// Durably replaces the first bytes of a file that exists, under all its names. On most file systems that takes no room.
    /// A crash or an error may leave any mix of the old bytes and the new.
    pub fn overwrite(&self, path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        let path = self.root.join(path);
        self.writable()?.overwrite(&path, bytes).map_err(failed("write", &path))
    }

    /// Renames a file, over any that has the new name, or a folder.
    pub fn rename(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        let (from, to) = (self.root.join(from), self.root.join(to));
        self.writable()?.rename(&from, &to).map_err(failed("rename", &from))?;
        self.quota.iter().for_each(|quota| quota.rename(&from, &to));
        Ok(())
    }

    /// Gives a file a second name.
    pub fn hard_link(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        let (from, to) = (self.root.join(from), self.root.join(to));
        self.writable()?.hard_link(&from, &to).map_err(failed("link", &from))
    }

    /// Copies a file, or a folder with everything in it, by making hard links. The names within a copied folder
    /// are durable when it returns.
    pub fn hard_link_all(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        let (from, to) = (from.as_ref(), to.as_ref());
        if !self.volume.is_dir(&self.root.join(from)).map_err(failed("look for", from))? {
            return self.hard_link(from, to);
        }
        self.create_dir(to)?;
        for name in self.list(from)? {
            self.hard_link_all(from.join(&name), to.join(&name))?;
        }
        self.sync_dir(to)
    }

    /// Removes a file, if it is there. Those who have it open can still read it.
    pub fn remove(&self, path: impl AsRef<Path>) -> Result<()> {
        let path = self.root.join(path);
        unless_missing(self.writable()?.remove(&path)).map_err(failed("remove", &path))?;
        self.quota.iter().for_each(|quota| quota.release(&path));
        Ok(())
    }

    /// Removes a folder with everything in it, if it is there.
    pub fn remove_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        let path = self.root.join(path);
        unless_missing(self.writable()?.remove_dir(&path)).map_err(failed("remove", &path))?;
        self.quota.iter().for_each(|quota| quota.release(&path));
        Ok(())
    }

    /// The names in a folder, sorted; none if it is missing. The root is `""`.
    pub fn list(&self, path: impl AsRef<Path>) -> Result<Vec<String>> {
        let path = self.root.join(path);
        let mut names = unless_missing(self.volume.list(&path)).map_err(failed("list", self.shown(&path)))?;
        names.sort();
        Ok(names)
    }

    /// Makes a folder and its parents, durably, if they are missing.
    pub fn create_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        let (volume, path) = (self.writable()?, self.root.join(path));
        volume.create_dir(&path).map_err(failed("create", &path))?;
        path.ancestors()
            .skip(1)
            .try_for_each(|parent| volume.sync_dir(parent).map_err(failed("sync", self.shown(parent))))
    }

    /// Makes the names in a folder durable.
    pub fn sync_dir(&self, path: impl AsRef<Path>) -> Result<()> {
        let path = self.root.join(path);
        self.writable()?.sync_dir(&path).map_err(failed("sync", self.shown(&path)))
    }

    pub fn free_bytes(&self) -> Result<u64> {
        self.volume.free_bytes().map_err(failed("measure", &self.top))
    }

    /// As [`Disk::free_bytes`], for a folder that may have a volume of its own.
    pub fn free_bytes_in(&self, folder: impl AsRef<Path>) -> Result<u64> {
        let path = self.root.join(folder);
        self.volume.free_bytes_in(&path).map_err(failed("measure", self.shown(&path)))
    }

    /// As [`Disk::free_bytes`], but 0 on a disk that is out of inodes, where only old files can grow.
    pub fn free_bytes_for_new_files(&self) -> Result<u64> {
        self.volume.free_bytes_for_new_files().map_err(failed("measure", &self.top))
    }

    /// How many files and sockets the process may have open.
    pub fn open_files_max(&self) -> u64 {
        self.volume.open_files_max().unwrap_or(u64::MAX)
    }
}

/// An open file. Nothing is buffered: each append is a system call.
pub struct File {
    open: Box<dyn OpenFile>,
    path: PathBuf,
    quota: Option<Arc<DiskQuota>>,
    is_unreadable_damage: bool,
}

impl File {
    /// Fills `buffer`. A file that ends too soon is [`Error::Corrupt`], and any other failure [`Error::Disk`], unless it
    /// [counts as damage](Disk::with_unreadable_as_damage).
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        match self.read_once_at(offset, buffer) {
            Err(Error::Disk(why)) if self.is_unreadable_damage => (1..READ_TRIES)
                .find_map(|_| self.read_once_at(offset, buffer).ok())
                .ok_or(Error::Corrupt(why)),
            read => read,
        }
    }

    fn read_once_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let end = offset.saturating_add(buffer.len() as u64);
        self.open.read_at(offset, buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => {
                Error::Corrupt(format!("{} ends before byte {end}", self.path.display()))
            }
            _ => Error::Disk(format!("cannot read {} at byte {offset}: {error}", self.path.display())),
        })
    }

    /// Fills `buffers` from consecutive bytes, if that takes no wait for the device. Otherwise the device starts
    /// on them, so that several reads can be under way before [`File::read_at`] waits for the first. Errors are
    /// left for that to report.
    #[must_use]
    pub fn try_read_at(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]) -> bool {
        self.open.try_read_at(offset, buffers)
    }

    /// Has the operating system fetch only what is read, and what [`File::read_ahead`] names. Left to guess, it
    /// takes two neighbouring reads for a stream, and fetches up to megabytes that push useful pages out.
    pub fn expect_random_reads(&self) {
        self.open.expect_random_reads();
    }

    /// Starts fetching bytes that will be read soon. Only a hint.
    pub fn read_ahead(&self, bytes: Range<u64>) {
        self.open.read_ahead(bytes);
    }

    /// If it fails, a part of `bytes` may have been appended.
    pub fn append(&self, bytes: &[u8]) -> Result<()> {
        self.quota.iter().try_for_each(|quota| quota.charge(&self.path, bytes.len() as u64))?;
        self.open.append(bytes).map_err(failed("write", &self.path))
    }

    pub fn sync(&self) -> Result<()> {
        self.open.sync().map_err(failed("sync", &self.path))
    }

    #[expect(clippy::len_without_is_empty, reason = "as in `std::fs::Metadata`")]
    pub fn len(&self) -> Result<u64> {
        self.open.len().map_err(failed("measure", &self.path))
    }

    pub fn truncate(&self, len: u64) -> Result<()> {
        self.open.truncate(len).map_err(failed("truncate", &self.path))
    }

    /// Takes the room for the file to grow to `len` bytes, so that appends up to there succeed on a full disk. Its
    /// length stays as it is, and a truncation gives the room back. Some file systems cannot do this, and do nothing.
    pub fn allocate(&self, len: u64) -> Result<()> {
        self.open.allocate(len).map_err(failed("make room for", &self.path))
    }

    /// The name that it had when it was opened.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

fn failed(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Disk(format!("cannot {verb} {}: {error}", path.display()))
}

/// As opposed to a lack of descriptors, memory or rights, which says nothing of the file.
fn is_of_device(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

/// Makes a folder's own name durable, and the name of each folder above it. Any of them may be new.
pub fn sync_ancestors(folder: &Path) -> Result<()> {
    let folder = folder.canonicalize().map_err(failed("open", folder))?;
    for parent in folder.ancestors().skip(1) {
        let synced = match std::fs::File::open(parent) {
            Ok(parent) => parent.sync_all(),
            // A folder that may not be read can be synced only with its whole file system.
            Err(_) => std::fs::File::open(&folder).and_then(|folder| Ok(rustix::fs::syncfs(folder)?)),
        };
        match synced {
            // A file system above ours may be one that cannot be written, and has nothing to sync.
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {
            }
            other => other.map_err(failed("sync", parent))?,
        }
    }
    Ok(())
}

struct Folder {
    root: PathBuf,
    handle: std::fs::File,
}

impl Folder {
    fn open(root: &Path) -> Result<Self> {
        // Tokens would mean little if every user of the machine could read the files.
        DirBuilder::new().recursive(true).mode(0o700).create(root).map_err(failed("create", root))?;
        sync_ancestors(root)?;
        Ok(Self { root: root.to_owned(), handle: std::fs::File::open(root).map_err(failed("open", root))? })
    }

    /// Fails unless `root` still leads to the folder that was opened. Otherwise the open files would be in one folder and
    /// new files in another, and neither would be whole. The error is of no kind that means a missing file, since that
    /// would start a repair: the folder counts as a failing disk until it is back.
    fn check_is_at_root(&self) -> io::Result<()> {
        match rustix::fs::stat(&self.root) {
            Ok(found) if FileId::from(found) == self.handle.id()? => Ok(()),
            Ok(_) | Err(rustix::io::Errno::NOENT | rustix::io::Errno::NOTDIR) => Err(io::Error::other(
                format!("the folder {} was moved, removed or replaced while in use", self.root.display()),
            )),
            Err(error) => Err(error.into()),
        }
    }

    /// The whole path of something in this folder, and never in one that has taken its place.
    fn locate(&self, path: &Path) -> io::Result<PathBuf> {
        self.check_is_at_root()?;
        Ok(self.root.join(path))
    }
}

impl Volume for Folder {
    fn create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(OpenOptions::new().read(true).append(true).create_new(true).open(self.locate(path)?)?))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(OpenOptions::new().read(true).append(true).open(self.locate(path)?)?))
    }

    fn open_read_only(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(std::fs::File::open(self.locate(path)?)?))
    }

    fn is_dir(&self, path: &Path) -> io::Result<bool> {
        Ok(std::fs::metadata(self.locate(path)?)?.is_dir())
    }

    fn file_id(&self, path: &Path) -> io::Result<FileId> {
        self.check_is_at_root()?;
        Ok(rustix::fs::statat(&self.handle, path, rustix::fs::AtFlags::empty())?.into())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        std::fs::rename(self.locate(from)?, self.root.join(to))
    }

    fn overwrite(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).open(self.locate(path)?)?;
        file.write_all(bytes)?;
        file.sync_data()
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        std::fs::hard_link(self.locate(from)?, self.root.join(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        std::fs::remove_file(self.locate(path)?)
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        std::fs::remove_dir_all(self.locate(path)?)
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = std::fs::read_dir(self.locate(path)?)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        std::fs::create_dir_all(self.locate(path)?)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        std::fs::File::open(self.locate(path)?)?.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    fn free_bytes_in(&self, folder: &Path) -> io::Result<u64> {
        let stats = rustix::fs::statvfs(self.locate(folder)?)?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    #[cfg(target_os = "linux")]
    fn free_bytes_for_new_files(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        // Some file systems have no limit on inodes, and show none as free. So a nameless file is tried.
        if stats.f_files > 0 && stats.f_favail == 0 {
            use rustix::fs::{Mode, OFlags, openat};
            let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
            if let Err(rustix::io::Errno::NOSPC) = openat(&self.handle, ".", flags, Mode::empty()) {
                return Ok(0);
            }
        }
        self.free_bytes()
    }

    fn open_files_max(&self) -> Option<u64> {
        rustix::process::getrlimit(rustix::process::Resource::Nofile).current
    }
}

impl OpenFile for std::fs::File {
    #[cfg(not(target_os = "linux"))]
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        crate::threads::without_stalling_sockets(|| self.read_exact_at(buffer, offset))
    }

    #[cfg(target_os = "linux")]
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let try_read = |buffer: &mut [u8]| self.try_read_at(offset, &mut [IoSliceMut::new(buffer)]);
        crate::cpu::read_without_stalling_others(buffer, try_read, |buffer| {
            self.read_exact_at(buffer, offset)
        })
    }

    #[cfg(target_os = "linux")]
    fn try_read_at(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]) -> bool {
        let len = buffers.iter().map(|buffer| buffer.len()).sum();
        rustix::io::preadv2(self, buffers, offset, rustix::io::ReadWriteFlags::NOWAIT) == Ok(len)
    }

    #[cfg(target_os = "linux")]
    fn expect_random_reads(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }

    #[cfg(target_os = "linux")]
    fn read_ahead(&self, bytes: Range<u64>) {
        if let Some(len) = std::num::NonZero::new(bytes.end.saturating_sub(bytes.start)) {
            let _ = rustix::fs::fadvise(self, bytes.start, Some(len), rustix::fs::Advice::WillNeed);
        }
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut file = self;
        file.write_all(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn id(&self) -> io::Result<FileId> {
        Ok(rustix::fs::fstat(self)?.into())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, len: u64) -> io::Result<()> {
        match rustix::fs::fallocate(self, rustix::fs::FallocateFlags::KEEP_SIZE, 0, len) {
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::NOSYS) => Ok(()),
            allocated => Ok(allocated?),
        }
    }
}
