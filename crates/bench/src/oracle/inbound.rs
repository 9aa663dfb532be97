//! Backward edges into a chosen set of objects, found by one parallel pass over all subjects.

use rayon::prelude::*;
use rustc_hash::FxHashSet;

pub struct Inbound {
    /// A bit for each object.
    wanted: Vec<u64>,
    /// Object and subject, sorted.
    pairs: Vec<(u32, u32)>,
}

fn has_bit(bits: &[u64], index: u32) -> bool {
    bits.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
}

impl Inbound {
    pub fn gather<O: IntoIterator<Item = u32>>(
        subjects: u32,
        wanted_objects: &[u32],
        objects_of: impl Fn(u32) -> O + Sync,
    ) -> Inbound {
        let Some(&highest) = wanted_objects.iter().max() else {
            return Inbound { wanted: Vec::new(), pairs: Vec::new() };
        };
        let mut wanted = vec![0; highest as usize / 64 + 1];
        for &object in wanted_objects {
            wanted[object as usize / 64] |= 1 << (object % 64);
        }
        let mut pairs: Vec<_> = (0..subjects)
            .into_par_iter()
            .flat_map_iter(|subject| objects_of(subject).into_iter().map(move |object| (object, subject)))
            .filter(|&(object, _)| has_bit(&wanted, object))
            .collect();
        pairs.par_sort_unstable();
        Inbound { wanted, pairs }
    }

    /// Whether the edges into `object` were gathered.
    pub fn covers(&self, object: u32) -> bool {
        has_bit(&self.wanted, object)
    }

    /// Every subject that ever linked to `object`.
    pub fn subjects(&self, object: u32) -> impl Iterator<Item = u32> {
        assert!(self.covers(object), "the oracle was not built for this query");
        let first = self.pairs.partition_point(|pair| pair.0 < object);
        self.pairs[first..].iter().take_while(move |pair| pair.0 == object).map(|pair| pair.1)
    }

    /// `root` and all that leads to it in any number of steps, each once.
    pub fn closure(&self, root: u32) -> FxHashSet<u32> {
        let (mut reached, mut frontier) = (FxHashSet::from_iter([root]), vec![root]);
        while let Some(object) = frontier.pop() {
            frontier.extend(self.subjects(object).filter(|&subject| reached.insert(subject)));
        }
        reached
    }
}
