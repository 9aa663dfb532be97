//! A file that is cut short or written again while it is read still seems to end well. Only its metadata shows that.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;

/// Differs after any write to a file, or if another file has taken its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileVersion {
    inode: u64,
    size_bytes: u64,
    /// Seconds and nanoseconds. A program can set the first time back, as `curl -R` does, but not the second.
    modified: (i64, i64),
    changed: (i64, i64),
}

impl FileVersion {
    /// The version that a regular file with this metadata has.
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            size_bytes: metadata.len(),
            modified: (metadata.mtime(), metadata.mtime_nsec()),
            changed: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }

    /// Reads `file`, and fails instead of ending unless all that was read is of this version.
    pub fn reader(self, file: File) -> impl Read + Send {
        Unchanged { file, version: self }
    }

    /// Fails unless `file` is still of this version.
    pub fn check(self, file: &File) -> io::Result<()> {
        if Self::of(&file.metadata()?) == self { Ok(()) } else { Err(changed()) }
    }
}

fn changed() -> io::Error {
    io::Error::other("it has changed since the load began; load it again once it is complete")
}

struct Unchanged {
    file: File,
    version: FileVersion,
}

impl Read for Unchanged {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        if count > 0 || buffer.is_empty() {
            return Ok(count);
        }
        // A network's file system may give stale metadata, so the place of the end counts too.
        if self.file.stream_position()? != self.version.size_bytes {
            return Err(changed());
        }
        self.version.check(&self.file).map(|()| 0)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_file_that_changes_while_it_is_read_does_not_end_well() {
        let read = |change: &dyn Fn(&File)| {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            file.write_all(b"first\nsecond\n").unwrap();
            let version = FileVersion::of(&file.as_file().metadata().unwrap());
            let mut reader = version.reader(file.reopen().unwrap());
            reader.read_exact(&mut [0; 6]).unwrap();
            change(file.as_file());
            io::read_to_string(reader)
        };
        assert_eq!(read(&|_| ()).unwrap(), "second\n");
        assert!(read(&|file| file.set_len(0).unwrap()).is_err());
        assert!(read(&|mut file| file.write_all(b"third\n").unwrap()).is_err());
        assert!(read(&|file| file.set_modified(std::time::UNIX_EPOCH).unwrap()).is_err());
    }
}
