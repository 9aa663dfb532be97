//! A limit on what some files hold together.

use std::path::{Path, PathBuf};

use hexad_model::{Error, Result};
use parking_lot::Mutex;

/// It counts what is written through a [handle](super::Disk::with_quota), until that is removed through one.
pub struct DiskQuota {
    bytes_max: u64,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// The newest come last.
    bytes_by_file: Vec<(PathBuf, u64)>,
    bytes: u64,
    has_refused: bool,
}

impl Usage {
    fn find(&mut self, file: &Path) -> Option<&mut (PathBuf, u64)> {
        self.bytes_by_file.iter_mut().rfind(|(name, _)| name == file)
    }
}

impl DiskQuota {
    pub fn new(bytes_max: u64) -> Self {
        Self { bytes_max, usage: Mutex::default() }
    }

    pub fn has_refused(&self) -> bool {
        self.usage.lock().has_refused
    }

    pub(super) fn charge(&self, file: &Path, bytes: u64) -> Result<()> {
        let mut usage = self.usage.lock();
        if usage.bytes + bytes > self.bytes_max {
            usage.has_refused = true;
            return Err(Error::Disk(format!("no room for more than {} MiB", self.bytes_max >> 20)));
        }
        usage.bytes += bytes;
        match usage.find(file) {
            Some((_, held)) => *held += bytes,
            None => usage.bytes_by_file.push((file.into(), bytes)),
        }
        Ok(())
    }

    pub(super) fn rename(&self, file: &Path, to: &Path) {
        self.release(to);
        if let Some((name, _)) = self.usage.lock().find(file) {
            *name = to.into();
        }
    }

    /// Forgets a file, or all in a folder.
    pub(super) fn release(&self, path: &Path) {
        let Usage { bytes_by_file, bytes, has_refused: _ } = &mut *self.usage.lock();
        bytes_by_file
            .extract_if(.., |(file, _)| file.starts_with(path))
            .for_each(|(_, freed)| *bytes -= freed);
    }
}

#[test]
fn a_file_counts_until_it_is_removed_under_its_last_name() {
    crate::sim::run(0, async |world| {
        let disk = world.start(1).disk.with_quota(DiskQuota::new(10).into());
        let write = |name| disk.create(name)?.append(&[0; 6]);
        disk.create_dir("d").and(write("a")).and(disk.rename("a", "d/a")).and(disk.remove("a")).unwrap();
        write("b").unwrap_err();
        disk.remove_dir("d").and(write("b")).and(write("b")).unwrap();
    });
}
