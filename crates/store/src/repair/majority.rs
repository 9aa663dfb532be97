//! Mending a run from three damaged copies of it, bit by bit. A guess does no harm, since checksums judge the result.

use std::io::Write;

use hexad_model::Result;
use hexad_runtime::Disk;

use crate::file::Sink;

const CHUNK_BYTES: u64 = 256 << 10;

/// Writes a file in which each bit is as in at least two of `copies`. They must be of one length.
pub(super) fn write(disk: &Disk, copies: [&str; 3], path: &str) -> Result<()> {
    let files = [disk.open(copies[0])?, disk.open(copies[1])?, disk.open(copies[2])?];
    let (len, mut sink) = (files[0].len()?, Sink::create(disk, path)?);
    for offset in (0..len).step_by(CHUNK_BYTES as usize) {
        let mut chunks = [(); 3].map(|()| vec![0; CHUNK_BYTES.min(len - offset) as usize]);
        files.iter().zip(&mut chunks).try_for_each(|(file, chunk)| file.read_at(offset, chunk))?;
        let [mut voted, second, third] = chunks;
        for ((a, b), c) in voted.iter_mut().zip(second).zip(third) {
            *a = (*a & b) | (*a & c) | (b & c);
        }
        sink.write_all(&voted)?;
    }
    sink.finish()
}
