//! The layer that every call to a disk goes through. It reports the call to the disk's [`Health`], and sees to it
//! that a call which blocks holds up no socket and no timer.

use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::health::{Access, Health};
use super::{FileId, OpenFile, Volume};
use crate::threads::without_stalling_sockets;

/// A volume or an open file, with the health of its disk.
#[derive(Clone)]
pub(super) struct Watched<T> {
    inner: T,
    pub health: Arc<Health>,
    /// What its changes count as.
    pub writes: Access,
}

impl<T> Watched<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, health: Arc::default(), writes: Access::Write }
    }

    fn call<R>(&self, access: Access, call: impl FnOnce(&T) -> io::Result<R>) -> io::Result<R> {
        without_stalling_sockets(|| self.health.observe(access, || call(&self.inner)))
    }

    fn file(&self, inner: Box<dyn OpenFile>) -> Box<dyn OpenFile> {
        Box::new(Watched { inner, health: self.health.clone(), writes: self.writes })
    }
}

impl Volume for Watched<Arc<dyn Volume>> {
    fn create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(self.file(self.call(self.writes, |volume| volume.create(path))?))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(self.file(self.call(Access::Read, |volume| volume.open(path))?))
    }

    fn open_read_only(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(self.file(self.call(Access::Read, |volume| volume.open_read_only(path))?))
    }

    fn is_dir(&self, path: &Path) -> io::Result<bool> {
        self.call(Access::Read, |volume| volume.is_dir(path))
    }

    fn file_id(&self, path: &Path) -> io::Result<FileId> {
        self.call(Access::Read, |volume| volume.file_id(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.rename(from, to))
    }

    fn overwrite(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.call(self.writes, |volume| volume.overwrite(path, bytes))
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.hard_link(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.remove(path))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.remove_dir(path))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.call(Access::Read, |volume| volume.list(path))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.create_dir(path))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.call(self.writes, |volume| volume.sync_dir(path))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.call(Access::Read, |volume| volume.free_bytes())
    }

    fn free_bytes_in(&self, folder: &Path) -> io::Result<u64> {
        self.call(Access::Read, |volume| volume.free_bytes_in(folder))
    }

    fn free_bytes_for_new_files(&self) -> io::Result<u64> {
        self.call(Access::Read, |volume| volume.free_bytes_for_new_files())
    }

    fn open_files_max(&self) -> Option<u64> {
        self.inner.open_files_max()
    }
}

impl OpenFile for Watched<Box<dyn OpenFile>> {
    /// A real file keeps its thread if the bytes are in the page cache, so it gives the thread up by itself.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.health.observe(Access::Read, || self.inner.read_at(offset, buffer))
    }

    fn try_read_at(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]) -> bool {
        self.inner.try_read_at(offset, buffers)
    }

    fn expect_random_reads(&self) {
        self.inner.expect_random_reads();
    }

    /// Only a hint, but it blocks while the device's queue is full.
    fn read_ahead(&self, bytes: Range<u64>) {
        let _call = self.health.begin(Access::Read);
        self.inner.read_ahead(bytes);
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.call(self.writes, |file| file.append(bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.call(self.writes, |file| file.sync())
    }

    fn len(&self) -> io::Result<u64> {
        self.call(Access::Read, |file| file.len())
    }

    fn id(&self) -> io::Result<FileId> {
        self.call(Access::Read, |file| file.id())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.call(self.writes, |file| file.truncate(len))
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        self.call(self.writes, |file| file.allocate(len))
    }
}
