//! Work shared among plain threads.

use hexad_model::Result;
use parking_lot::{Condvar, Mutex};

/// Maps `items` on up to `threads` threads, and returns the results in the items' order. Each thread makes
/// one `state` and reuses it. After an error no further item is begun.
pub(crate) fn map_with<T: Send, S, R: Send>(
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator + Send>,
    threads: usize,
    new_state: impl Fn() -> Result<S> + Sync,
    work: impl Fn(&mut S, T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items = items.into_iter();
    let threads = threads.max(1).min(items.len());
    let queue = Mutex::new(Ok(items.enumerate()));
    let done = Mutex::new(Vec::new());
    let next = || queue.lock().as_mut().ok()?.next();
    let drain = || -> Result<()> {
        let mut state = new_state()?;
        while let Some((index, item)) = next() {
            let result = work(&mut state, item)?;
            done.lock().push((index, result));
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                if let Err(error) = drain()
                    && let queue @ Ok(_) = &mut *queue.lock()
                {
                    *queue = Err(error);
                }
            });
        }
    });
    let _ = queue.into_inner()?;
    let mut done = done.into_inner();
    done.sort_unstable_by_key(|(index, _)| *index);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}

/// [`map_with`], without a state.
pub(crate) fn map<T: Send, R: Send>(
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator + Send>,
    threads: usize,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    map_with(items, threads, || Ok(()), |(), item| work(item))
}

/// Lets only so many threads compute at once, so that more of them can wait for the cluster.
pub(crate) struct Cores {
    free: Mutex<usize>,
    freed: Condvar,
}

/// The right to compute, until it is dropped.
pub(crate) struct Core<'a>(&'a Cores);

impl Cores {
    pub fn new(count: usize) -> Self {
        Self { free: Mutex::new(count), freed: Condvar::new() }
    }

    pub fn take(&self) -> Core<'_> {
        let mut free = self.free.lock();
        self.freed.wait_while(&mut free, |free| *free == 0);
        *free -= 1;
        Core(self)
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        *self.0.free.lock() += 1;
        self.0.freed.notify_one();
    }
}
