//! Files that last only as long as a request, of which an overloaded node may have tens of thousands.
//!
//! Only [so many](Descriptors::Scratch) stay open. Any further one is opened for each call, which takes a few
//! microseconds, and a descriptor for each thread at most. So a lack of descriptors never fails a request.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::Result;

use super::{Disk, File};
use crate::Descriptors;

/// It is removed when it is dropped. A crash may leave it, so its folder must be emptied at each start.
pub struct ScratchFile {
    disk: Disk,
    path: PathBuf,
    /// Counted in [`Disk::open_scratch_files`].
    kept_open: Option<File>,
}

impl ScratchFile {
    /// Makes an empty one, and its folder if that is missing.
    pub fn create(disk: Disk, path: impl Into<PathBuf>) -> Result<Self> {
        let path = path.into();
        let folder = path.parent().unwrap_or(Path::new(""));
        let file = match disk.create(&path) {
            Ok(file) => file,
            Err(_) => disk.create_dir(folder).and_then(|()| disk.create(&path))?,
        };
        let open_max = Descriptors::Scratch.limit(disk.open_files_max());
        let one_more = |open: u64| (open < open_max).then_some(open + 1);
        let kept_open = disk.open_scratch_files.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| file);
        Ok(Self { disk, path, kept_open })
    }

    /// Takes its name away if it needs none, so that not even a crash leaves it behind.
    pub fn try_unlink(&self) -> Result<()> {
        if self.kept_open.is_some() { self.disk.remove(&self.path) } else { Ok(()) }
    }

    /// See [`File::append`].
    pub fn append(&self, bytes: &[u8]) -> Result<()> {
        self.with_file(|file| file.append(bytes))
    }

    /// See [`File::read_at`].
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.with_file(|file| file.read_at(offset, buffer))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn with_file(&self, call: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        match &self.kept_open {
            Some(file) => call(file),
            None => call(&self.disk.open(&self.path)?),
        }
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        if let Err(error) = self.disk.remove(&self.path) {
            tracing::warn!(%error, "a scratch file stays until the next start");
        }
        if self.kept_open.take().is_some() {
            self.disk.open_scratch_files.fetch_sub(1, Relaxed);
        }
    }
}

#[test]
fn files_beyond_the_limit_hold_no_descriptor_and_work_alike() {
    crate::sim::run(0, async |world| {
        let disk = world.start(1).disk;
        world.disk(1).set_open_files_max(Some(64));
        for _ in 0..2 {
            let create = |number: u8| ScratchFile::create(disk.clone(), format!("scratch/{number}")).unwrap();
            let files = Vec::from_iter((0..100).map(create));
            assert_eq!(files.iter().filter(|file| file.kept_open.is_some()).count(), 4);
            for (number, file) in (0..).zip(&files) {
                file.try_unlink().and(file.append(&[0, 1])).and(file.append(&[number])).unwrap();
            }
            for (number, file) in (0..).zip(files) {
                let mut bytes = [0; 2];
                file.read_at(1, &mut bytes).unwrap();
                assert_eq!(bytes, [1, number]);
            }
            assert_eq!(disk.list("scratch").unwrap(), [""; 0]);
        }
    });
}
