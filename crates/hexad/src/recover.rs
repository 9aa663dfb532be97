//! `hexad recover`: a working cluster from the folders that are left. See [`hexad_node::recovery`].

mod consent;
mod owner;
mod undo;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hexad_model::{Format, Member, NodeId};
use hexad_node::recovery::{KeptHistory, Plan, Report, inspect_keeping};
use hexad_runtime::{Disk, Env};

pub use self::undo::machine_note_beside;
use crate::cluster::{Folder, Prober};
use crate::config::{Config, Entry};

const MEMORY_BYTES: usize = 512 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
Use it only when a majority of the voters is gone for good, or when one is gone and the rest have restarted.
Stop every node first, with `hexad cluster down`.

On one machine:
  hexad recover --dir D --zone b

On several, write a report on each machine that survives, copy all the reports to each, and recover each:
  hexad recover --dir D --report > $(hostname).json
  hexad recover --dir D *.json

If any voter's log is not at hand, it cannot tell whether that holds later writes, and asks for --give-up-absent.
If the folders that are at hand have writes that it would drop, it asks for --roll-back.

It reads every file before it changes any, and keeps each folder's former contents in `before-recovery`. If it is
cut short, run it again.

Then `hexad cluster up --dir D`. The cluster is in a new epoch, which keeps the lost nodes out until they are
emptied. Writes that only their folders hold are dropped. A zone that is recovered alone serves reads, and refuses
writes until a second zone has joined and holds every shard.

If the lost zones turn up after all, stop every node and run `hexad recover --dir D --undo` on every machine.")]
pub struct Args {
    /// The cluster's folder, or with --config, one node's
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's file, for a node that was started by `hexad node`
    #[arg(long)]
    config: Option<PathBuf>,
    /// Use only this zone's folders, and set the others aside, unless they have later writes [default: use all that hold data]
    #[arg(long, conflicts_with = "config")]
    zone: Vec<String>,
    /// Only print a report on this machine's folders, and change nothing
    #[arg(long, conflicts_with = "reports")]
    report: bool,
    /// Go back to the folders from before the recovery that began this epoch. The number is needed from the second
    /// recovery on
    #[arg(long, value_name = "EPOCH", conflicts_with_all = ["zone", "report", "single_copy", "give_up_absent", "log_from", "reports"])]
    undo: Option<Option<u32>>,
    // Off by default. It recovers folders that would otherwise be refused, and has no gain to measure. It is off
    // because it may drop acknowledged writes. Turn it on only when the command asks for it, and no other disk can be
    // had. See journal/unreadable-files.md.
    /// Go ahead even if the newest commits must be dropped, or damaged files may hold some
    #[arg(long)]
    roll_back: bool,
    // Off by default, since it loses snapshots. It saves up to half of the shards' size in room: turn it on when a recovery
    // fails for lack of that. See journal/bugs/rebuilt-side-needs-too-much-room.md.
    /// Build a damaged shard again without the snapshots from before the last hub had spread, if that takes less room
    #[arg(long, conflicts_with = "undo")]
    give_up_history: bool,
    // Off by default. It recovers without some of the voters, and has no gain to measure. It is off because the
    // rest may be behind, and cannot tell. Turn it on only when the command asks for it, and the machines that it
    // names are gone for good. See journal/bugs/m4-recovery-of-a-zone-that-lagged.md.
    /// Declare that the absent machines are gone for good, with any writes that only they hold. It is needed if any
    /// voter's sound log is not at hand, and never implies --roll-back
    #[arg(long)]
    give_up_absent: bool,
    // Off by default. Writes resume without waiting for the first copy to a second zone; that wait was not measured. It
    // is off because they are then acknowledged on one replica, against the first promise. Turn it on only if no second
    // zone will come soon, and such writes may be lost. See journal/bugs/b12-recovered-zone-acknowledges-alone.md.
    /// Let a zone that is recovered alone take writes, each of which is then lost with one disk. An old copy of its
    /// folders takes writes too, if it is started out of the cluster's reach. Pass it on every machine or on none
    #[arg(long, conflicts_with = "report")]
    single_copy: bool,
    /// A folder with a copy of another machine's `log`, if the command has asked for one. With a copy of its `shards`, a
    /// damaged dictionary can be mended; name it for the report too
    #[arg(long, value_name = "DIR")]
    log_from: Vec<PathBuf>,
    /// The reports of all the machines that survive, this one included
    reports: Vec<PathBuf>,
}

/// A folder to recover from. It stays locked, so its report stays true.
struct Survivor {
    path: PathBuf,
    env: Env,
    report: Report,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(is_folder(&args.dir)?, "there is no folder {}", args.dir.display());
    let folder = Folder::new(&args.dir)?;
    let config = args.config.as_deref().map_or_else(|| folder.config(), Config::read)?;
    let reports = args.reports.iter().map(|path| read_reports(path)).collect::<Result<Vec<_>>>()?.concat();
    let data_dirs = config.entries().into_iter().map(|entry| folder.data_dir(entry.member.id));
    owner::act_as_user_of(&Vec::from_iter(data_dirs.chain([args.dir.clone()])))?;
    let _launcher = (args.config.is_none() && !args.report).then(|| folder.lock()).transpose()?;
    let (paths, lost) = sort_folders(&args, &folder, &config)?;
    if let Some(number) = args.undo {
        return undo::run(&args, &folder, config, number);
    }
    let in_folder = |path: &Path| format!("in {}; nothing was changed", path.display());
    let envs = paths.iter().map(|path| lock_folder(path).with_context(|| in_folder(path)));
    let envs = envs.collect::<Result<Vec<Env>>>()?;
    for path in &args.log_from {
        let has =
            |name| path.join(name).try_exists().with_context(|| format!("cannot read {}", path.display()));
        ensure!(has("log")? || has("shards")?, "there is no folder `log` in {}", path.display());
    }
    let at_hand = paths.iter().chain(&args.log_from).map(|path| Ok(Disk::new(path)?.read_only()));
    let at_hand = at_hand.collect::<Result<Vec<Disk>>>()?;
    let history = if args.give_up_history { KeptHistory::WithoutSpreading } else { KeptHistory::All };
    let mut survivors = Vec::new();
    for (path, env) in paths.into_iter().zip(envs) {
        let report = inspect_keeping(&env, &at_hand, history).with_context(|| in_folder(&path))?;
        survivors.extend(report.map(|report| Survivor { path, env, report }));
    }
    // Such a folder may be left out because it cannot be read, and holds no data for this.
    for path in &lost {
        let count =
            |disk: Disk| survivors.iter_mut().try_for_each(|it| it.report.count_beyond_undone_in(&disk));
        warn_of_numbers(Disk::new(path).map(|disk| disk.read_only()).and_then(count));
    }
    let cluster_disk = args.config.is_none().then(|| Disk::new(&args.dir)).transpose()?;
    if let Some(disk) = &cluster_disk {
        let disk = disk.read_only();
        warn_of_numbers(survivors.iter_mut().try_for_each(|it| it.report.count_beyond_last_recovery(&disk)));
    }
    // Otherwise --zone would recover from another zone's data, and set the zone's own aside as if it were lost.
    if args.config.is_none() {
        survivors.iter().try_for_each(|survivor| check_owner(survivor, &folder))?;
    }
    ensure!(!survivors.is_empty(), "no such folder in {} holds a node's data", args.dir.display());
    if args.report {
        let reports: Vec<&Report> = survivors.iter().map(|survivor| &survivor.report).collect();
        // With the line feed nothing stays in the buffer, whose failure to be written at exit would go unseen.
        return Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(&reports)?)?);
    }

    let reports = all_reports(&args, &folder, &config, &survivors, reports)?;
    let is_ours = |report: &Report| report.identity.cluster == config.cluster;
    ensure!(reports.iter().all(is_ours), "not every report is about the cluster {}", config.cluster);
    let listed: Vec<Member> = config.entries().into_iter().map(|entry| entry.member).collect();
    let mut plan = Plan::new(&reports).context("nothing was changed")?;
    // A cluster of one zone stays one that keeps a single copy, unless its folders may be from before it grew.
    if args.single_copy || listed.iter().any(|member| member.zone != listed[0].zone) {
        plan.set_single_copy(args.single_copy);
    }
    survivors.iter().try_for_each(|survivor| plan.check(&survivor.report)).context("nothing was changed")?;

    let silent = check_stopped(&config, &listed, &plan)?;
    // Only now, so that nobody is offered a flag that drops writes while the cluster still runs.
    let withdrawn = consent::check(&args, &folder, &listed, &plan)?;

    for Survivor { env, report, .. } in &survivors {
        plan.check_logs(report.identity.node, &env.disk, &at_hand).context("nothing was changed")?;
    }

    for damage in &plan.harmless_damage {
        eprintln!(
            "On {damage}. The commit log or other stores hold all that this one did, so nothing is lost."
        );
    }
    for Survivor { path, env, report } in &survivors {
        for damage in report.repairable_damage() {
            eprintln!("In {}: {damage}. Other files hold the same, so no write is lost.", path.display());
        }
        withdrawn.note_in(&env.disk).with_context(|| format!("in {}; run this again", path.display()))?;
        let kept = plan
            .apply_with_logs(env, report, &at_hand)
            .inspect_err(|error| {
                if plan.spreads_hubs() && !args.give_up_history && matches!(error, hexad_model::Error::Disk(_)) {
                    eprintln!(
                        "To keep the history, every shard's files that hold entries of hubs are written anew. That can take \
                         half as much room again as the shards have. If you cannot make room, run this, and any --report, \
                         with --give-up-history."
                    );
                }
            })
            .with_context(|| format!("in {}; run this again", path.display()))?;
        eprintln!(
            "The former files are in {}. Without them this cannot be undone.",
            path.join(kept).display()
        );
    }
    lost.iter().try_for_each(|path| set_aside(path, &format!("before-epoch-{}", plan.epoch.number)))?;
    if let Some(Err(error)) = cluster_disk.map(|disk| plan.note_numbers_in(&disk)) {
        eprintln!("warning: {error}. A later recovery from old copies may give lower commit numbers.");
    }
    if !plan.replays_log() {
        eprintln!(
            "warning: no commit log could be used, so any writes that the shards had yet to sync are lost."
        );
    }
    println!(
        "Recovered up to commit {}. Node {} holds the commit log.",
        plan.number_of(plan.commit),
        plan.voter()
    );
    println!("It is now {}.", plan.epoch);
    println!("Writes that only the absent folders hold are dropped, even if they were acknowledged.");
    if !silent.is_empty() {
        println!(
            "These do not answer: {}. If they still run, stop them: whatever they acknowledge is dropped too.",
            name_machines(&silent)
        );
    }
    if let Some(first) = plan.shortens_history_to() {
        println!("The surviving stores no longer hold the snapshots before commit {first} that have no tag.");
    }
    for node in plan.cancelled_retirements() {
        println!("Node {node} is no longer being retired, since no other node of its zone would be left.");
    }
    if plan.format() < Format::OLDEST_SERVED {
        println!(
            "It is in format {}, and serves nothing until you run `hexad cluster upgrade --keep-recovery`, which makes \
             the recovery final.",
            plan.format()
        );
    } else if plan.format() < Format::NEWEST {
        println!(
            "It is in format {}. If the cluster had been upgraded, the survivors missed that: run `hexad cluster upgrade` again.",
            plan.format()
        );
    }
    if !plan.keeps_keys() {
        println!(
            "Some idempotency keys are lost. So that no write applies twice, the cluster refuses keys that it does not \
             know for its first eleven minutes, unless they come with the header `Hexad-New-Key`."
        );
    }
    if plan.awaits_second_zone() {
        println!(
            "It serves reads, and refuses writes until a second zone holds every shard. To write to one zone \
             alone, run this again with --single-copy."
        );
    }
    Ok(())
}

fn warn_of_numbers(counted: hexad_model::Result<()>) {
    if let Err(error) = counted {
        eprintln!("warning: {error}. The new commit numbers may be lower than those of an earlier recovery.");
    }
}

/// Unlike [`Path::is_dir`], it fails if the disk cannot say.
fn is_folder(path: &Path) -> Result<bool> {
    match path.metadata() {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        found => Ok(found.with_context(|| format!("cannot look for {}", path.display()))?.is_dir()),
    }
}

/// Those of `members` that run or wait to start in the plan's cluster, and those that do not answer.
fn probe<'a>(config: &Config, members: Vec<&'a Member>, plan: &Plan) -> Result<[Vec<&'a Member>; 2]> {
    let answers =
        crate::block_on(async { anyhow::Ok(Prober::new(config)?.ask(members.iter().copied()).await) })?;
    let (mut running, mut silent) = (Vec::new(), Vec::new());
    for (member, answer) in members.into_iter().zip(answers) {
        match answer.map(|answer| answer.epoch.or(answer.waits_in)) {
            Some(Some(epoch)) if epoch.cluster_id == plan.epoch.cluster_id => running.push(member),
            Some(_) => {}
            None => silent.push(member),
        }
    }
    Ok([running, silent])
}

/// Fails if a node that the plan gives up still runs in the cluster. Gives those that do not answer.
fn check_stopped<'a>(config: &Config, listed: &'a [Member], plan: &'a Plan) -> Result<Vec<&'a Member>> {
    let [originals, _] = probe(config, plan.possible_originals(listed), plan)?;
    let [running, silent] = probe(config, plan.given_up(listed, !originals.is_empty()), plan)?;
    ensure!(
        running.is_empty(),
        "these still run, and may hold writes that the recovery would drop: {}. If the cluster answers there, it needs \
         no recovery. Otherwise stop them, and bring their reports too. Nothing was changed",
        name_machines(&running)
    );
    Ok(silent)
}

fn name_machines(members: &[&Member]) -> String {
    let name = |member: &&Member| format!("node {} (zone {}, {})", member.id, member.zone, member.host());
    members.iter().map(name).collect::<Vec<_>>().join(", ")
}

/// Fails unless the survivor's folder is in the place of the node that it belongs to.
fn check_owner(survivor: &Survivor, folder: &Folder) -> Result<()> {
    let owner = survivor.report.identity.node;
    ensure!(
        survivor.path == folder.data_dir(owner),
        "{} holds the data of node {owner}, which belongs in {}. Is the right disk mounted? Nothing was changed",
        survivor.path.display(),
        folder.data_dir(owner).display()
    );
    Ok(())
}

/// The reports that the plan is made from.
fn all_reports(
    args: &Args,
    folder: &Folder,
    config: &Config,
    survivors: &[Survivor],
    reports: Vec<Report>,
) -> Result<Vec<Report>> {
    let host = folder.host()?;
    if args.reports.is_empty() {
        ensure!(args.config.is_none() && host.is_none(), "name the reports of all machines; see --help");
        return Ok(survivors.iter().map(|survivor| survivor.report.clone()).collect());
    }
    let is_here =
        |entry: &Entry<'_>| args.config.is_none() && host.as_ref().is_none_or(|it| *it == entry.machine.host);
    for node in config.entries().into_iter().filter(is_here).map(|entry| entry.member.id) {
        let is_about_it = |report: &Report| report.identity.node == node;
        ensure!(
            !reports.iter().any(is_about_it)
                || survivors.iter().any(|survivor| is_about_it(&survivor.report)),
            "the report on node {node} is stale: its folder is empty or left out. Nothing was changed"
        );
    }
    Ok(reports)
}

/// Moves a folder out of its node's way, by giving it this extension.
fn set_aside(path: &Path, extension: &str) -> Result<()> {
    let mut aside = path.with_extension(extension);
    while aside.try_exists()? {
        aside.add_extension("again");
    }
    crate::durable::rename(path, &aside).with_context(|| format!("cannot set {} aside", path.display()))?;
    eprintln!("Set aside as {}. It may hold writes that no other folder has.", aside.display());
    Ok(())
}

/// The folders to recover from, and those to set aside.
fn sort_folders(args: &Args, folder: &Folder, config: &Config) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    if args.config.is_some() {
        return Ok((vec![args.dir.clone()], Vec::new()));
    }
    let entries = config.entries();
    let running: Vec<NodeId> =
        entries.iter().map(|it| it.member.id).filter(|&id| folder.is_running(id)).collect();
    ensure!(running.is_empty(), "nodes {running:?} are running; stop them with `hexad cluster down`");
    for zone in &args.zone {
        ensure!(entries.iter().any(|entry| entry.member.zone == *zone), "there is no zone {zone}");
    }
    let (mut survivors, mut lost) = (Vec::new(), Vec::new());
    for member in entries.iter().map(|entry| &entry.member) {
        if !folder.data_dir(member.id).try_exists()? {
            continue;
        }
        let survives = args.zone.is_empty() || args.zone.contains(&member.zone);
        if survives { &mut survivors } else { &mut lost }.push(folder.data_dir(member.id));
    }
    Ok((survivors, lost))
}

fn lock_folder(path: &Path) -> Result<Env> {
    Ok(Env { disk: Disk::exclusive(path)?, ..Env::offline(0, path, MEMORY_BYTES)? })
}

fn read_reports(path: &Path) -> Result<Vec<Report>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not a report", path.display()))
}
