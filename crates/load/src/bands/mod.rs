//! `hexad cluster bands`: chooses [`Bands`] from a sample of the data, and gives them to an empty cluster.
//!
//! `sample` weighs the namespaces, and `choice` shares the buckets among them.

mod choice;
mod sample;

use std::path::PathBuf;

use hexad_log::LoadOutcome;
use hexad_model::{BUCKETS, Band, Bucket, Error, Layout, Result};
use hexad_node::load::{ReadCommit, SetBands};
use indicatif::ProgressBar;
use oxrdfio::RdfFormat;

use self::sample::Sample;
use crate::cluster::{Cluster, Connection};
use crate::command::interruptibly;
use crate::input::source::{Expected, Source, Syntax, parse_format};
use crate::partitions::Partitions;
use crate::scratch::ScratchSpace;
use crate::session::{unexpected, until_allowed};
use crate::settings::Settings;

const MEMORY_BYTES: usize = 1 << 30;
const LITERALS_NAME: &str = "(literals)";
/// The only refusal of bands that passes. Nodes of every version tell it by these words alone.
const LOAD_IS_OPEN: &str = "a load or a dump is under way";

#[derive(Debug, clap::Args)]
pub struct BandsArgs {
    /// A sample of all that the cluster will hold, with each kind of thing in its true proportion; a million triples
    /// are plenty. Files or folders, as for `hexad load`, or `-` for standard input
    #[arg(value_name = "SAMPLE", required = true)]
    files: Vec<PathBuf>,
    /// The syntax: nt, nq, ttl, trig, rdf or jsonld [default: from each file's name; nq, which includes nt, for pipes]
    #[arg(long, value_parser = parse_format)]
    format: Option<RdfFormat>,
    // Off by default. It saves a fifth of a query's CPU among 133 shards. It is off because the band's nodes
    // number nearly all terms of a load, which made 399 large ones take twice as long, and because a search of all text has only
    // their cores. Turn it on if loads are few, and most queries filter or sort by text. See journal/bands.md.
    /// Give literals a band too. Some queries then take fewer messages, and large loads and searches of all text are slower
    #[arg(long)]
    band_literals: bool,
    /// It is the default.
    #[arg(long, hide = true, conflicts_with = "band_literals")]
    hash_literals: bool,
    /// Count a namespace, as the summary names it, as FACTOR times its size: above 1 if it is asked more than its size
    /// suggests. The other bands' nodes then need more disk. May be repeated
    #[arg(long, value_name = "NAMESPACE=FACTOR", value_parser = parse_weight)]
    weight: Vec<(String, f64)>,
    /// Only show the bands, which can never be changed once they are set
    #[arg(long)]
    dry_run: bool,
    /// Show no summary
    #[arg(long, short)]
    quiet: bool,
}

/// Gives the encoded prefix, and the factor.
fn parse_weight(text: &str) -> Result<(String, f64), String> {
    let (name, factor) = text.rsplit_once('=').ok_or("expected NAMESPACE=FACTOR")?;
    let factor = factor.parse().ok().filter(|it| (0.1..=10.0).contains(it));
    let prefix = if name == LITERALS_NAME { choice::LITERAL_PREFIXES[0].into() } else { format!("<{name}") };
    Ok((prefix, factor.ok_or("the factor must be a number from 0.1 to 10")?))
}

pub async fn bands(connection: Connection, args: BandsArgs) -> Result<()> {
    // A sample is often cut out of a larger file, and a statement more or less changes nothing.
    // One thread cuts a sample into the same chunks every time, so repeating the command gives the same bands.
    let settings = Settings { is_lenient: true, ..Settings::new(1, MEMORY_BYTES, std::env::temp_dir()) };
    let weighs_literals = args.weight.iter().any(|(prefix, _)| prefix == choice::LITERAL_PREFIXES[0]);
    let has_literal_band = !args.hash_literals && (args.band_literals || weighs_literals);
    interruptibly(Cluster::connect(connection).await?, move |cluster| {
        let sample = read_sample(cluster, &args, &settings)?;
        let layout = cluster.layout();
        let list = choice::choose(&sample, &wanted_ends(&layout), has_literal_band, &args.weight)?;
        if !args.dry_run {
            cluster.stop.check_signals()?;
            cluster.ask_anyone(&SetBands(list.clone()))?;
        }
        if !args.quiet {
            print(&list, layout.placement.shards().len());
            println!("Other terms are hashed over all shards.");
            println!(
                "{}",
                if args.dry_run { "Nothing was changed." } else { "The bands are set. Now load the data." }
            );
        }
        Ok(())
    })
    .await?
}

/// Where bands should end: with the shards. Once it has bands, with those, so that the command can be repeated after a split.
fn wanted_ends(layout: &Layout) -> Vec<Bucket> {
    match layout.bands.list() {
        [] => Vec::from_iter(layout.placement.shards().iter().map(|shard| shard.id.end)),
        bands => Vec::from_iter(bands.iter().map(|band| band.start + band.width)),
    }
}

fn read_sample(cluster: &Cluster, args: &BandsArgs, settings: &Settings) -> Result<Sample> {
    let expected = args.format.map_or(Expected::Documents, |format| Expected::Given(Syntax::Rdf(format)));
    let mut sources = Vec::new();
    for path in &args.files {
        sources.extend(Source::all_at(path, expected, None, false)?);
    }
    let (partitions, space) =
        (Partitions::new(&cluster.layout()), ScratchSpace::new(settings.temp_dir.clone()));
    Sample::of(&crate::input::parse(
        &sources,
        settings,
        &partitions,
        &space,
        &ProgressBar::hidden(),
        cluster,
    )?)
}

fn print(list: &[Band], shards: usize) {
    println!("buckets     shards  namespace");
    for &Band { ref prefix, start, width, .. } in list {
        let name = match prefix.strip_prefix('<') {
            Some(namespace) => namespace,
            None if prefix == choice::LITERAL_PREFIXES[0] => LITERALS_NAME,
            None => continue,
        };
        let (end, shards) = ((start + width - 1) % BUCKETS as u16 + 1, usize::from(width) * shards);
        println!("{start:04}-{end:04} {:8.1}  {}", shards as f64 / BUCKETS as f64, name);
    }
}

/// Whether [`restore`] would try to set them.
pub(crate) fn are_lacking(cluster: &Cluster, list: &[Band]) -> bool {
    !list.is_empty() && cluster.layout().bands.is_empty()
}

/// Gives a cluster that is about to be restored the bands of its backup, unless it has its own or can take none.
/// That cannot be undone, so the backup must have been checked.
pub(crate) fn restore(cluster: &Cluster, list: &[Band]) -> Result<()> {
    if !are_lacking(cluster, list) {
        return Ok(());
    }
    let set = || {
        match cluster.ask_anyone(&SetBands(list.to_vec())) {
            Err(Error::Invalid(reason)) if reason.contains(LOAD_IS_OPEN) => {
                return Ok(LoadOutcome::Wait(reason));
            }
            Err(Error::Invalid(reason)) => eprintln!("warning: the backup's bands are left out: {reason}."),
            outcome => outcome?,
        }
        Ok(LoadOutcome::Done(0))
    };
    if let outcome @ LoadOutcome::Wait(_) = until_allowed(cluster, &ProgressBar::hidden(), set)? {
        return Err(unexpected(outcome));
    }
    cluster.fetch_layout(cluster.ask_anyone(&ReadCommit)?).map(drop)
}
