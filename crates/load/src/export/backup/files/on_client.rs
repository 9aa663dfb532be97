//! A restore that opens the backup's shards on this machine, and loads their quads as it would those of a dump.
//!
//! The terms get new ids, so it suits any empty cluster, and the nodes need not reach the place.

use std::io::{self, Cursor, Read};
use std::sync::Arc;

use crossbeam_channel::Receiver;
use hexad_model::{Error, Id, Result, ShardId, TermList};
use hexad_runtime::Env;
use hexad_store::{Cache, Snapshot};
use oxrdfio::RdfFormat;

use super::Restore;
use crate::export::{Dictionaries, write_page};
use crate::input::source::{Reader, Source, Syntax};
use crate::load::{Failure, Inputs, Report, Restoring, load};
use crate::parallel;
use crate::progress::{Amount, Steps};

const PAGE_QUADS: usize = 8 << 10;
/// The shards are read as on a node with this part of the command's memory, of which they use only the cache.
const MEMORY_PARTS: usize = 4;
const MEMORY_BYTES_MIN: usize = 64 << 20;

pub fn restore(restore: &Restore<'_>) -> Result<Report, Failure> {
    let Restore { cluster, settings, place, manifest, empty_at } = *restore;
    let mut steps = Steps::new(settings.quiet);
    let download = steps.run("download", Amount::Pieces(manifest.shards.len()), |progress| {
        let folder = tempfile::Builder::new()
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir_in(&settings.temp_dir)?;
        let env = Env::offline(0, &folder, (settings.memory_bytes / MEMORY_PARTS).max(MEMORY_BYTES_MIN))?;
        let cache = Cache::new(&env.memory);
        let snapshots = parallel::map(&manifest.shards, settings.threads, |saved| {
            cluster.stop.check()?;
            let download = saved.download(place, &env, saved.shard.to_string(), &cache);
            cluster.runtime.block_on(download).inspect(|_| progress.inc(1))
        })?;
        Ok((folder, Arc::new(Shards(snapshots))))
    });
    let (_folder, shards) = download.map_err(Failure::NothingChanged)?;
    crate::bands::restore(cluster, &manifest.bands).map_err(Failure::NothingChanged)?;
    let source = |index: usize| {
        let (shards, name) = (shards.clone(), format!("shard {} of the backup", shards.0[index].shard()));
        let open = Box::new(move || Ok(shards.clone().read(index)));
        Source {
            name,
            syntax: Syntax::Rdf(RdfFormat::NQuads),
            base_iri: None,
            size_bytes: None,
            listed: None,
            open,
        }
    };
    let sources = (0..shards.0.len()).map(source).collect();
    let inputs = Inputs {
        sources,
        folders: Vec::new(),
        expected_quads: Some(manifest.quads()),
        restoring: Some(Restoring { empty_at, backup: manifest.commit }),
    };
    let report = load(cluster, &inputs, settings)?;
    Ok(Report { times: [steps.times, report.times].concat(), ..report })
}

/// All of a backup, in order.
struct Shards(Vec<Snapshot>);

impl Shards {
    /// The quads of one shard, as N-Quads. The thread that writes them ends when the reader is dropped.
    fn read(self: Arc<Self>, index: usize) -> Reader {
        let (sender, pieces) = crossbeam_channel::bounded(0);
        std::thread::spawn(move || {
            let send =
                |piece| sender.send(piece).map_err(|_| Error::Internal("the reader has stopped".into()));
            if let Err(error) = self.write(index, &|text| send(Ok(text.into()))) {
                let _ = send(Err(error));
            }
        });
        Box::new(Pieces { pieces, current: Cursor::default() })
    }

    fn write(&self, index: usize, sink: &impl Fn(&str) -> Result<()>) -> Result<()> {
        let mut page = self.0[index].quads_after(None, PAGE_QUADS)?;
        while let Some(&last) = page.last() {
            write_page(self, &page, sink)?;
            page = self.0[index].quads_after(Some(last), PAGE_QUADS)?;
        }
        Ok(())
    }
}

impl Dictionaries for Shards {
    const LOOKUPS_AT_ONCE: usize = 1;

    fn shards(&self) -> Vec<ShardId> {
        self.0.iter().map(Snapshot::shard).collect()
    }

    fn first_terms(&self, shard: ShardId, ids: &[Id]) -> Result<TermList> {
        let snapshot = &self.0[self.0.partition_point(|snapshot| snapshot.shard() < shard)];
        hexad_node::load::first_terms(snapshot, ids, usize::MAX)
    }
}

struct Pieces {
    pieces: Receiver<Result<Vec<u8>>>,
    current: Cursor<Vec<u8>>,
}

impl Read for Pieces {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.position() == self.current.get_ref().len() as u64
            && let Ok(piece) = self.pieces.recv()
        {
            self.current = Cursor::new(piece.map_err(io::Error::other)?);
        }
        self.current.read(buffer)
    }
}
