//! The file that says whose folder this is.
//!
//! Data from another cluster has valid checksums and plausible commit numbers, so nothing else would notice
//! it. The file is JSON, so that an operator can read it too.

use hexad_model::{
    AccessPolicy, Commit, CopyCount, Epoch, Error, Format, Layout, Member, NodeId, Placement, RandomId,
    Result, Timeline,
};
use hexad_runtime::Disk;
use hexad_stored::{Found, Stored, Syntax, decode_record, format_12, is_default};
use serde::{Deserialize, Serialize};

use super::{Recovery, shown_commit};
use crate::{NodeConfig, initial_placement};

pub(crate) const FILE: &str = "identity.json";
/// The same bytes. It stands in for a damaged file.
///
/// It is written second, so it may be one step behind. That is safe: nothing acts on a new identity before both are
/// written, and a recovery that has not got that far keeps the node from starting.
pub(crate) const COPY_FILE: &str = "identity.copy";
/// The most places at which two damaged copies are tried together. That gets past one bad sector.
const SPLICES_MAX: usize = 4096;
/// The version of a cluster's first layout.
pub(crate) const FOUNDING_VERSION: Commit = 1;

/// What a cluster was founded with. It is the first commit of its log, and every folder keeps a copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// The first members, at their addresses of that time.
    pub members: Vec<Member>,
    /// How many shards there were at first.
    pub shards: usize,
    /// How many copies each zone had at first.
    pub copies: CopyCount,
    /// Who might do what at first. It is here, so that the cluster is never without a policy.
    pub access: AccessPolicy,
    /// The format that the cluster was in at first.
    #[serde(default)]
    pub format: Format,
}

impl Founding {
    /// The cluster's first placement.
    pub fn placement(&self) -> Result<Placement> {
        initial_placement(&self.members, Some(self.shards), self.copies)
    }

    /// The cluster's first layout. No node saves it, since it follows from this.
    pub(crate) fn layout(&self, epoch: Epoch) -> Result<Layout> {
        let timeline = Timeline::founding(self.format, epoch.cluster_id).into();
        Ok(Layout { format: self.format, timeline, ..Layout::new(FOUNDING_VERSION, self.placement()?) })
    }
}

/// Which node of which cluster a folder belongs to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The latest format that the node has known its cluster to be in. A build that does not know it refuses the folder.
    #[serde(default)]
    pub format: Format,
    /// The cluster's name.
    pub cluster: String,
    /// The cluster's id, and the history of commits that this folder's data is from.
    pub epoch: Epoch,
    pub node: NodeId,
    pub zone: String,
    /// A commit that is known to have been made in this epoch. It keeps voters that have all lost their logs
    /// from taking the cluster for one that has only just been founded.
    pub known_commit: Commit,
    /// Whether the commit log has confirmed, in this epoch, that the node is a member.
    pub has_joined: bool,
    /// Whether this folder was in place when the cluster was founded, or before its node was a member. However empty it
    /// is, it then cannot be standing in for a disk that holds commits.
    pub is_original: bool,
    /// Whether the folder was found without its log, and no quorum has answered the node since.
    pub has_lost_log: bool,
    /// After a recovery, the other nodes that the configuration listed when this folder first started. It does not
    /// wait to hear from them.
    pub given_up: Vec<NodeId>,
    pub founding: Founding,
    /// Where this epoch began, unless it is the first.
    pub recovery: Option<Recovery>,
    /// Whether the folder was found in format 12, and its cluster has not been upgraded since. It may be set in any
    /// format, since there is no way back from that step.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_from_format_12: bool,
}

impl Stored for Identity {
    const KIND: &'static str = "identity";
    const VERSION: u32 = 1;
    const SYNTAX: Syntax = Syntax::Text;
}

impl Identity {
    /// The identity of a node that is about to use an empty folder.
    pub(super) fn new(config: &NodeConfig, epoch: Epoch, founding: Founding, known_commit: Commit) -> Self {
        Self {
            format: founding.format,
            cluster: config.cluster.clone(),
            epoch,
            node: config.me.id,
            zone: config.me.zone.clone(),
            known_commit,
            has_joined: false,
            is_original: false,
            has_lost_log: false,
            given_up: Vec::new(),
            founding,
            recovery: None,
            is_from_format_12: false,
        }
    }

    /// `None` if no node has used the folder.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        Ok(Self::read_or_copy(disk)?.map(|(identity, _)| identity))
    }

    /// As [`Identity::read`], and also says whether the file is damaged, so that its copy was read.
    pub(crate) fn read_or_copy(disk: &Disk) -> Result<Option<(Self, bool)>> {
        let Some(bytes) = read_bytes(disk, FILE)? else { return Ok(None) };
        let (read, copied) = (Self::parse(&bytes), read_bytes(disk, COPY_FILE)?.unwrap_or_default());
        if copied != bytes
            && let Ok(copy) = Self::parse(&copied)
        {
            let is_damaged = match &read {
                // In format 12, the file's own checksum leaves out the cluster's name.
                Ok(read) => read.cluster != copy.cluster && format_12::is_identity(&bytes),
                Err(error) => matches!(error, Error::Corrupt(_)),
            };
            if is_damaged {
                return Ok(Some((copy, true)));
            }
        }
        if matches!(read, Err(Error::Corrupt(_)))
            && let Some(spliced) = Self::splice(&bytes, &copied).or_else(|| Self::mix(&bytes, &copied))
        {
            return Ok(Some((spliced, true)));
        }
        if read.is_err() {
            check_named_format(&bytes)?;
        }
        Ok(Some((read?, false)))
    }

    /// If two copies are damaged in different places, the start of one and the end of the other pass the checksum.
    fn splice(one: &[u8], other: &[u8]) -> Option<Self> {
        let differences = (0..one.len().min(other.len())).filter(|&at| one[at] != other[at]);
        differences.take(SPLICES_MAX).find_map(|at| {
            let joined =
                |start: &[u8], end: &[u8]| Self::parse(&[&start[..=at], &end[at + 1..]].concat()).ok();
            joined(one, other).or_else(|| joined(other, one))
        })
    }

    /// If they differ in only a few bytes, however those are spread, one choice among them passes it.
    fn mix(one: &[u8], other: &[u8]) -> Option<Self> {
        let differences: Vec<usize> =
            (0..one.len().min(other.len())).filter(|&at| one[at] != other[at]).collect();
        let choices =
            (differences.len() <= SPLICES_MAX.ilog2() as usize).then(|| 1_usize << differences.len())?;
        (0..choices).find_map(|choice| {
            let mut mixed = one.to_vec();
            for (_, &at) in differences.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1) {
                mixed[at] = other[at];
            }
            Self::parse(&mixed).ok()
        })
    }

    /// Whether a build of format 12 would start on this folder. It takes a later format in only one of the two files
    /// for damage. This blocks.
    pub(super) fn admits_format_12(disk: &Disk) -> Result<bool> {
        for name in [FILE, COPY_FILE] {
            if read_bytes(disk, name)?.is_some_and(|bytes| format_12::is_identity(&bytes)) {
                return Ok(true);
            }
        }
        // An earlier start may have been killed between its last rename and the sync.
        disk.sync_dir("").map(|()| false)
    }

    /// Keeps those builds out. It must succeed before any other file is written. This blocks.
    pub(super) fn leave_format_12(&self, disk: &Disk) -> Result<()> {
        tracing::info!("moving this folder on to format {}, which earlier versions cannot open", self.format);
        self.write(disk)
    }

    /// Writes this identity again if the file or its copy is damaged or unreadable. A folder that has lost the file is
    /// left alone, since it may have lost everything else too. This blocks.
    pub(super) fn repair(&self, disk: &Disk) -> Result<()> {
        let disk = &disk.with_unreadable_as_damage();
        let Some(bytes) = read_bytes(disk, FILE)? else { return Ok(()) };
        if read_bytes(disk, COPY_FILE)?.is_some_and(|copy| copy == bytes) && Self::parse(&bytes).is_ok() {
            return Ok(());
        }
        tracing::warn!("{FILE} or its copy is damaged, and is written again");
        self.write(disk)
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let mut identity: Self = match decode_record(bytes, FILE).and_then(Found::undamaged) {
            Err(Error::Corrupt(why)) => {
                return Err(Error::Corrupt(format!(
                    "{why}; move the folder aside, and the node rebuilds it"
                )));
            }
            read => read?,
        };
        identity.format.check_is_known("this folder")?;
        identity.is_from_format_12 |= format_12::is_identity(bytes);
        Ok(identity)
    }

    pub(crate) fn write(&self, disk: &Disk) -> Result<()> {
        [FILE, COPY_FILE].into_iter().try_for_each(|name| disk.write_record(name, self))
    }

    /// Reads the folder of the node that `config` describes, and refuses one that is anybody else's. It writes
    /// nothing. `None` if the folder is empty.
    pub(super) fn read_own(disk: &Disk, config: &NodeConfig) -> Result<Option<Self>> {
        let Some(found) = Self::read(disk)? else {
            return Self::require_unused(disk).map(|()| None);
        };
        let difference = if found.cluster != config.cluster {
            format!("cluster {}, not {}", found.cluster, config.cluster)
        } else if found.node != config.me.id {
            format!("node {}, not {}", found.node, config.me.id)
        } else if found.zone != config.me.zone {
            format!("zone {}, not {}", found.zone, config.me.zone)
        } else {
            return found.check_may_start(disk).map(|()| Some(found));
        };
        Err(Error::Invalid(format!("this folder belongs to {difference}")))
    }

    /// Fails unless the folder holds nothing but what an interrupted first start leaves. A node removes and
    /// replaces files in its folder without asking whose they are.
    pub(super) fn require_unused(disk: &Disk) -> Result<()> {
        let names = disk.list("")?;
        let is_blank = names.iter().any(|name| name == shown_commit::FILE) && shown_commit::is_blank(disk)?;
        let is_harmless = |name: &str| {
            name == "lost+found"
                || name == crate::AUDIT_FOLDER
                || (name == shown_commit::FILE && is_blank)
                || name.strip_suffix(".tmp") == Some(shown_commit::FILE)
                || [FILE, COPY_FILE, super::announcement::FILE]
                    .contains(&name.strip_suffix(".tmp").unwrap_or(name))
        };
        match names.iter().find(|name| !is_harmless(name)) {
            None => Ok(()),
            Some(name) => Err(Error::Invalid(format!(
                "this folder holds data, such as {name:?}, but no {FILE} to say whose. A new node needs an empty \
                 folder of its own"
            ))),
        }
    }

    /// The epoch that a recovery from these folders begins, given the random number in each one's report.
    pub(crate) fn epoch_after_recovery<'a>(
        reports: impl Iterator<Item = (&'a Self, RandomId)>,
    ) -> Result<Epoch> {
        let (folders, mut nonces): (Vec<&Self>, Vec<RandomId>) = reports.unzip();
        let first = *folders.first().ok_or_else(|| Error::Invalid("there is no report".into()))?;
        if let Some(other) = folders.iter().find(|folder| folder.epoch != first.epoch) {
            return Err(Error::Invalid(format!(
                "the folders hold different histories: node {} belongs to {}, and node {} to {}",
                first.node, first.epoch, other.node, other.epoch
            )));
        }
        nonces.sort_unstable();
        nonces.dedup();
        Ok(first.epoch.next(RandomId(nonces.iter().fold(0, |all, nonce| all ^ nonce.0))))
    }

    /// What the folder's identity becomes when a recovery has rewritten it.
    pub(crate) fn recovered_into(self, epoch: Epoch, recovery: Recovery, format: Format) -> Self {
        Self {
            format,
            is_from_format_12: self.is_from_format_12 && format == self.format,
            epoch,
            recovery: Some(recovery),
            known_commit: 0,
            has_joined: false,
            is_original: false,
            has_lost_log: false,
            ..self
        }
    }
}

/// Empty if the file is there, but its bytes are lost.
fn read_bytes(disk: &Disk, name: &str) -> Result<Option<Vec<u8>>> {
    match disk.read(name) {
        Err(Error::Corrupt(_)) => Ok(Some(Vec::new())),
        read => read,
    }
}

/// Fails if the file names a format that this build does not know. The identity of every format is JSON with this field.
fn check_named_format(file: &[u8]) -> Result<()> {
    #[derive(Deserialize)]
    struct Header {
        format: Format,
    }
    match serde_json::from_slice(file) {
        Ok(Header { format }) if format != format_12::FORMAT => format.check_is_known("this folder"),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::epochs::Superseded;
    use crate::testing::TestConfig;

    fn identity(node: NodeId, epoch: Epoch, known_commit: Commit) -> Identity {
        let config = TestConfig::new(3).node(node);
        Identity::new(
            &config,
            epoch,
            Founding {
                members: config.founders.clone(),
                shards: 2,
                copies: config.copies,
                access: Default::default(),
                format: Format::NEWEST,
            },
            known_commit,
        )
    }

    #[test]
    fn a_folder_is_refused_to_everybody_but_its_owner() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        let (config, epoch) = (TestConfig::new(3).node(1), Epoch::first(RandomId(7)));
        let refusal = |config: &NodeConfig| Identity::read_own(&disk, config).unwrap_err().to_string();
        assert_eq!(Identity::read_own(&disk, &config), Ok(None));

        identity(1, epoch, 5).write(&disk).unwrap();
        assert_eq!(Identity::read_own(&disk, &config), Ok(Some(identity(1, epoch, 5))));
        assert!(refusal(&NodeConfig { cluster: "b".into(), ..config.clone() }).ends_with(", not b"));
        assert!(refusal(&TestConfig::new(3).node(2)).ends_with("node 1, not 2"));

        Superseded { by: epoch.next(RandomId(1)), lacks: None }.write(&disk).unwrap();
        assert!(refusal(&config).contains("recovered into epoch 2"));

        disk.remove(COPY_FILE).unwrap();
        let text = String::from_utf8(disk.read(FILE).unwrap().unwrap()).unwrap();
        disk.write_atomically(FILE, text.replace(r#""number": 1"#, r#""number": 3"#).as_bytes()).unwrap();
        assert!(refusal(&config).contains("checksum"));

        disk.write_atomically(FILE, br#"{"format": 99}"#).unwrap();
        assert!(refusal(&config).contains("format 99"));
        // The last whose nodes had another handshake.
        disk.write_atomically(FILE, br#"{"format": 11}"#).unwrap();
        assert!(refusal(&config).contains("format 11"));

        disk.remove(FILE).unwrap();
        disk.create_dir("shards").unwrap();
        assert!(refusal(&config).contains("no identity.json"));
    }

    #[test]
    fn a_damaged_node_id_or_zone_is_noticed_without_a_configuration() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        for (sound, damaged) in [(r#""node": 1"#, r#""node": 3"#), ("zone1", "zone3")] {
            identity(1, Epoch::first(RandomId(7)), 5).write(&disk).unwrap();
            let text = String::from_utf8(disk.read(FILE).unwrap().unwrap()).unwrap();
            disk.write_atomically(FILE, text.replacen(sound, damaged, 1).as_bytes()).unwrap();
            assert_eq!(Identity::read(&disk), Ok(Some(identity(1, Epoch::first(RandomId(7)), 5))));
            disk.remove(COPY_FILE).unwrap();
            assert!(matches!(Identity::read(&disk), Err(Error::Corrupt(_))), "{damaged}");
        }
    }

    #[test]
    fn no_changed_bit_of_the_file_changes_what_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        let (config, sound) = (TestConfig::new(3).node(1), identity(1, Epoch::first(RandomId(7)), 5));
        sound.write(&disk).unwrap();
        let bytes = disk.read(FILE).unwrap().unwrap();
        for place in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[place] ^= 1 << (place % 8);
            std::fs::write(folder.path().join(FILE), damaged).unwrap();
            assert_eq!(Identity::read_own(&disk, &config), Ok(Some(sound.clone())), "byte {place}");
        }
    }

    #[test]
    fn flipped_bits_that_alternate_between_a_file_and_its_copy_are_undone() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, written) = (Disk::new(folder.path()).unwrap(), identity(1, Epoch::first(RandomId(7)), 5));
        written.write(&disk).unwrap();
        for (turn, name) in [FILE, COPY_FILE].into_iter().cycle().take(7).enumerate() {
            let mut bytes = disk.read(name).unwrap().unwrap();
            bytes[100 * turn + 50] ^= 4;
            disk.write_atomically(name, &bytes).unwrap();
            assert_eq!(Identity::read(&disk), Ok(Some(written.clone())), "{turn}");
        }
    }

    #[test]
    fn a_file_and_its_copy_are_read_together_unless_they_are_damaged_in_one_place() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        let sound = identity(1, Epoch::first(RandomId(7)), 5);
        sound.write(&disk).unwrap();
        let bytes = disk.read(FILE).unwrap().unwrap();
        let read_with_damage = |places: [usize; 2]| {
            for (name, place) in [FILE, COPY_FILE].into_iter().zip(places) {
                let mut damaged = bytes.clone();
                damaged[place] ^= 1;
                std::fs::write(folder.path().join(name), damaged).unwrap();
            }
            Identity::read(&disk)
        };
        for place in 0..bytes.len() {
            for distance in [1, bytes.len() / 2, bytes.len() - 1] {
                let places = [place, (place + distance) % bytes.len()];
                assert_eq!(read_with_damage(places), Ok(Some(sound.clone())), "bytes {places:?}");
            }
        }
        let zone = String::from_utf8_lossy(&bytes).find("zone1").unwrap();
        assert!(matches!(read_with_damage([zone, zone]), Err(Error::Corrupt(_))));
    }

    #[test]
    fn a_recovery_takes_folders_of_one_history_and_begins_an_epoch_of_its_own() {
        let after = |folders: &[(Epoch, Commit, u128)]| {
            let identities: Vec<_> = (1..).zip(folders).map(|(id, it)| identity(id, it.0, it.1)).collect();
            Identity::epoch_after_recovery(identities.iter().zip(folders.iter().map(|it| RandomId(it.2))))
        };
        let first = Epoch::first(RandomId(7));
        let second = after(&[(first, 9, 1), (first, 9, 2)]).unwrap();
        assert!(second.supersedes(first));
        assert_eq!(after(&[(first, 9, 2), (first, 9, 1)]), Ok(second), "the order does not matter");
        let rival = after(&[(first, 9, 4)]).unwrap();
        assert_ne!(rival, second);

        assert!(after(&[(second, 20, 8)]).unwrap().supersedes(second));
        assert!(after(&[(first, 9, 8), (second, 20, 9)]).is_err());
        assert!(after(&[(rival, 0, 8), (second, 0, 9)]).is_err());
        assert!(after(&[(first, 9, 8), (Epoch::first(RandomId(8)), 9, 9)]).is_err());
    }
}
