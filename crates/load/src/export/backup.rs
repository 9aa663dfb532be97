//! `hexad backup` and `hexad restore`.
//!
//! A backup is compressed N-Quads in numbered parts, and a manifest that is written last and lists them with
//! their checksums. It holds no ids and no store files, so a cluster of any size or version can restore it, and
//! so can any other RDF store. A restore is a bulk load that keeps the labels of blank nodes.

use std::process::ExitCode;
use std::sync::Arc;

use futures::StreamExt;
use hexad_model::{Commit, Error, Result};
use hexad_node::load::QuadsAfter;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use oxrdfio::RdfFormat;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{ExportOptions, Exported, compress, export};
use crate::cluster::{Cluster, Connection};
use crate::command::{self, Resources, interruptibly};
use crate::input::source::{Reader, Source};
use crate::settings::{Origin, Settings};

const MANIFEST: &str = "manifest.json";
const FORMAT_VERSION: u32 = 1;
/// A part is held in memory, both ways.
const PART_BYTES: usize = 8 << 20;
const PLACE_HELP: &str = "A folder, or s3://BUCKET/PREFIX. For S3, set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY \
    and AWS_REGION; for a compatible store also AWS_ENDPOINT, and AWS_ALLOW_HTTP=true if it has no TLS";

#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    #[arg(value_name = "PLACE", help = PLACE_HELP)]
    place: String,
    #[command(flatten)]
    options: ExportOptions,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    #[arg(value_name = "PLACE", help = PLACE_HELP)]
    place: String,
    #[command(flatten)]
    resources: Resources,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
    commit: Commit,
    quads: u64,
    parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    name: String,
    size_bytes: u64,
    xxh3: String,
}

/// A folder or a bucket.
struct Place {
    name: String,
    store: Box<dyn ObjectStore>,
}

impl Place {
    fn open(name: &str) -> Result<Self> {
        let failed = |error| Error::Invalid(format!("{name}: {error}"));
        let store: Box<dyn ObjectStore> = match name.split_once("://") {
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build().map_err(failed)?;
                Box::new(PrefixStore::new(bucket, prefix))
            }
            Some(_) => {
                return Err(Error::Invalid(format!("{name} is neither a folder nor s3://BUCKET/PREFIX")));
            }
            None => Box::new(LocalFileSystem::new_with_prefix(name).map_err(failed)?.with_fsync(true)),
        };
        Ok(Self { name: name.trim_end_matches('/').to_owned(), store })
    }

    async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let put = self.store.put(&Path::from(name), bytes.into()).await;
        put.map(drop).map_err(|error| Error::Disk(format!("{}/{name}: {error}", self.name)))
    }

    async fn get(&self, name: &str) -> object_store::Result<bytes::Bytes> {
        self.store.get(&Path::from(name)).await?.bytes().await
    }
}

/// Writes one snapshot of the store to a place that is empty.
pub async fn backup(connection: Connection, args: BackupArgs) -> Result<()> {
    let cluster = Cluster::connect(connection).await?;
    if !args.place.contains("://") {
        std::fs::create_dir_all(&args.place)
            .map_err(|error| Error::Disk(format!("{}: {error}", args.place)))?;
    }
    let place = Place::open(&args.place)?;
    if let Some(found) = place.store.list(None).next().await {
        let problem = found.map_or_else(|error| error.to_string(), |_| "it is not empty".into());
        return Err(Error::Invalid(format!("cannot back up to {}: {problem}", place.name)));
    }
    interruptibly(cluster, move |cluster| {
        let manifest = write_backup(cluster, &args.options, &place)?;
        if !args.options.quiet {
            let Manifest { quads, commit, .. } = manifest;
            let size = bytesize::ByteSize(manifest.parts.iter().map(|part| part.size_bytes).sum());
            println!("Backed up {quads} quads ({size}), as of commit {commit}, to {}.", place.name);
        }
        Ok(())
    })
    .await?
}

fn write_backup(cluster: &Cluster, options: &ExportOptions, place: &Place) -> Result<Manifest> {
    let parts = Mutex::new(Vec::new());
    let put_part = |bytes: Vec<u8>| {
        let xxh3 = format!("{:016x}", xxh3_64(&bytes));
        let name = {
            let mut parts = parts.lock();
            let name = format!("part-{:06}.nq.zst", parts.len());
            parts.push(Part { name: name.clone(), size_bytes: bytes.len() as u64, xxh3 });
            name
        };
        cluster.runtime.block_on(place.put(&name, bytes))
    };
    let filling = Mutex::new(Vec::new());
    let Exported { commit, quads } = export(cluster, options, |text| {
        let frame = compress(text)?;
        let full = {
            let mut part = filling.lock();
            part.extend_from_slice(&frame);
            (part.len() >= PART_BYTES).then(|| std::mem::take(&mut *part))
        };
        full.map_or(Ok(()), put_part)
    })?;
    let last = filling.into_inner();
    if !last.is_empty() {
        put_part(last)?;
    }
    let manifest = Manifest { format_version: FORMAT_VERSION, commit, quads, parts: parts.into_inner() };
    let json = serde_json::to_vec_pretty(&manifest).map_err(|error| Error::Internal(error.to_string()))?;
    cluster.runtime.block_on(place.put(MANIFEST, json))?;
    Ok(manifest)
}

/// Loads a backup into an empty cluster, with the exit codes of a load.
pub async fn restore(connection: Connection, args: RestoreArgs) -> ExitCode {
    let settings = Settings { origin: Origin::Backup, ..args.resources.settings() };
    command::run(connection, settings, move |cluster| {
        let place = Arc::new(Place::open(&args.place)?);
        let manifest = cluster.runtime.block_on(read_manifest(&place))?;
        check_empty(cluster)?;
        Ok(manifest.parts.into_iter().map(|part| source(cluster, place.clone(), part)).collect())
    })
    .await
}

async fn read_manifest(place: &Place) -> Result<Manifest> {
    let invalid =
        |problem: String| Error::Invalid(format!("{} is not a whole backup: {problem}", place.name));
    let json = place.get(MANIFEST).await.map_err(|error| invalid(error.to_string()))?;
    let manifest: Manifest = serde_json::from_slice(&json).map_err(|error| invalid(error.to_string()))?;
    match manifest.format_version {
        FORMAT_VERSION => Ok(manifest),
        other => {
            Err(Error::Invalid(format!("{} has format {other}, which this hexad does not know", place.name)))
        }
    }
}

/// Restoring on top of data would give neither the backup's graph nor the old one.
fn check_empty(cluster: &Cluster) -> Result<()> {
    let at = cluster.ask_anyone(&hexad_node::load::ReadCommit)?;
    for shard in cluster.fetch_layout(at)?.placement.shards() {
        if !cluster.ask_shard(shard.id, &QuadsAfter { shard: shard.id, at, after: None })?.is_empty() {
            return Err(Error::Invalid(
                "the cluster is not empty; restore into a new one, or DROP ALL".into(),
            ));
        }
    }
    Ok(())
}

fn source(cluster: &Cluster, place: Arc<Place>, part: Part) -> Source {
    let (name, size_bytes) = (format!("{}/{}", place.name, part.name), Some(part.size_bytes));
    let runtime = cluster.runtime.clone();
    let open = move || {
        let bytes = runtime.block_on(place.get(&part.name))?;
        if format!("{:016x}", xxh3_64(&bytes)) != part.xxh3 {
            return Err(std::io::Error::other("it is damaged: its checksum is not the manifest's"));
        }
        Ok(Box::new(std::io::Cursor::new(bytes)) as Reader)
    };
    Source { name, format: RdfFormat::NQuads, base_iri: None, size_bytes, open: Box::new(open) }
}
