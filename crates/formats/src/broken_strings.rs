//! Finds the one way in which skipping the bad lines of N-Triples could make a triple up.
//!
//! A careless writer leaves the line breaks of a literal unescaped. The literal's first and last lines are then invalid,
//! but one between them may look like a statement.

use oxttl::NQuadsParser;

use crate::lines::Block;

/// The number of the first line that seems to end a literal in which there is a valid statement.
pub(crate) fn end_of_string_with_statement(block: &Block) -> Option<u64> {
    let text = &block.text[..];
    let is_statement = |line: &[u8]| {
        let quads: Result<Vec<_>, _> = NQuadsParser::new().for_slice(line).collect();
        quads.is_ok_and(|quads| !quads.is_empty())
    };
    // Where the lines of an unclosed literal begin. It may have been opened in the block before.
    let mut inside = (block.lines_before > 0).then_some(0);
    let mut start = 0;
    for end in memchr::memchr2_iter(b'\n', b'\r', text).chain([text.len()]) {
        let line = text[start..end].trim_ascii();
        match after_unpaired_quote(line) {
            Some(_) if begins_statement(line) => inside = Some(end),
            Some(rest) if ends_statement(rest) && !line.starts_with(b"#") => {
                let between = &text[inside.take().unwrap_or(start)..start];
                if between.split(|byte| b"\n\r".contains(byte)).any(is_statement) {
                    return Some(
                        block.lines_before + memchr::memchr_iter(b'\n', &text[..start]).count() as u64 + 1,
                    );
                }
            }
            _ => {}
        }
        start = end + 1;
    }
    None
}

/// What follows a line's last quote, if it has an odd number of them.
fn after_unpaired_quote(line: &[u8]) -> Option<&[u8]> {
    let is_escaped = |at: usize| line[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
    let (index, last) = memchr::memchr_iter(b'"', line).filter(|&at| !is_escaped(at)).enumerate().last()?;
    (index % 2 == 0).then(|| &line[last + 1..])
}

/// Whether it begins with what could be a subject and a predicate.
fn begins_statement(line: &[u8]) -> bool {
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let is_node = |word: &[u8]| word.starts_with(b"_:") || word.starts_with(b"<") && word.contains(&b':');
    words.next().is_some_and(is_node) && words.next().is_some_and(is_node)
}

/// Whether it could follow a literal's closing quote.
fn ends_statement(rest: &[u8]) -> bool {
    rest.ends_with(b".") && b" \t@^.".contains(&rest[0])
}
