//! What Raft replicates for one commit: the leader's decision, already cut by shard.
//!
//! ```text
//! effect length:4 | mark:2, effect | slice count:4 | (start:2, end:2, offset of its end:4)… | slices
//! ```
//!
//! A voter decodes only the [`Effect`], which is small and has [named fields](named). Each slice is one shard's
//! [`ShardEvent`], and goes to that shard's feed as the bytes that the leader wrote.
//! An empty payload is a commit that does nothing.

use bytes::Bytes;
use hexad_model::{Commit, Error, Id, NodeId, Result, ShardId};
use hexad_stored::{format_12, is_default, named, rows};
use raft::prelude::{Entry, EntryType};
use serde::{Deserialize, Serialize};

use crate::loads::LoadRecord;
use crate::packed::PackedEvent;
use crate::record::{IdempotencyKey, ShardEvent};
use crate::state::{CommitNote, Key, LayoutChange, ZoneChange};

/// Tells an effect from one of format 12, which begins with a number. This is a zero in two bytes, and postcard wrote none.
const NAMED_MARK: [u8; 2] = [0x80, 0];
const LENGTH_BYTES: usize = 4;
const TABLE_ROW_BYTES: usize = 8;
/// Enough for a commit of a few triples.
const SMALL_PAYLOAD_BYTES: usize = 1024;

/// What one commit does to the state that the voters keep.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Effect {
    /// How long the log has had a leader, in all. It never runs faster than real time.
    pub time_ms: u64,
    /// Names the append, which may be sent again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub request: Option<Key>,
    /// Names an append of which no copy is to be taken any more.
    #[serde(default, skip_serializing_if = "is_default")]
    pub withdrawn: Option<Key>,
    /// The client's idempotency key.
    #[serde(default, skip_serializing_if = "is_default")]
    pub key: Option<IdempotencyKey>,
    /// An idempotency key whose sendings so far are not to be taken. An order puts the key of its name here.
    #[serde(default, skip_serializing_if = "is_default")]
    pub refused_key: Option<IdempotencyKey>,
    /// Ids that were given to new terms.
    #[serde(default, skip_serializing_if = "is_default")]
    pub new_ids: Vec<Id>,
    /// Whether it is a write that inserts any quad.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inserts_quads: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<LoadRecord>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub layout: Option<LayoutChange>,
    /// The node that is to get the vote that `layout` takes from another.
    #[serde(default, skip_serializing_if = "is_default")]
    pub heir: Option<NodeId>,
    /// No replica needs the log up to this commit. Only a recovery lowers it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub trimmable: Option<Commit>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub zones: Vec<ZoneChange>,
    /// Whether it is a client's write, or the commit of a load.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_write: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub note: Option<CommitNote>,
    /// The commit that it undoes, in some graphs or in all.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reverts: Option<Commit>,
    /// The term in which it stores the latest notes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub page_of_notes: Option<Id>,
    /// The commit whose list of graphs it completes, and the term in which it stores the first page.
    #[serde(default, skip_serializing_if = "is_default")]
    pub graph_list: Option<(Commit, Id)>,
}

/// One shard's event of one commit, still encoded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub commit: Commit,
    pub shard: ShardId,
    pub event: Bytes,
}

impl Slice {
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.event.len()
    }

    pub fn decode(&self) -> Result<ShardEvent> {
        let Self { commit, shard, event } = self;
        let unknown = || Error::UnknownFormat(format!("commit {commit} of shard {shard} does not decode"));
        rows::decode::<PackedEvent<'_>>(event).map(ShardEvent::from).ok_or_else(unknown)
    }
}

/// The payload of an entry. `events` are in the order of their shards.
pub(crate) fn encode_payload(effect: &Effect, events: &[(ShardId, ShardEvent)]) -> Vec<u8> {
    let mut payload = Vec::with_capacity(SMALL_PAYLOAD_BYTES);
    payload.extend(length(0));
    payload.extend(NAMED_MARK);
    named::append(&mut payload, effect);
    let effect_length = length(payload.len() - LENGTH_BYTES);
    payload[..LENGTH_BYTES].copy_from_slice(&effect_length);
    payload.extend(length(events.len()));
    let table_start = payload.len();
    payload.resize(table_start + events.len() * TABLE_ROW_BYTES, 0);
    for (row, (shard, event)) in events.iter().enumerate() {
        payload = postcard::to_extend(&PackedEvent::from(event), payload).expect("an event can be encoded");
        let end = length(payload.len());
        let row = &mut payload[table_start + row * TABLE_ROW_BYTES..][..TABLE_ROW_BYTES];
        row[..2].copy_from_slice(&shard.start.to_le_bytes());
        row[2..4].copy_from_slice(&shard.end.to_le_bytes());
        row[4..].copy_from_slice(&end);
    }
    payload.shrink_to_fit();
    payload
}

/// Raft keeps the data of a change of voters for itself, so there ours is in the context.
fn payload(entry: &Entry) -> &Bytes {
    if entry.get_entry_type() == EntryType::EntryNormal { &entry.data } else { &entry.context }
}

pub(crate) fn size_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

/// Checks the layout of the whole payload, and decodes its effect.
pub(crate) fn effect_of(entry: &Entry) -> Result<Effect> {
    let payload = payload(entry);
    if payload.is_empty() {
        return Ok(Effect::default());
    }
    let unknown = || unknown_entry(entry);
    let (length, rest) = payload.split_first_chunk().ok_or_else(unknown)?;
    let (effect, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or_else(unknown)?;
    // `slices_of` relies on the table, so its rows must divide up exactly the bytes that follow it.
    let (count, rest) = rest.split_first_chunk().ok_or_else(unknown)?;
    let table_bytes = u32::from_le_bytes(*count) as usize * TABLE_ROW_BYTES;
    let (table, slices) = rest.split_at_checked(table_bytes).ok_or_else(unknown)?;
    let mut ends = table.as_chunks::<TABLE_ROW_BYTES>().0.iter().map(|row| length_at(row, 4));
    let last_end = ends.try_fold(payload.len() - slices.len(), |start, end| (start <= end).then_some(end));
    if last_end != Some(payload.len()) {
        return Err(unknown());
    }
    let effect = match effect.strip_prefix(&NAMED_MARK) {
        Some(fields) => named::decode(fields),
        None => format_12::effect(effect).and_then(|fields| named::decode(&fields)),
    };
    effect.map_err(|_| unknown())
}

fn unknown_entry(entry: &Entry) -> Error {
    Error::UnknownFormat(format!(
        "entry {} of the commit log passes its checksum but does not decode",
        entry.index
    ))
}

/// The slices of the shards that overlap `range`. The entry must have passed [`effect_of`].
pub(crate) fn slices_of(entry: &Entry, range: ShardId) -> impl Iterator<Item = Slice> {
    let payload = payload(entry);
    let (table_start, count) = if payload.is_empty() {
        (0, 0)
    } else {
        let count_at = LENGTH_BYTES + length_at(payload, 0);
        (count_at + LENGTH_BYTES, length_at(payload, count_at))
    };
    let table_end = table_start + count * TABLE_ROW_BYTES;
    let (rows, _) = payload[table_start..table_end].as_chunks::<TABLE_ROW_BYTES>();
    let shard_of = |row: &[u8; TABLE_ROW_BYTES]| ShardId {
        start: u16::from_le_bytes([row[0], row[1]]),
        end: u16::from_le_bytes([row[2], row[3]]),
    };
    let first = rows.partition_point(|row| shard_of(row).end <= range.start);
    (first..count).take_while(move |&row| shard_of(&rows[row]).start < range.end).map(move |row| {
        let start = if row == 0 { table_end } else { length_at(&rows[row - 1], 4) };
        let event = payload.slice(start..length_at(&rows[row], 4));
        Slice { commit: entry.index, shard: shard_of(&rows[row]), event }
    })
}

fn length(value: usize) -> [u8; LENGTH_BYTES] {
    u32::try_from(value).expect("an entry is smaller than 4 GiB").to_le_bytes()
}

fn length_at(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("a length is whole")) as usize
}
