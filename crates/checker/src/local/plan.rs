//! Which faults a run has, by name: `kill:leader`, `pause:zone`, `recover` …

use std::fmt;

use anyhow::{Result, anyhow};
use clap::ValueEnum;
use rand::prelude::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Kill,
    /// SIGTERM.
    Stop,
    Pause,
    /// The struck nodes run for 2 ms in every 40.
    Throttle,
    Cut,
    /// The struck nodes' packets are lost.
    Mute,
    /// Packets to the struck nodes are lost.
    Deafen,
    NoCallsOut,
    NoCallsIn,
    Lossy,
    /// New connections between nodes take 3 s to open, and the struck nodes restart meanwhile.
    SlowDials,
    /// Many bulk loads begin at once, and the two other zones then freeze for 40 s.
    StalledLoaders,
    /// Cut off from one other zone, while the third hears both.
    Bridge,
    /// One node's link to the leader is cut for 2 s, again and again, while graphs are replaced through it.
    LateCopies,
    Wipe,
    RollBack,
    /// Back to the folder as it was when the run began.
    RollFarBack,
    /// Some of the files of a running node.
    Corrupt,
    /// Some of the files of a node that is down.
    CorruptAtRest,
    /// The log's files, of a node that is down.
    CorruptLog,
    FullDisk,
    /// `fsync` fails, and what it was to save is lost.
    FailSync,
    /// Dead until its replicas have been rebuilt elsewhere.
    StayDead,
    Retire,
    /// A folder from another cluster, and then one in an unknown format.
    Foreign,
    /// Nodes of another cluster, in the places of the struck ones.
    Stranger,
    /// A token is revoked while a node is frozen, and another while it is cut off. It needs `--also tokens`.
    Revoke,
    HardCase,
    /// The hard case with an empty disk in place of an old one.
    HardCaseEmpty,
    LoseShard,
    /// Kills, pauses and cuts that overlap.
    Storm,
    /// A storm in which any disk may fill, and the struck nodes' disks are emptied, rolled back and corrupted.
    DiskStorm,
    Grow,
    Split,
    /// A split in the middle of a storm.
    StormySplit,
    /// A node stays dead, and while its replicas move, a storm hits their holders and the voters.
    StormyMove,
    /// Many queries at once that each want more than the memory budget.
    Hogs,
    /// The same, with a low limit on open files.
    ScarceFiles,
    /// Hundreds of clients overload the cluster, and then one floods it.
    Crowd,
    /// Two zones are lost for good.
    Recover,
    /// Two zones return with empty disks, before the one that holds the data.
    EmptyMajority,
    /// All nodes restart but one of six voters, while a zone's disks are sound, old and empty in turn.
    ColdStart,
    /// A row of nodes joins. All nodes then restart but one without a vote, which the operator declares lost.
    LoseMember,
    /// One of six voters restarts while a zone is down.
    RestartInOutage,
    /// Two zones restart without the third.
    RestartWithoutZone,
    /// `hexad cluster init` on nodes whose folders have been emptied.
    FoundAgain,
    /// The folders of another cluster that has the same name.
    Namesake,
    /// Files that cannot be opened for a while.
    Unreadable,
    /// Two zones are lost for good, and the third has damaged files.
    RecoverDamaged,
    /// Thousands of connections whose requests never end.
    Flood,
    /// Frozen nodes are replaced at other addresses, and then wake on the far side of a partition.
    Replace,
    /// Exactly half of six voters stop.
    LoseHalf,
    /// Two zones are lost for good, and a node of the third had been cut off.
    RecoverLagging,
    /// Each zone gets a second copy and gives it up again, both during storms.
    Copies,
    /// Three of the four voters that have some writes go back to before them, and the fourth is away.
    LastCopy,
    /// Each half of the voters starts with empty folders in place of the other half.
    StandIns,
    /// The folders of a copy of the cluster that has taken a write of its own.
    Fork,
    /// A copy of the cluster starts beside it, at other addresses.
    Drill,
    /// Two zones are lost for good while the third refills its empty disks.
    RecoverCopying,
    /// Two zones are lost for good while the third copies a load that it missed.
    RecoverMissedLoad,
    /// Two zones are lost for good, and the third runs alone for a while.
    RecoverAlone,
    /// A node dies with its disk in each zone, and while they are rebuilt, a zone is lost. It needs 15 nodes.
    DeadInEveryZone,
    /// `hexad recover` on a stopped zone, while the others run.
    RecoverInError,
    /// Every node stops during a storm, and two zones must each be able to recover every write.
    StormyPowerCut,
    /// The same, just after a node has retired while a zone was cut off.
    RetirePowerCut,
    /// Two zones are lost for good, and one ordering is damaged in each replica of the third.
    RecoverDamagedOrdering,
    /// Every voter's log, each in another entry.
    DamageEveryLog,
    /// Every replica, each in another ordering than its peers.
    DamageEveryReplica,
    /// The file that says who a node is.
    DamageIdentity,
    /// Short queries that are very deep or wide.
    HostileQueries,
    /// An update that is valid on every state, beside a writer.
    RaceRefusals,
    /// A `SERVICE SILENT` whose endpoint fails after one request.
    FailingService,
    /// A dump that is cut off, and a backup's folder, as inputs of a load.
    CutCopies,
    /// Every node goes onto `--next-binary`, back, and forward again, and that one's format is then turned on.
    Upgrade,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Target {
    Node,
    Leader,
    Zone,
    LeaderZone,
    All,
}

#[derive(Debug, Clone, Copy)]
pub struct Fault {
    pub kind: Kind,
    pub target: Target,
}

const SHORT: &str = "kill:leader,pause:leader-zone,cut:leader,mute:zone,wipe:zone,kill:all,hard-case,lose-shard,\
    corrupt-log:leader,split,hogs";
const OUTAGES: &str = "kill:node,kill:leader,kill:zone,kill:leader-zone,pause:node,pause:leader,pause:zone,\
    pause:leader-zone,cut:node,cut:leader,cut:zone,cut:leader-zone,stop:leader,mute:leader,mute:zone,deafen:leader,\
    deafen:zone,no-calls-out:leader,no-calls-out:zone,no-calls-in:leader,no-calls-in:zone,bridge:leader-zone,\
    kill:all,pause:all,cut:all,lossy:all,lose-shard,storm,storm";
const DISKS: &str = "wipe:node,wipe:leader,wipe:zone,roll-back:node,roll-back:leader,roll-back:leader-zone,\
    roll-far-back:zone,corrupt:node,corrupt:leader,corrupt-at-rest:zone,corrupt-log:leader,full-disk:leader,\
    full-disk:zone,full-disk:all,hard-case:zone,hard-case:leader-zone,hard-case-empty,foreign,\
    fail-sync:leader-zone,fail-sync:all,disk-storm:zone,disk-storm:leader-zone";
const CHANGES: &str =
    "grow,split,stormy-split,stay-dead:node,stay-dead:leader,retire:leader,hogs,recover,empty-majority,storm";
/// Restarts without a voter, and an operator's mistakes. It needs six voters.
const OPERATIONS: &str = "cold-start:node,cold-start:leader,restart-in-outage:zone,restart-in-outage:leader-zone,\
    restart-without-zone:zone,restart-without-zone:leader-zone,found-again:zone,namesake:zone,unreadable:leader,\
    unreadable:zone,unreadable:all,unreadable:all,recover-damaged,flood:leader";
/// Voters that are replaced or left behind. It needs six voters.
const TAKEOVERS: &str = "replace:leader,replace:zone,replace:leader-zone,lose-half:zone,lose-half:leader-zone,\
    recover-lagging:node,recover-lagging:leader";
/// Harm to more than one zone at a time. It needs six voters.
const DISASTERS: &str = "last-copy:zone,stand-ins,fork:node,fork:zone,drill,recover-copying:zone,\
    recover-missed-load:zone,recover-alone,recover-in-error,recover-damaged-ordering,damage-every-log,\
    damage-every-replica,damage-identity:all,stormy-power-cut,stormy-power-cut,retire-power-cut";
/// No machine fails.
const REQUESTS: &str = "hostile-queries,race-refusals,failing-service,cut-copies";
/// Some of each, for clusters so large that all of them would take too long.
const LARGE: &str = "kill:leader-zone,pause:node,pause:zone,cut:leader,cut:leader-zone,no-calls-in:zone,mute:node,\
    kill:all,wipe:zone,corrupt:node,hard-case,lose-shard,stormy-split,stormy-move,disk-storm:zone,storm";

/// `names` are faults, or the sets `short`, `outages`, `disks`, `changes`, `all`, `operations`, `takeovers`, `disasters`,
/// `requests` and `large`. The seed shuffles them.
pub fn plan(names: &str, random: &mut StdRng) -> Result<Vec<Fault>> {
    let sets = names.split(',').flat_map(|name| match name {
        "short" => vec![SHORT],
        "outages" => vec![OUTAGES],
        "disks" => vec![DISKS],
        "changes" => vec![CHANGES],
        "operations" => vec![OPERATIONS],
        "takeovers" => vec![TAKEOVERS],
        "disasters" => vec![DISASTERS],
        "requests" => vec![REQUESTS],
        "large" => vec![LARGE],
        "all" => vec![OUTAGES, DISKS, CHANGES],
        _ => vec![name],
    });
    let mut faults = sets.flat_map(|set| set.split(',')).map(parse).collect::<Result<Vec<_>>>()?;
    faults.shuffle(random);
    Ok(faults)
}

fn parse(name: &str) -> Result<Fault> {
    let (kind, target) = name.split_once(':').unwrap_or((name, "node"));
    let fault = || Ok(Fault { kind: Kind::from_str(kind, false)?, target: Target::from_str(target, false)? });
    fault().map_err(|error: String| anyhow!("no fault is called {name}: {error}"))
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (kind, target) =
            self.kind.to_possible_value().zip(self.target.to_possible_value()).ok_or(fmt::Error)?;
        write!(out, "{}:{}", kind.get_name(), target.get_name())
    }
}
