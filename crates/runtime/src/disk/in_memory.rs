//! A finished file that no disk has room for yet.

use std::io::{self, ErrorKind};

use super::{File, FileId, OpenFile};
use crate::Reservation;

struct InMemory {
    bytes: Vec<u8>,
    _charge: Reservation,
}

impl File {
    /// A file that can only be read, and that is nowhere but in memory. `charge` pays for its `bytes`.
    pub fn in_memory(bytes: Vec<u8>, charge: Reservation) -> Self {
        Self {
            quota: None,
            is_unreadable_damage: false,
            open: Box::new(InMemory { bytes, _charge: charge }),
            path: "a file in memory".into(),
        }
    }
}

impl OpenFile for InMemory {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn append(&self, _bytes: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.bytes.len() as u64)
    }

    fn id(&self) -> io::Result<FileId> {
        Err(ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _len: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}
