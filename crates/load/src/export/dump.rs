//! `hexad dump`.
//!
//! A dump in a file names its commit, and no two histories share a commit's number. So the next dump to that name can tell
//! whether it is a later snapshot of the same data. Whatever else it finds there, it keeps (`journal/dumps-replace.md`).

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hexad_formats::{
    DUMP_BEGINS, DumpHead, decompress, dump_checksum, dump_ends, dump_of_commit, format_of_name,
    with_dump_line,
};
use hexad_model::{Error, Result, Timeline};
use oxrdfio::RdfFormat;
use parking_lot::Mutex;

use super::take_name::take_name;
use super::{ExportOptions, Exported, compress, export};
use crate::cluster::{Cluster, Connection};
use crate::command::interruptibly;
use crate::standard_output::check_standard_output;

/// Ends the output of a dump that failed, so that a parser at the other end of a pipe fails too.
const INCOMPLETE: &[u8] = b"\"<< this dump is incomplete\n";
/// No dump is compressed with a larger window.
const WINDOW_BYTES_MAX: usize = 8 << 20;

#[derive(Debug, clap::Args)]
pub struct DumpArgs {
    /// Where to write, compressed if the name ends in .gz or .zst [default: standard output]
    #[arg(value_name = "FILE")]
    file: Option<PathBuf>,
    #[command(flatten)]
    options: ExportOptions,
}

/// Writes one snapshot of the store as N-Quads.
pub async fn dump(connection: Result<Connection>, args: DumpArgs) -> Result<()> {
    let file = args.file.filter(|path| path.as_os_str() != "-");
    // No output at all would be a valid dump of an empty store, so this comes before anything can fail.
    if file.is_none() {
        check_standard_output()?;
        print(DUMP_BEGINS)?;
    }
    let connected = async { Cluster::connect(connection?).await }.await;
    if connected.is_err() && file.is_none() {
        mark_incomplete();
    }
    interruptibly(connected?, move |cluster| {
        let Exported { commit, quads, .. } = match file {
            Some(path) => dump_to_file(cluster, &args.options, &path)?,
            None => dump_to_standard_output(cluster, &args.options).inspect_err(|_| mark_incomplete())?,
        };
        if !args.options.quiet {
            eprintln!("Dumped {quads} quads, as of commit {commit}.");
        }
        Ok(())
    })
    .await?
}

fn dump_to_standard_output(cluster: &Cluster, options: &ExportOptions) -> Result<Exported> {
    let exported = export(cluster, options, |_| Ok(()), print)?;
    print(&dump_ends(exported.quads))?;
    Ok(exported)
}

/// A reader that has gone is an error too, since it cannot be known whether it had seen enough or has died.
fn print(text: &str) -> Result<()> {
    let mut out = io::stdout().lock();
    let written = out.write_all(text.as_bytes()).and_then(|()| out.flush());
    written.map_err(|error| Error::Invalid(format!("the dump is incomplete: standard output: {error}")))
}

fn mark_incomplete() {
    // If this fails too, the exit status still tells.
    let _ = io::stdout().write_all(INCOMPLETE);
}

/// The file gets its name only when it is whole. Other programs would take a cut-off dump for valid N-Quads.
fn dump_to_file(cluster: &Cluster, options: &ExportOptions, path: &Path) -> Result<Exported> {
    let failed = |error: io::Error| Error::Disk(format!("{}: {error}", path.display()));
    // A symbolic link, such as /dev/stdout, would itself be replaced, and its target left as it was.
    let replaced = path.symlink_metadata().ok();
    if replaced.as_ref().is_some_and(|metadata| !metadata.is_file()) {
        return Err(Error::Invalid(format!(
            "{} is not a plain file; redirect standard output",
            path.display()
        )));
    }
    // `hexad dump genes.ttl` is more likely a slip for `hexad load`.
    let name = path.to_string_lossy();
    let holds_other_data = replaced.is_some_and(|metadata| metadata.len() > 0) && head_of(path).is_none();
    if holds_other_data && format_of_name(&name).is_some_and(|format| format != RdfFormat::NQuads) {
        return Err(Error::Invalid(format!(
            "{name} holds other data than a dump, and is left as it is. Delete it, or choose another name"
        )));
    }
    let misnamed = || {
        Error::Invalid(format!(
            "this dump would not load under the name {name}; end it in .nq, .nq.gz or .nq.zst"
        ))
    };
    let takes_named_graphs = match format_of_name(&name) {
        None | Some(RdfFormat::NQuads) => true,
        // The lines of the default graph are valid in these.
        Some(RdfFormat::NTriples | RdfFormat::Turtle | RdfFormat::TriG) => false,
        Some(_) => return Err(misnamed()),
    };
    let extension = path.extension().map(|extension| extension.to_string_lossy().to_ascii_lowercase());
    let encode = match extension.as_deref() {
        Some("zst" | "zstd") => compress,
        Some("gz") => gzip,
        Some("xz" | "bz2") => return Err(misnamed()),
        _ => |text: &str| Ok(text.as_bytes().to_vec()),
    };
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // As private as the nodes' own folders.
    let create = |path: &Path| File::options().write(true).create_new(true).mode(0o600).open(path);
    let file =
        Mutex::new(tempfile::Builder::new().suffix(".partial").make_in(folder, create).map_err(failed)?);
    let checksum = AtomicU64::new(0);
    let append = |text: &str| {
        checksum.fetch_add(
            text.lines().filter(|line| !line.starts_with('#')).map(str::as_bytes).fold(0, with_dump_line),
            Relaxed,
        );
        let bytes = encode(text)?;
        file.lock().write_all(&bytes).map_err(failed)
    };
    append(DUMP_BEGINS)?;
    let begin = |commit| append(&dump_of_commit(commit));
    let exported = export(cluster, options, begin, append)?;
    if exported.has_named_graphs && !takes_named_graphs {
        return Err(misnamed());
    }
    if exported.quads > 0 {
        append(&dump_checksum(checksum.load(Relaxed)))?;
    }
    append(&dump_ends(exported.quads))?;
    let file = file.into_inner();
    file.as_file().sync_all().map_err(failed)?;
    // The name may well be meant for this dump, so the command goes through. What had it is judged only once no other
    // dump can take its place.
    let displaced = take_name(file.into_temp_path(), path).map_err(failed)?;
    // The new name is durable only once its folder is, which may itself be new.
    hexad_runtime::sync_ancestors(path)?;
    for old in displaced {
        let is_empty = old.metadata().map_err(failed)?.len() == 0;
        match stands_in_for(&exported, &cluster.layout().timeline, &old) {
            Err(held) if !is_empty => {
                eprintln!("warning: {name} held {held}. That file is now {}.", old.display())
            }
            _ => std::fs::remove_file(old).map_err(failed)?,
        }
    }
    Ok(exported)
}

/// Whether a new dump makes a file needless. If not, the error says what that holds.
fn stands_in_for(new: &Exported, timeline: &Timeline, old: &Path) -> Result<(), &'static str> {
    match head_of(old) {
        None => Err("other data than a dump"),
        Some(DumpHead { is_empty: true, .. }) => Ok(()),
        Some(_) if new.quads == 0 => Err("a dump with data, and the new one is empty"),
        Some(DumpHead { commit: None, .. }) => Err("a dump that does not name its commit"),
        Some(DumpHead { commit: Some(commit), .. }) => match quads_if_unchanged(old) {
            Ok(None) | Err(_) => Err("a dump that has been edited, added to or cut, or that has no checksum"),
            Ok(Some(quads)) if new.quads < quads.div_ceil(2) => {
                Err("a dump with over twice the quads of the new one")
            }
            Ok(Some(_)) if timeline.leads_through(commit, new.commit) => Ok(()),
            Ok(Some(_)) => Err("a dump of another cluster, or of a commit that the new one lacks"),
        },
    }
}

/// `None` unless its last two lines fit all the others. The commit says nothing of what was done to a dump afterwards.
fn quads_if_unchanged(path: &Path) -> io::Result<Option<u64>> {
    let mut text = BufReader::new(decompress(&path.to_string_lossy(), File::open(path)?, WINDOW_BYTES_MAX)?);
    let (mut count, mut checksum) = (0u64, 0);
    let [mut last_but_one, mut last, mut line] = [const { Vec::new() }; 3];
    while text.read_until(b'\n', &mut line)? > 0 {
        count += 1;
        // Two marks come before the quads, and two after them.
        if count > 4 {
            checksum = with_dump_line(checksum, last_but_one.trim_ascii_end());
        }
        (last_but_one, last, line) = (last, line, last_but_one);
        line.clear();
    }
    let quads = count.saturating_sub(4);
    Ok((last_but_one == dump_checksum(checksum).as_bytes() && last == dump_ends(quads).as_bytes())
        .then_some(quads))
}

/// `None` if the file is no dump, or cannot be read.
fn head_of(path: &Path) -> Option<DumpHead> {
    let text = decompress(&path.to_string_lossy(), File::open(path).ok()?, WINDOW_BYTES_MAX).ok()?;
    DumpHead::read(text).ok()?
}

fn gzip(text: &str) -> Result<Vec<u8>> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes())?;
    Ok(encoder.finish()?)
}
