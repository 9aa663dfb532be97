//! The comments that begin and end hexad's own dumps and backups, and the check that both are there.
//!
//! N-Quads that are cut off between two lines are still valid. So a dump marks what is whole, and a document
//! that begins a dump without ending it is refused. Marks and lines are only counted, so dumps may be sorted, or
//! joined end to end. A backup's parts also name their backup, since a part of an interrupted one may lie among them.

use std::io::{self, Read};

use hexad_model::CommitNumber;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// The first line of a dump, and of a backup's first part.
pub const DUMP_BEGINS: &str = "# hexad dump begins\n";
/// The first line of a backup's other parts.
pub const DUMP_CONTINUES: &str = "# hexad dump continues\n";
const BACKUP_PREFIX: &str = "# hexad dump of backup ";
const COMMIT_PREFIX: &str = "# hexad dump of commit ";
const CHECKSUM_PREFIX: &str = "# hexad dump has the checksum ";
const END_PREFIX: &str = "# hexad dump ends after ";
const END_SUFFIX: &str = " quads";
/// More than any mark has.
const LINE_END_BYTES_KEPT: usize = 64;

/// The last line of a dump, and of a backup's last part.
pub fn dump_ends(quads: u64) -> String {
    format!("{END_PREFIX}{quads}{END_SUFFIX}\n")
}

/// The second line of each part of the backup with this `id`.
pub fn dump_of_backup(id: u64) -> String {
    format!("{BACKUP_PREFIX}{id:016x}\n")
}

/// The second line of a dump in a file.
pub fn dump_of_commit(commit: CommitNumber) -> String {
    format!("{COMMIT_PREFIX}{commit}\n")
}

/// The line before the last of a dump in a file, unless it has no quads. `checksum` covers the lines of those.
pub fn dump_checksum(checksum: u64) -> String {
    format!("{CHECKSUM_PREFIX}{checksum:016x}\n")
}

/// Adds a line, without its line break, to a dump's checksum. It is a sum, since the threads of a dump append in any order.
pub fn with_dump_line(checksum: u64, line: &[u8]) -> u64 {
    checksum.wrapping_add(xxh3_64(line))
}

/// What the first lines of a dump say of it.
pub struct DumpHead {
    /// Only a dump that was written to a named file has one, and none of version 0.2.0.
    pub commit: Option<CommitNumber>,
    pub is_empty: bool,
}

impl DumpHead {
    /// `None` if the text does not begin as a dump does.
    pub fn read(text: impl Read) -> io::Result<Option<Self>> {
        let mut start = Vec::new();
        text.take(4 * LINE_END_BYTES_KEPT as u64).read_to_end(&mut start)?;
        let start = String::from_utf8_lossy(&start);
        Ok(start.strip_prefix(DUMP_BEGINS).map(|rest| {
            let named = rest.strip_prefix(COMMIT_PREFIX).and_then(|rest| rest.split_once('\n'));
            Self {
                commit: named.and_then(|(commit, _)| commit.parse().ok()),
                is_empty: named.map_or(rest, |(_, rest)| rest) == dump_ends(0),
            }
        }))
    }
}

/// The marks that a text has had so far.
#[derive(Default)]
pub(crate) struct DumpMarks {
    beginnings: u64,
    endings: u64,
    is_continued: bool,
    quads_promised: u64,
    backup_id: Option<Vec<u8>>,
    mixes_backups: bool,
    checksum: Option<u64>,
}

impl DumpMarks {
    /// Notes a line or a comment if it is a mark, and returns whether it is.
    ///
    /// A mark is known by its end, since it may follow a dump that was cut off within a line.
    pub fn note(&mut self, line: &[u8]) -> bool {
        let line = last_bytes(line).trim_ascii_end();
        if line.ends_with(DUMP_BEGINS.trim_end().as_bytes()) {
            self.beginnings += 1;
        } else if line.ends_with(DUMP_CONTINUES.trim_end().as_bytes()) {
            self.is_continued = true;
        } else if let Some(id) = line.strip_prefix(BACKUP_PREFIX.as_bytes()) {
            self.mixes_backups |= self.backup_id.get_or_insert_with(|| id.to_vec()) != id;
        } else if let Some(quads) = quads_in_ending(line) {
            self.endings += 1;
            self.quads_promised = self.quads_promised.saturating_add(quads);
        } else if let Some(digits) = line.strip_prefix(CHECKSUM_PREFIX.as_bytes()) {
            self.checksum = u64::from_str_radix(&String::from_utf8_lossy(digits), 16).ok();
        } else if !line.starts_with(COMMIT_PREFIX.as_bytes()) {
            return false;
        }
        true
    }

    /// Fails if the text, which has ended after at most so many `statements`, holds only a part of a dump.
    pub fn check_whole(&self, statements: u64) -> Result<(), String> {
        if self.mixes_backups {
            return Err(
                "it joins parts of several backups, as when an interrupted one has left a part behind. Use \
                        `hexad restore`, or join only the parts that one manifest lists"
                    .into(),
            );
        }
        let is_framed = self.endings >= self.beginnings && (self.beginnings > 0 || !self.is_continued);
        let problem = if is_framed && statements >= self.quads_promised {
            return Ok(());
        } else if self.is_continued {
            "it is only a part of a backup, which `hexad restore` reads".to_owned()
        } else if is_framed {
            format!("it is a dump of {} quads, but has only {statements} lines", self.quads_promised)
        } else {
            "it is cut off: it begins a dump or a backup, and lacks the line that ends one".to_owned()
        };
        Err(format!("{problem}. To load it all the same, remove its lines that begin with `# hexad dump`"))
    }
}

/// Appends a piece of a line to `end`, which keeps only as much as a mark can have.
pub(crate) fn extend_line_end(end: &mut Vec<u8>, piece: &[u8]) {
    end.extend_from_slice(last_bytes(piece));
    end.drain(..end.len().saturating_sub(LINE_END_BYTES_KEPT));
}

/// Passes a line-based text through, and fails at its end if it holds only a part of a dump.
///
/// In Turtle a line may be inside a literal, so there the lexer notes the marks.
pub(crate) struct WholeDumps<R> {
    text: R,
    /// `None` if the text is not to be checked.
    marks: Option<DumpMarks>,
    /// The end of the line that the last read left unfinished.
    unfinished_line: Vec<u8>,
    /// Those that are neither marks nor empty.
    lines: u64,
    /// Of those lines, once a dump has begun, and of all of the unfinished one.
    checksum: u64,
    unfinished_checksum: Box<Xxh3>,
}

impl<R: Read> WholeDumps<R> {
    pub fn new(text: R, is_checked: bool) -> Self {
        Self {
            text,
            marks: is_checked.then(DumpMarks::default),
            unfinished_line: Vec::new(),
            lines: 0,
            checksum: 0,
            unfinished_checksum: Box::default(),
        }
    }

    fn scan(&mut self, bytes: &[u8]) {
        let mut start = 0;
        for end in memchr::memchr2_iter(b'\n', b'\r', bytes) {
            let line = &bytes[start..end];
            if !self.unfinished_line.is_empty() {
                self.extend_line(line);
                self.finish_line();
            } else if self.count_line(line) {
                self.checksum = with_dump_line(self.checksum, line);
            }
            start = end + 1;
        }
        self.extend_line(&bytes[start..]);
    }

    fn extend_line(&mut self, piece: &[u8]) {
        extend_line_end(&mut self.unfinished_line, piece);
        self.unfinished_checksum.update(piece);
    }

    fn finish_line(&mut self) {
        let line = std::mem::take(&mut self.unfinished_line);
        if self.count_line(&line) {
            self.checksum = self.checksum.wrapping_add(self.unfinished_checksum.digest());
        }
        self.unfinished_checksum.reset();
    }

    /// Gives whether a dump's checksum covers it.
    fn count_line(&mut self, line: &[u8]) -> bool {
        let Some(marks) = &mut self.marks else { return false };
        let line = line.trim_ascii_end();
        let is_counted = line.ends_with(b".") || !(line.is_empty() || marks.note(line));
        self.lines += u64::from(is_counted);
        is_counted && marks.beginnings > 0
    }

    /// Only one dump with just its own number of lines can be checked. Any other has been added to on purpose.
    fn check_unchanged(&self, marks: &DumpMarks) -> Result<(), String> {
        let is_one_dump = marks.beginnings == 1 && marks.endings == 1 && marks.quads_promised == self.lines;
        if is_one_dump && marks.checksum.is_some_and(|checksum| checksum != self.checksum) {
            return Err(format!(
                "this dump has been damaged or edited. If you have edited it, remove its line that begins with `{}`",
                CHECKSUM_PREFIX.trim_end()
            ));
        }
        Ok(())
    }
}

impl<R: Read> Read for WholeDumps<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        self.scan(&buffer[..count]);
        if count == 0 && !buffer.is_empty() {
            if !self.unfinished_line.is_empty() {
                self.finish_line();
            }
            if let Some(marks) = &self.marks {
                marks
                    .check_whole(self.lines)
                    .and_then(|()| self.check_unchanged(marks))
                    .map_err(io::Error::other)?;
            }
        }
        Ok(count)
    }
}

fn last_bytes(line: &[u8]) -> &[u8] {
    &line[line.len().saturating_sub(LINE_END_BYTES_KEPT)..]
}

fn quads_in_ending(line: &[u8]) -> Option<u64> {
    let line = String::from_utf8_lossy(line.strip_suffix(END_SUFFIX.as_bytes())?);
    line.rsplit_once(END_PREFIX)?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use hexad_model::TermParts;
    use oxrdfio::RdfFormat;

    use super::*;
    use crate::{BlankNodes, Document, Sink};

    struct Discard;

    impl Sink for Discard {
        fn quad(&mut self, _: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> hexad_model::Result<()> {
            Ok(())
        }

        fn reserve(&mut self, _: usize) -> hexad_model::Result<()> {
            Ok(())
        }
    }

    fn is_whole_turtle(text: &str) -> bool {
        let document = Document::new(RdfFormat::Turtle, None, BlankNodes::Fresh(0)).unwrap();
        document.read(text.as_bytes(), &mut Discard).is_ok()
    }

    const QUAD: &str = "<urn:s> <urn:p> \"# hexad dump begins\" .\n";

    /// Reads in pieces of every size, which must not matter.
    fn is_whole(text: &str) -> bool {
        let read = |piece_bytes| {
            let (mut reader, mut piece) = (WholeDumps::new(text.as_bytes(), true), vec![0; piece_bytes]);
            std::iter::repeat_with(|| reader.read(&mut piece))
                .find(|it| !matches!(it, Ok(1..)))
                .unwrap()
                .is_ok()
        };
        assert!((2..100).all(|piece_bytes| read(piece_bytes) == read(1)), "{text}");
        read(1)
    }

    fn dump() -> String {
        let checksum = [QUAD.trim_end().as_bytes(); 2].into_iter().fold(0, with_dump_line);
        [DUMP_BEGINS, &dump_of_commit(CommitNumber(7)), QUAD, QUAD, &dump_checksum(checksum), &dump_ends(2)]
            .concat()
    }

    #[test]
    fn a_dump_with_a_changed_value_is_refused_until_its_checksum_is_removed() {
        let changed = dump().replacen("urn:s", "urn:r", 1);
        assert!(!is_whole(&changed));
        let lines = changed.split_inclusive('\n').filter(|line| !line.starts_with(CHECKSUM_PREFIX));
        assert!(is_whole(&String::from_iter(lines)));
    }

    #[test]
    fn a_dump_is_refused_wherever_it_is_cut_and_whatever_follows() {
        let dump = dump();
        for length in DUMP_BEGINS.len()..dump.len() - 1 {
            let cut = &dump[..length];
            assert!(!is_whole(cut) && !is_whole_turtle(cut), "{cut}");
            assert!(!is_whole(&[cut, &dump].concat()), "{cut}");
            assert!(!is_whole(&[QUAD, cut].concat()), "{cut}");
        }
        assert!(!is_whole(&dump.replacen(QUAD, "", 1)));
        let tail = [QUAD, &dump_ends(2)].concat();
        assert!(!is_whole(&tail) && !is_whole_turtle(&tail));
    }

    #[test]
    fn other_line_breaks_and_empty_lines_hide_no_cut() {
        let cut = [DUMP_BEGINS, QUAD].concat();
        for text in [cut.replace('\n', "\r"), format!("\n{cut}"), format!("{cut}\n{}", dump_ends(2))] {
            assert!(!is_whole(&text) && !is_whole_turtle(&text), "{text}");
        }
        assert!(is_whole(&dump().replace('\n', "\r")));
    }

    #[test]
    fn other_turtle_before_a_dump_hides_no_cut() {
        let cut = [DUMP_BEGINS, QUAD].concat();
        // The padding moves the mark over the end of the lexer's buffer.
        for padding in [0].into_iter().chain(32_680..32_770) {
            let before = format!("@prefix : <urn:> .\n:s :p '''{}\n''' .\n", " ".repeat(padding));
            assert!(!is_whole_turtle(&[&*before, &cut].concat()), "{padding}");
            assert!(!is_whole_turtle(&[&before, DUMP_CONTINUES, QUAD].concat()), "{padding}");
            assert!(is_whole_turtle(&[before, dump()].concat()), "{padding}");
        }
    }

    #[test]
    fn whole_dumps_may_be_joined_sorted_or_added_to() {
        let sorted = [DUMP_BEGINS, &dump_ends(2), QUAD, QUAD].concat();
        for text in [dump().repeat(2), sorted, dump() + QUAD, dump().replace('\n', "\r\n"), QUAD.into()] {
            assert!(is_whole(&text) && is_whole_turtle(&text), "{text}");
        }
        assert!(is_whole_turtle(&format!("<urn:s> <urn:p> '''\n{DUMP_BEGINS}''' .")));
    }

    #[test]
    fn a_backup_is_whole_only_with_all_its_parts() {
        let parts = [[DUMP_BEGINS, QUAD], [DUMP_CONTINUES, QUAD], [DUMP_CONTINUES, &dump_ends(2)]];
        for chosen in 1..8 {
            let text = (0..3).filter(|part| chosen >> part & 1 == 1).flat_map(|part| parts[part]);
            assert_eq!(is_whole(&text.collect::<String>()), chosen == 7);
        }
    }
}
