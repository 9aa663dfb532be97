//! The lines of a file. Each is a JSON object that ends with its number in the file, and with a checksum.
//!
//! Most are [records](super::AuditRecord). The others are [marks](Mark), which chain the files together. Version 0.3.0 passes
//! over the marks and the two fields, and its own records have neither.

use std::io::Write;

use hexad_model::{NodeId, Result};
use hexad_runtime::File;
use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A file is read in pieces of this size. It is more than the longest record.
pub const PIECE_BYTES: u64 = 256 << 10;
const NUMBER_FIELD: &str = ",\"number\":";
const CHECK_FIELD: &str = ",\"check\":\"";
/// The field, its sixteen digits, and `"}`.
const CHECK_BYTES: usize = CHECK_FIELD.len() + 18;

/// A file's name: the microsecond at which it was begun. A node's later files have greater ones.
pub type FileName = u64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub time: String,
    pub node: NodeId,
    pub event: Event,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line that a process writes into a file.
    Begin { follows: Option<Predecessor> },
    /// The node serves without an audit until its next file.
    Off,
    /// The disk has failed to take records, and the voters were told to expect this `file`. If the mark is on disk, then so are
    /// those records, and there is no such file.
    Outage { file: FileName },
    /// So many records found no room in memory during an outage.
    Lost { count: u64 },
    /// The node has stopped, and has recorded all that it did.
    Stop,
}

/// How the file before this one ends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Predecessor {
    pub file: FileName,
    /// One more than the number of its last sound line.
    pub lines: u64,
    /// Whether anything unreadable comes after that line.
    pub is_torn: bool,
}

/// Adds `value` to lines that have yet to be [sealed](seal).
pub fn push(lines: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *lines, value).expect("it is plain data");
    lines.push(b'\n');
}

pub fn split(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// Adds a line from [`push`] to `out`, as it stands in `file`. No line passes for one of another file.
pub fn seal(out: &mut Vec<u8>, line: &[u8], file: FileName, number: u64) {
    let start = out.len();
    out.extend_from_slice(&line[..line.len() - "}\n".len()]);
    write!(out, "{NUMBER_FIELD}{number}").expect("it is in memory");
    let check = xxh3_64_with_seed(&out[start..], file);
    writeln!(out, "{CHECK_FIELD}{check:016x}\"}}").expect("it is in memory");
}

/// The part of a line that its checksum covers, and the digits of that.
fn checked_part(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let line = line.strip_suffix(b"\n")?;
    let (body, end) = line.split_at_checked(line.len().checked_sub(CHECK_BYTES)?)?;
    Some((body, end.strip_prefix(CHECK_FIELD.as_bytes())?.strip_suffix(b"\"}")?))
}

/// `None` unless the line is whole, and passes its checksum.
pub fn number_of(line: &[u8], file: FileName) -> Option<u64> {
    let (body, digits) = checked_part(line)?;
    let check = u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
    let number =
        body.rsplit(|&byte| byte == b':').next().filter(|_| check == xxh3_64_with_seed(body, file))?;
    str::from_utf8(number).ok()?.parse().ok()
}

/// Whether it is as version 0.3.0 writes a line.
pub fn is_unnumbered(line: &[u8]) -> bool {
    let has = |field: &str| line.windows(field.len()).any(|it| it == field.as_bytes());
    line.starts_with(b"{\"time\":") && line.ends_with(b"}\n") && !has(NUMBER_FIELD) && !has(CHECK_FIELD)
}

/// In microseconds. Every line begins with it.
fn time_of(line: &[u8]) -> Option<u64> {
    let text = str::from_utf8(line.split(|&byte| byte == b'"').nth(3)?).ok()?;
    humantime::parse_rfc3339(text).ok().map(super::micros)
}

/// The next piece from the offset `at`, in a file of `len` bytes. It ends with a line, if it has the end of any.
pub fn read_piece(file: &File, at: u64, len: u64) -> Result<Vec<u8>> {
    let mut text = vec![0; PIECE_BYTES.min(len - at) as usize];
    file.read_at(at, &mut text)?;
    text.truncate(text.iter().rposition(|&byte| byte == b'\n').map_or(text.len(), |end| end + 1));
    Ok(text)
}

impl Predecessor {
    /// Also gives the latest time in the file. What cannot be read counts as torn, so a bad sector does not keep the next
    /// file from being begun.
    pub fn read(file: &File, name: FileName) -> Result<(Self, u64)> {
        let mut latest = name;
        let (mut end, mut at, len) = (Self { file: name, lines: 0, is_torn: false }, 0, file.len()?);
        while at < len {
            let Ok(piece) = read_piece(file, at, len) else {
                (end.is_torn, at) = (true, at + PIECE_BYTES);
                continue;
            };
            for line in split(&piece) {
                match number_of(line, name) {
                    Some(number) => (end.lines, end.is_torn) = (number + 1, false),
                    None if is_unnumbered(line) => {}
                    None => {
                        end.is_torn = true;
                        continue;
                    }
                }
                latest = latest.max(time_of(line).unwrap_or(0));
            }
            at += piece.len() as u64;
        }
        Ok((end, latest))
    }
}

#[test]
fn no_line_with_a_changed_bit_passes_for_another_or_for_an_unnumbered_one() {
    let (mut plain, mut line) = (Vec::new(), Vec::new());
    push(&mut plain, &super::AuditRecord { graphs: vec![NUMBER_FIELD.into()], ..Default::default() });
    seal(&mut line, &plain, 7, 42);
    assert!(is_unnumbered(&plain) && number_of(&line, 7) == Some(42) && number_of(&line, 8).is_none());
    for bit in 0..8 * line.len() {
        let mut changed = line.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let says_the_same = changed.eq_ignore_ascii_case(&line) && bit / 8 > line.len() - CHECK_BYTES;
        assert!(!is_unnumbered(&changed) && (says_the_same || number_of(&changed, 7).is_none()), "bit {bit}");
    }
}
