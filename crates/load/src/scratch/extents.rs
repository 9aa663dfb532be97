//! A list of extents that is itself in a scratch file. A load has hundreds for each chunk of its input.

use std::io;
use std::sync::Arc;

use super::frames::stored_len;
use super::{Extent, ScratchFile};

/// So many stay in memory, which is all of a small load's.
const FIRST_MAX: usize = 4;

/// A position in [`Extents::files`], a start and a length.
type Entry = [u64; 3];
const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
const STORED_ENTRY_BYTES: u64 = stored_len(ENTRY_BYTES);

#[derive(Default)]
pub(crate) struct Extents {
    len: usize,
    first: Vec<Extent>,
    /// Where each begins. It has room for as many entries as came before it, each of which is an extent of its own.
    blocks: Vec<(Arc<ScratchFile>, u64)>,
    files: Vec<Arc<ScratchFile>>,
}

impl Extents {
    pub fn push(&mut self, extent: Extent) -> io::Result<()> {
        if self.len < FIRST_MAX {
            self.first.push(extent);
        } else {
            if self.len.is_power_of_two() {
                let lists = extent.file.space.for_lists()?.0;
                let start = lists.grow(self.len as u64 * STORED_ENTRY_BYTES);
                self.blocks.push((lists, start));
            }
            let Extent { file, start, len, taken } = extent;
            assert_eq!(taken, 0, "only whole extents are listed");
            let position =
                self.files.iter().position(|known| Arc::ptr_eq(known, &file)).unwrap_or_else(|| {
                    self.files.push(file);
                    self.files.len() - 1
                });
            self.place_of(self.len).filler().fill(bytemuck::bytes_of::<Entry>(&[
                position as u64,
                start,
                len,
            ]))?;
        }
        self.len += 1;
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, index: usize) -> io::Result<Extent> {
        assert!(index < self.len);
        if let Some(extent) = self.first.get(index) {
            return Ok(extent.clone());
        }
        let [position, start, len]: Entry = bytemuck::pod_read_unaligned(&self.place_of(index).read_all()?);
        Ok(Extent::new(self.files[position as usize].clone(), start, len))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = io::Result<Extent>> {
        (0..self.len).map(|index| self.get(index))
    }

    fn place_of(&self, index: usize) -> Extent {
        let block = (index / FIRST_MAX).ilog2() as usize;
        let (file, start) = self.blocks[block].clone();
        Extent::new(file, start + (index - (FIRST_MAX << block)) as u64 * STORED_ENTRY_BYTES, ENTRY_BYTES)
    }
}

#[cfg(test)]
impl FromIterator<Extent> for Extents {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut list = Self::default();
        extents.into_iter().for_each(|extent| list.push(extent).unwrap());
        list
    }
}

#[test]
fn a_long_list_keeps_its_files_and_little_memory() {
    let (space, mut list) = (super::ScratchSpace::new(std::env::temp_dir()), Extents::default());
    let files = [(); 3].map(|()| space.create().unwrap());
    let texts = Vec::from_iter((0..10_000).map(|number: u32| number.to_string().into_bytes()));
    for (text, file) in texts.iter().zip(files.iter().cycle()) {
        list.push(file.put(text).unwrap()).unwrap();
    }
    drop(files);
    assert!(list.iter().map(|extent| extent.unwrap().read_all().unwrap()).eq(texts));
    assert!(list.first.len() + list.blocks.len() + list.files.len() < 20);
}
