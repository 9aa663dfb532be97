//! Small files, each of which holds one [`Stored`] value and is replaced whole.

use hexad_model::Result;
use hexad_stored::{Found, Stored, decode_record, encode_record};

use super::Disk;

impl Disk {
    /// Replaces the file, as [`Disk::write_atomically`] does.
    pub fn write_record(&self, path: &str, value: &impl Stored) -> Result<()> {
        self.write_atomically(path, &encode_record(value))
    }

    /// `None` if there is no such file. Of a [doubled](Stored::IS_DOUBLED) record, one intact copy is enough.
    pub fn read_record<T: Stored>(&self, path: &str) -> Result<Option<T>> {
        let value = |found: Found<T>| if T::IS_DOUBLED { Ok(found.value) } else { found.undamaged() };
        self.inspect_record(path)?.map(value).transpose()
    }

    /// As [`Disk::read_record`], and also says whether the other copy is damaged.
    pub fn inspect_record<T: Stored>(&self, path: &str) -> Result<Option<Found<T>>> {
        self.read(path)?.map(|bytes| decode_record(&bytes, path)).transpose()
    }
}
