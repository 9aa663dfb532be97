//! `hexad backup` and `hexad restore`. Backups by files are in `files`, and the rest is about the portable kind.
//!
//! A backup is compressed N-Quads in numbered parts, and a manifest that is written last and lists them with
//! their checksums. It holds no ids and no store files, so a cluster of any size or version can restore it, and
//! so can any other RDF store. A restore is a bulk load that keeps the labels of blank nodes.
//!
//! A backup goes only to a place that is empty or holds an unfinished one, which it claims first. It replaces no part
//! or manifest, so no request of its own, however late, harms a whole backup. A restore checks the manifest, every part
//! and the number of quads before it sends the cluster anything.

mod claim;
mod extras;
mod files;
mod keys;
mod manifest;
mod private;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};

use hexad_formats::{DUMP_BEGINS, DUMP_CONTINUES, dump_ends, dump_of_backup};
use hexad_model::{Commit, Error, Format, Result};
use hexad_node::backup::{Place, Protect};
use hexad_node::load::{Audience, GetAudience, QuadsAfter};
use oxrdfio::RdfFormat;
use parking_lot::Mutex;

use self::claim::{CLAIM, Claim};
use self::extras::{Extras, own_prefixes};
use self::files::Catalog;
use self::keys::SavedKeys;
use self::manifest::{MANIFEST, Manifest, Part, is_part_name, manifest_name, tag_of_manifest};
use super::{ExportOptions, Exported, compress, export};
use crate::cluster::{Cluster, Connection};
use crate::command::{self, OUTCOME_UNKNOWN, Resources, interruptibly};
use crate::input::source::{Reader, Source, Syntax};
use crate::load::{Failure, Inputs, Report, Restoring, load};
use crate::settings::{Origin, Settings};

/// A part is held in memory, both ways.
const PART_BYTES: usize = 8 << 20;
const PLACE_HELP: &str = "A folder, or s3://BUCKET/PREFIX. For S3, set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY \
    and AWS_REGION; for a compatible store also AWS_ENDPOINT, and AWS_ALLOW_HTTP=true if it has no TLS";

#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    #[arg(value_name = "PLACE", help = PLACE_HELP)]
    place: String,
    // Off by default. No data passes through the client, and a later backup writes only what is new. It is off because
    // every node must reach the place, and only hexad can read it. Turn it on for a large store, or for regular backups.
    // See journal/backups-by-files.md.
    /// Have each shard write its own files to a place that all nodes share. A later backup there adds only what is new
    #[arg(long)]
    files: bool,
    #[command(flatten)]
    options: ExportOptions,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    #[arg(value_name = "PLACE", help = PLACE_HELP)]
    place: String,
    // Off by default, and it has no gain to measure. A backup does not change who may read a cluster, so nothing else would protect the data.
    // Turn it on to publish that data. See journal/bugs/commands-that-leak.md.
    /// Restore data that needed a token into a cluster that others can read without one
    #[arg(long)]
    allow_public: bool,
    /// Of the backups in the place, the one of this commit [default: the one that has the writes of all the others]
    #[arg(long, value_name = "COMMIT")]
    at: Option<String>,
    // Off by default, since it is slower. Turn it on if the nodes cannot reach the place. See journal/backups-by-files.md.
    /// Read a backup by files on this machine, and not on the nodes
    #[arg(long)]
    on_client: bool,
    /// Restore only the tokens and prefixes, into a cluster that may have data
    #[arg(long)]
    no_data: bool,
    #[command(flatten)]
    resources: Resources,
}

/// Writes one snapshot of the store to a place.
pub async fn backup(connection: Connection, args: BackupArgs) -> Result<()> {
    let cluster = Cluster::connect(connection).await?;
    let new_folders = std::path::absolute(&args.place)?.ancestors().take_while(|it| !it.exists()).count();
    if !args.place.contains("://") {
        // As private as the nodes' own folders.
        (DirBuilder::new().recursive(true).mode(0o700).create(&args.place))
            .map_err(|error| Error::Disk(format!("{}: {error}", args.place)))?;
        hexad_runtime::sync_ancestors(Path::new(&args.place))?;
    }
    let place = Place::open(&args.place)?;
    interruptibly(cluster, move |cluster| {
        if args.files {
            return files::save(cluster, &place, args.options.quiet).inspect_err(|_| {
                _ = place.folder().map(|folder| private::remove_unused(folder, new_folders));
            });
        }
        let claim = cluster.runtime.block_on(Claim::take(&place))?;
        private::make_private(&place)?;
        let Manifest { quads, commit, parts, .. } =
            write_backup(cluster, &args.options, claim).inspect_err(|_| {
                eprintln!("warning: this backup is unfinished. Run the same command to take it up again.")
            })?;
        if !args.options.quiet {
            let (size, name) =
                (bytesize::ByteSize(parts.iter().map(|part| part.size_bytes).sum()), place.name);
            println!("Backed up {quads} quads ({size}), as of commit {commit}, to {name}.");
        }
        Ok(())
    })
    .await?
}

fn write_backup(cluster: &Cluster, options: &ExportOptions, claim: Claim<'_>) -> Result<Manifest> {
    let parts = Mutex::new(Vec::new());
    let needs_token = needs_token(cluster)?;
    let own_mark = dump_of_backup(rand::random());
    let put_part = |mut bytes: Vec<u8>| {
        let mut parts = parts.lock();
        let first_line = if parts.is_empty() { DUMP_BEGINS } else { DUMP_CONTINUES };
        bytes.splice(..0, compress(&[first_line, &own_mark].concat())?);
        let part = Part::new(parts.len(), &claim.tag, &bytes);
        parts.push(part.clone());
        drop(parts);
        cluster.runtime.block_on(claim.put(&part.name, bytes.into()))
    };
    let filling = Mutex::new(Vec::new());
    let Exported { at, commit, quads, .. } = export(
        cluster,
        options,
        |_| Ok(()),
        |text| {
            let frame = compress(text)?;
            let full = {
                let mut part = filling.lock();
                part.extend_from_slice(&frame);
                (part.len() >= PART_BYTES).then(|| std::mem::take(&mut *part))
            };
            full.map_or(Ok(()), put_part)
        },
    )?;
    let mut last = filling.into_inner();
    last.extend(compress(&dump_ends(quads))?);
    put_part(last)?;
    let mut manifest = Manifest::new(commit, quads, parts.lock().clone());
    manifest.needs_token = Some(needs_token);
    let layout = cluster.fetch_layout(Commit::MAX)?;
    manifest.bands = layout.bands.list().to_vec();
    manifest.set_prefixes(own_prefixes(&layout));
    manifest.set_keys(SavedKeys::fetch(cluster, at));
    cluster.runtime.block_on(claim.finish(&manifest))?;
    Ok(manifest)
}

/// Whether a file lies in a backup's folder as one of its parts. Those of older backups bear no mark of their own.
pub(crate) fn is_part_of_backup(path: &Path) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let is_our_manifest = |json: String| json.contains("\"format_version\"") && json.contains("\"parts\"");
    path.file_name().is_some_and(|name| is_part_name(&name.to_string_lossy()))
        && (path.with_file_name(CLAIM).exists()
            || std::fs::read_to_string(path.with_file_name(MANIFEST)).is_ok_and(is_our_manifest))
}

/// Loads a backup into an empty cluster, with the exit codes of a load.
pub async fn restore(connection: Connection, args: RestoreArgs) -> ExitCode {
    let settings = Settings { origin: Origin::Backup, ..args.resources.settings() };
    let (quiet, no_data, args) = (settings.quiet, args.no_data, Arc::new(args));
    let extras = Arc::new(OnceLock::new());
    if !no_data {
        let (args, found) = (args.clone(), extras.clone());
        let restore =
            move |cluster: &Cluster, settings: &Settings| restore_quads(cluster, settings, &args, &found);
        let status = command::run(connection.clone(), settings, restore).await;
        if status != ExitCode::SUCCESS || extras.get().is_none_or(Extras::is_empty) {
            return status;
        }
    }
    let add_extras = move |cluster: &Cluster| {
        // Without the quads, a key would vouch for a write that may not be there.
        let read = || Ok(Extras { keys: None, ..cluster.runtime.block_on(read_extras(&args))? });
        extras.get().cloned().map_or_else(read, Ok::<_, Error>)?.restore(cluster, quiet)
    };
    match async { interruptibly(Cluster::connect(connection).await?, add_extras).await? }.await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if no_data => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!(
                "error: {error}\nThe data is restored, but perhaps not its tokens and prefixes. Run this again with --no-data."
            );
            ExitCode::from(OUTCOME_UNKNOWN)
        }
    }
}

/// Leaves the backup's `extras` for the caller.
fn restore_quads(
    cluster: &Cluster,
    settings: &Settings,
    args: &RestoreArgs,
    extras: &OnceLock<Extras>,
) -> Result<Report, Failure> {
    let (runtime, refused) = (&cluster.runtime, Failure::NothingChanged);
    let place = &Arc::new(runtime.block_on(Place::find(&args.place)).map_err(refused)?);
    if let Some(catalog) = runtime.block_on(Catalog::find(place)).map_err(refused)? {
        let (manifest, found) = runtime.block_on(catalog.choose(args.at.as_deref())).map_err(refused)?;
        let manifest = &manifest;
        let empty_at = check_target(cluster, args, manifest.needs_token).map_err(refused)?;
        extras.get_or_init(|| found);
        if !settings.quiet {
            println!("Restoring the backup that was taken at commit {}.", manifest.commit);
        }
        let restored = files::Restore { cluster, settings, place, manifest, empty_at }.run(args.on_client);
        let noted = match &restored {
            Ok(report) => runtime.block_on(catalog.note_restore(cluster.id(), report.commit)),
            Err(Failure::NothingChanged(_)) => Ok(()),
            Err(_) => Err(Error::Invalid("the restore's commit is not known".into())),
        };
        if let Err(error) = noted {
            eprintln!(
                "warning: back this cluster up to a new place, or restores from this one will need --at: {error}"
            );
        }
        return restored;
    }
    let manifest = runtime.block_on(read_manifest(place, args.at.as_deref())).map_err(refused)?;
    extras.get_or_init(|| manifest.extras());
    let Manifest { commit, quads, parts, needs_token, bands, .. } = manifest;
    let empty_at = check_target(cluster, args, needs_token.unwrap_or(true)).map_err(refused)?;
    let restoring = Some(Restoring { empty_at, backup: commit });
    let sources = Vec::from_iter(parts.into_iter().map(|part| source(cluster, place.clone(), part)));
    if crate::bands::are_lacking(cluster, &bands) {
        check_parts(cluster, settings, &sources).map_err(refused)?;
        crate::bands::restore(cluster, &bands).map_err(refused)?;
    }
    load(cluster, &Inputs { sources, folders: Vec::new(), expected_quads: Some(quads), restoring }, settings)
}

async fn read_extras(args: &RestoreArgs) -> Result<Extras> {
    let place = Place::find(&args.place).await?;
    Ok(match Catalog::find(&place).await? {
        Some(catalog) => {
            let (manifest, extras) = catalog.choose(args.at.as_deref()).await?;
            if extras.tokens.is_empty() {
                let lack = format!("the backup of commit {} has no tokens", manifest.commit);
                eprintln!("warning: {}.", catalog.with_choices(&lack));
            }
            extras
        }
        None => read_manifest(&place, args.at.as_deref()).await?.extras(),
    })
}

/// Fails unless the cluster may take the backup. Returns a commit at which it was empty.
fn check_target(cluster: &Cluster, args: &RestoreArgs, needs_token: bool) -> Result<Commit> {
    let empty_at = check_empty(cluster)?;
    if needs_token && !args.allow_public && is_public(cluster)? {
        return Err(Error::Invalid(
            "this data needed a token, or its backup does not say, and anybody who reaches this cluster may read \
             it without one. Turn tokens on, without http.anonymous_role, or add --allow-public"
                .into(),
        ));
    }
    if needs_token && !args.allow_public && !self::needs_token(cluster)? {
        let what =
            "restoring data that needed a token into a cluster without tokens, unless with --allow-public,";
        cluster.layout().format.require(Format::V18, what)?;
        cluster.ask_anyone(&Protect)?;
    }
    Ok(empty_at)
}

/// Whether the cluster's data may be made public only by the operator's word. A stay on loopback does not change that.
fn needs_token(cluster: &Cluster) -> Result<bool> {
    Ok(match cluster.ask_anyone(&GetAudience)? {
        Audience::TokenHolders => true,
        Audience::ThisMachine => cluster.fetch_layout(Commit::MAX)?.is_protected,
        Audience::Anybody => false,
    })
}

fn is_public(cluster: &Cluster) -> Result<bool> {
    match cluster.ask_anyone(&GetAudience)? {
        Audience::TokenHolders => return Ok(false),
        Audience::Anybody => return Ok(true),
        Audience::ThisMachine => {}
    }
    // Each node knows only where it listens itself.
    for member in cluster.layout().placement.members() {
        let audience = cluster.runtime.block_on(cluster.ask(member.id, &GetAudience)).map_err(|error| {
            Error::Unavailable(format!(
                "this data needed a token, and node {} does not say whether it is open to the network ({error}). \
                 Try again when it is up, or add --allow-public",
                member.id
            ))
        })?;
        if audience == Audience::Anybody {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn read_manifest(place: &Place, at: Option<&str>) -> Result<Manifest> {
    let invalid = |problem| Error::Invalid(format!("{} is not a whole backup: {problem}", place.name));
    let files = place.files().await?;
    let mut tags = Vec::from_iter(files.iter().filter_map(|(name, _)| tag_of_manifest(name)));
    if tags.is_empty() {
        if files.iter().any(|(name, _)| name == CLAIM) {
            return Err(invalid("it is still being written, or was interrupted".to_owned()));
        }
        tags.push("");
    }
    // The manifest of an earlier backup may have arrived late, after its parts were deleted.
    let (mut whole, mut problems) = (Vec::new(), Vec::new());
    for tag in tags {
        let json =
            place.get(&manifest_name(tag)).await?.ok_or_else(|| invalid("it has no manifest".into()))?;
        match Manifest::read(&json, &files) {
            Ok(manifest) => whole.push(manifest),
            Err(problem) => problems.push(problem),
        }
    }
    if whole.len() > 1 {
        let name = &place.name;
        return Err(Error::Invalid(format!("{name} holds several backups; leave only the manifest of one")));
    }
    let manifest = whole.pop().ok_or_else(|| invalid(problems.join("; ")))?;
    if at.is_some_and(|at| at != manifest.commit.to_string()) {
        let (name, commit) = (&place.name, manifest.commit);
        return Err(Error::Invalid(format!("{name} holds only commit {commit}; leave --at out")));
    }
    Ok(manifest)
}

/// Restoring on top of data would give neither the backup's graph nor the old one. Returns the commit that
/// was found empty.
fn check_empty(cluster: &Cluster) -> Result<Commit> {
    let at = cluster.ask_anyone(&hexad_node::load::ReadCommit)?;
    for shard in cluster.fetch_layout(at)?.placement.shards() {
        if !cluster.ask_shard(shard.id, &QuadsAfter { shard: shard.id, at, after: None })?.is_empty() {
            return Err(Error::Invalid(
                "the cluster is not empty, and a restore neither replaces data nor adds to it. Check --endpoint. Or start a \
                 new cluster (`hexad cluster up --dir NEW --port PORT`), restore into that, and keep this one until you \
                 have checked the result"
                    .into(),
            ));
        }
    }
    Ok(at)
}

/// Opening a part compares it with its checksum.
fn check_parts(cluster: &Cluster, settings: &Settings, parts: &[Source]) -> Result<()> {
    let check = |part: &Source| {
        cluster.stop.check()?;
        (part.open)().map(drop).map_err(|error| Error::Invalid(format!("{}: {error}", part.name)))
    };
    crate::parallel::map(parts, settings.threads, check)?;
    cluster.stop.check_signals()
}

fn source(cluster: &Cluster, place: Arc<Place>, part: Part) -> Source {
    let (name, size_bytes) = (format!("{}/{}", place.name, part.name), Some(part.size_bytes));
    let runtime = cluster.runtime.clone();
    let open = move || {
        let bytes = runtime.block_on(place.get(&part.name)).map_err(std::io::Error::other)?;
        let bytes = bytes.ok_or(std::io::ErrorKind::NotFound)?;
        if !part.matches(&bytes) {
            return Err(std::io::Error::other("it is damaged: its checksum is not the manifest's"));
        }
        Ok(Box::new(std::io::Cursor::new(bytes)) as Reader)
    };
    Source {
        name,
        syntax: Syntax::Rdf(RdfFormat::NQuads),
        base_iri: None,
        size_bytes,
        listed: None,
        open: Box::new(open),
    }
}
