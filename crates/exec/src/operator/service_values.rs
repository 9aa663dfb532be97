//! What a request to a [`SERVICE`](super::service) says of our rows, so that its answer has only solutions that may join.
//!
//! It only narrows the answer. Terms are always compared here, so it may find too much, but never too little. Hence a term
//! that an endpoint may spell otherwise is never sent as a binding: the endpoint filters by its text, or is told nothing.

use std::collections::BTreeSet;

use hexad_model::{Id, Inline, Result, Term, TermKind, TermParts, TermRef};
use hexad_plan::{Remote, RemoteColumn, Var};
use rustc_hash::FxHashMap;

use super::{Site, Terms};
use crate::physical::Call;
use crate::rows::Batch;

/// A request that may be cut in two is, if its values have more text than this.
const REQUEST_TEXT_BYTES_MAX: usize = 1 << 20;
/// Is sent in the place of a blank node. Whatever an endpoint says of it does not join with that node.
const STAND_IN: &str = "<urn:hexad:blank-node>";
const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
const XSD_STRING: &str = "<http://www.w3.org/2001/XMLSchema#string>";
/// Has the value of any string without a tab or a line break. The other types of strings have no further values.
const XSD_NORMALIZED_STRING: &str = "<http://www.w3.org/2001/XMLSchema#normalizedString>";
/// Each string doubles its row, since it has two spellings. Further ones are not sent.
const ROW_STRINGS_MAX: usize = 2;
/// From this length on, Virtuoso matches a string under both spellings in a block of several rows. In blocks of
/// their own, they can match any subject.
const LONG_STRING_BYTES: usize = 256;
/// About what a row takes for a `VALUES` block of its own, besides the names of its variables.
const BRANCH_BYTES: usize = 64;
/// The most such blocks in a request that may be cut in two. Virtuoso took 256, and refused 512.
const REQUEST_BRANCHES_MAX: usize = 128;
/// Virtuoso took 4,000 texts in one `IN`, and refused 5,000.
const LIST_TEXTS_MAX: usize = 1000;

/// How an operator has declared that all of an endpoint's language tags are spelled.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TagCase {
    Lower,
    /// As in `zh-Hant-TW`.
    Conventional,
}

/// The terms of consecutive rows, up to the row `end`.
pub(super) struct RequestTerms {
    parts: Vec<Terms>,
    pub end: usize,
}

impl RequestTerms {
    /// Takes as many rows from `start` on as fit in memory with ease, or all of them for a single request.
    pub async fn fetch(site: &dyn Site, call: &Call, rows: &Batch, start: usize) -> Result<Self> {
        let vars: Vec<Var> =
            call.remote.columns.iter().map(|column| column.var).chain([call.endpoint]).collect();
        let (mut parts, mut end) = (Vec::new(), start);
        while parts.is_empty() || call.is_single_request && end < rows.len {
            let part = site.text_of(rows, &vars, end).await?;
            end = part.rows.end;
            parts.push(part);
        }
        Ok(Self { parts, end })
    }

    pub fn get(&self, var: Var, row: usize) -> Option<TermRef<'_>> {
        self.parts[self.parts.partition_point(|part| part.rows.end <= row)].get(var, row)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SentAs {
    Binding,
    Text,
    Nothing,
}

impl SentAs {
    fn of(term: TermParts<'_>, tag_case: Option<TagCase>) -> Self {
        let (text, sent_as) = match term {
            // Its row is left out, so it may share a request with IRIs.
            TermParts::Blank(_) => return Self::Binding,
            // Jena resolves each IRI of a query, and so would seek another one.
            TermParts::Iri(text) if has_dot_segment(text) => (text, Self::Text),
            // Virtuoso takes it for the name of a blank node, and refuses most.
            TermParts::Iri(text) if text.starts_with("nodeID://") => (text, Self::Nothing),
            TermParts::Simple(text) if text.len() >= LONG_STRING_BYTES => (text, Self::Text),
            TermParts::Iri(text) | TermParts::Simple(text) => (text, Self::Binding),
            TermParts::Tagged { value, .. } => (value, tag_case.map_or(Self::Text, |_| Self::Binding)),
            TermParts::Typed { value, datatype } => match datatype.strip_prefix(XSD) {
                // As a binding, 5 would also find Jena's `05`, and come back in its place.
                Some("integer") if value.parse::<i64>().is_ok_and(|it| it.to_string() == value) => {
                    (value, Self::Text)
                }
                // An engine's `STR` of a value can differ from the text in its answers, as Virtuoso's does for `true`.
                Some(_) => (value, Self::Nothing),
                None => (value, Self::Text),
            },
        };
        // Another endpoint may have given an invalid term, which would fail the request, or of which we have only a stand-in.
        if term.check_remote().is_ok() && is_read_alike(text) { sent_as } else { Self::Nothing }
    }
}

fn has_dot_segment(iri: &str) -> bool {
    iri.split([':', '/', '?', '#']).any(|segment| matches!(segment, "." | ".."))
}

/// The standard has `\u` expanded before a query is parsed, and some engines do so even after a backslash. Control
/// characters are written that way too. Where we have U+FFFD, the endpoint may have other bytes.
fn is_read_alike(text: &str) -> bool {
    let is_escape = |bytes: &[u8]| matches!(bytes, [b'\\', b'u' | b'U', digits @ ..] if digits.iter().all(u8::is_ascii_hexdigit));
    let is_odd =
        |it: char| it.is_ascii_control() && !"\t\n\r".contains(it) || matches!(it, '\u{FFFD}'..='\u{FFFF}');
    !text.as_bytes().windows(6).any(is_escape) && !text.contains(is_odd)
}

/// What Virtuoso needs a variable's values to have in common. Otherwise it takes literals for IRIs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ValueType {
    Unbound,
    /// An IRI, or a blank node, whose row is left out.
    Node,
    Text,
    Typed,
}

/// What there is to know of one row's value for one variable.
#[derive(Clone, Copy)]
struct Cell {
    sent_as: SentAs,
    value_type: ValueType,
    is_string: bool,
    /// In a block of several rows, Virtuoso finds nothing for a literal with a language.
    needs_own_block: bool,
    bytes: usize,
}

/// Only rows of one shape share a request, unless there must be a single one. For each key it has how that is sent, and the
/// type of a binding. For a row with a block of its own it also has whether that is a string, since only the first are sent.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shape(Vec<(SentAs, Option<ValueType>, Option<bool>)>);

/// The parts of a request that narrow its answer.
#[derive(Default)]
pub(super) struct Narrowing {
    /// Goes before the pattern. If it is not empty, each solution has the number of its line.
    pub values: String,
    /// Goes after the pattern.
    pub filters: String,
    /// The rows that each line of the `values` stands for. Without those, all rows are on one line.
    pub lines: Vec<Vec<u32>>,
    /// The variables of the `values`.
    bound: Vec<Var>,
}

/// Rows that go to one endpoint.
#[derive(Clone)]
pub(super) struct Values<'a> {
    rows: &'a Batch,
    terms: &'a RequestTerms,
    /// The columns whose values may be sent.
    keys: Vec<&'a RemoteColumn>,
    tag_case: Option<TagCase>,
    binds_strings: bool,
}

impl<'a> Values<'a> {
    pub fn new(
        remote: &'a Remote,
        rows: &'a Batch,
        terms: &'a RequestTerms,
        tag_case: Option<TagCase>,
    ) -> Self {
        let is_key = |it: &&RemoteColumn| remote.takes_values && it.is_certain && rows.get(it.var).is_some();
        let keys = remote.columns.iter().filter(is_key);
        Self { rows, terms, keys: keys.collect(), tag_case, binds_strings: true }
    }

    /// For a request of this many rows, which may be too many to give each label a block of its own.
    pub fn in_single_request(self, len: usize) -> Self {
        Self { tag_case: self.tag_case.filter(|_| len <= REQUEST_BRANCHES_MAX), ..self }
    }

    /// For an endpoint that [matches strings by value](super::matching_by_value).
    pub fn with_strings_as_text(&self) -> Self {
        Self { binds_strings: false, ..self.clone() }
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    fn id(&self, key: &RemoteColumn, row: u32) -> Id {
        self.rows.column(key.var)[row as usize]
    }

    fn inspect<T>(&self, key: &RemoteColumn, row: u32, read: impl FnOnce(TermRef<'_>) -> T) -> Option<T> {
        let inline = Inline::from_id(self.id(key, row)).map(Inline::to_term);
        inline.as_ref().map(|term| term.as_ref()).or_else(|| self.terms.get(key.var, row as usize)).map(read)
    }

    fn cell(&self, key: &RemoteColumn, row: u32) -> Cell {
        let of_term = |term: TermRef<'_>| {
            let sent_as = match SentAs::of(term.parts(), self.tag_case) {
                SentAs::Binding if !self.binds_strings && matches!(term.parts(), TermParts::Simple(_)) => {
                    SentAs::Text
                }
                sent_as => sent_as,
            };
            let (value_type, is_apart) = match term.parts() {
                TermParts::Iri(_) | TermParts::Blank(_) => (ValueType::Node, false),
                TermParts::Simple(_) => (ValueType::Text, false),
                TermParts::Tagged { .. } => (ValueType::Text, true),
                TermParts::Typed { .. } => (ValueType::Typed, false),
            };
            Cell {
                sent_as,
                value_type,
                is_string: matches!(term.parts(), TermParts::Simple(_)),
                needs_own_block: is_apart && sent_as == SentAs::Binding,
                bytes: term.encoded().len(),
            }
        };
        self.inspect(key, row, of_term).unwrap_or(Cell {
            sent_as: SentAs::Nothing,
            value_type: ValueType::Unbound,
            is_string: false,
            needs_own_block: false,
            bytes: 0,
        })
    }

    fn cells(&self, row: u32) -> Vec<Cell> {
        self.keys.iter().map(|key| self.cell(key, row)).collect()
    }

    pub fn shape(&self, row: u32) -> Shape {
        let cells = self.cells(row);
        let is_apart = cells.iter().any(|it| it.needs_own_block);
        let shape_of = |it: &Cell| {
            (
                it.sent_as,
                (it.sent_as == SentAs::Binding).then_some(it.value_type),
                is_apart.then_some(it.is_string),
            )
        };
        Shape(cells.iter().map(shape_of).collect())
    }

    /// About how much text a row adds to a request, and how many `VALUES` blocks of its own.
    fn sent_size(&self, row: u32) -> (usize, usize) {
        let cells = self.cells(row);
        let spellings = 1 << cells.iter().filter(|it| it.is_string).count().min(ROW_STRINGS_MAX);
        let bytes: usize = cells.iter().map(|it| it.bytes).sum();
        let names: usize = self.keys.iter().map(|key| key.name.len()).sum();
        match cells.iter().any(|it| it.needs_own_block) {
            true => ((bytes + names + BRANCH_BYTES) * spellings, spellings),
            false => ((bytes + names) * spellings, 0),
        }
    }

    pub fn text_bytes(&self, numbers: &[u32]) -> usize {
        numbers.iter().map(|&row| self.sent_size(row).0).sum()
    }

    /// Cuts the rows with these `numbers` into requests. A term is written out for each row that has it, so even a few
    /// hundred rows can make a request that is too large.
    pub fn requests<'n>(&self, numbers: &'n [u32]) -> Vec<&'n [u32]> {
        let (mut requests, mut start, mut bytes, mut branches) = (Vec::new(), 0, 0, 0);
        for (position, &row) in numbers.iter().enumerate() {
            let (row_bytes, row_branches) = self.sent_size(row);
            let is_full =
                bytes + row_bytes > REQUEST_TEXT_BYTES_MAX || branches + row_branches > REQUEST_BRANCHES_MAX;
            if position > start && is_full {
                requests.push(&numbers[start..position]);
                (start, bytes, branches) = (position, 0, 0);
            }
            bytes += row_bytes;
            branches += row_branches;
        }
        requests.push(&numbers[start..]);
        requests
    }

    /// For the rows with these `numbers`. The variable `line_number` is to carry the number of each line.
    pub fn narrowing(&self, numbers: &[u32], line_number: &str) -> Narrowing {
        // A blank node of ours is none of the endpoint's, and every solution binds each key.
        let is_blank = |key, row| self.id(key, row).kind() == Some(TermKind::Blank);
        let may_join = |&row: &u32| !self.keys.iter().any(|key| is_blank(key, row));
        let numbers = Vec::from_iter(numbers.iter().copied().filter(may_join));
        let column = |key| numbers.iter().map(move |&row| self.cell(key, row));

        let (filtered, mut bound): (Vec<_>, Vec<_>) =
            self.keys.iter().copied().partition(|&key| column(key).any(|it| it.sent_as == SentAs::Text));
        // No row may have `UNDEF`, for which Virtuoso can leave the variable unbound.
        bound.retain(|&key| column(key).all(|it| it.sent_as == SentAs::Binding));
        bound.retain(|&key| {
            let types = || column(key).map(|it| it.value_type);
            types().min() == types().max()
        });
        let mut string_keys = 0;
        bound.retain(|&key| {
            !column(key).any(|it| it.is_string) || {
                string_keys += 1;
                string_keys <= ROW_STRINGS_MAX
            }
        });
        let mut narrowing = match bound.is_empty() {
            true => Narrowing { lines: vec![numbers.clone()], ..Narrowing::default() },
            false => self.bindings(&bound, &numbers, line_number),
        };
        // For such a literal in the place of a subject, Virtuoso can give every solution, with the variable unbound.
        let apart = bound.iter().filter(|&&key| column(key).any(|it| it.needs_own_block));
        narrowing.filters.extend(apart.map(|key| format!("FILTER(isLiteral(?{})) ", key.name)));
        narrowing.filters.extend(filtered.iter().filter_map(|key| self.text_filter(key, &numbers)));
        narrowing
    }

    /// `None` if one of the rows has no text to send.
    fn text_filter(&self, key: &RemoteColumn, numbers: &[u32]) -> Option<String> {
        let text_of = |term: TermRef<'_>| match term.parts() {
            _ if SentAs::of(term.parts(), None) == SentAs::Nothing => None,
            TermParts::Blank(_) => None,
            TermParts::Iri(value)
            | TermParts::Simple(value)
            | TermParts::Tagged { value, .. }
            | TermParts::Typed { value, .. } => Some(quoted(value)),
        };
        let texts: BTreeSet<_> =
            numbers.iter().map(|&row| self.inspect(key, row, text_of)?).collect::<Option<_>>()?;
        // Virtuoso's `IN` finds no text beyond ASCII.
        let (listed, others): (Vec<_>, Vec<_>) = texts.into_iter().partition(|text| text.is_ascii());
        let lists =
            listed.chunks(LIST_TEXTS_MAX).map(|list| format!("STR(?{}) IN ({})", key.name, list.join(", ")));
        let tests =
            Vec::from_iter(lists.chain(others.iter().map(|text| format!("STR(?{}) = {text}", key.name))));
        Some(format!("FILTER({}) ", any_of(&tests)))
    }

    /// Rows that agree on all that is sent of these `keys` share a line.
    ///
    /// Engines that follow RDF 1.0 tell `"a"` from `"a"^^xsd:string`, and may hold either. So a line with strings is
    /// repeated in the other spellings, under the number `-1 - position`.
    fn bindings(&self, keys: &[&RemoteColumn], numbers: &[u32], line_number: &str) -> Narrowing {
        let head = keys.iter().fold(format!("VALUES (?{line_number}"), |head, key| head + " ?" + &key.name)
            + ") {\n";
        let (mut lines, mut positions) = (Vec::<Vec<u32>>::new(), FxHashMap::default());
        let (mut shared, mut blocks, mut has_strings) = (String::new(), Vec::new(), false);
        for &row in numbers {
            let line = self.line(keys, row);
            let position = *positions.entry(line.ids.clone()).or_insert(lines.len());
            if position == lines.len() {
                lines.push(Vec::new());
                has_strings |= !line.strings.is_empty();
                for text in line.spellings(position) {
                    match line.is_apart {
                        true => blocks.push(format!("{head}{text}}}\n")),
                        false => shared += &text,
                    }
                }
            }
            lines[position].push(row);
        }
        // Some engines fail on a block without rows. The request is made all the same, since `SILENT` depends on its outcome.
        if lines.is_empty() {
            shared = format!("(0 {})\n", vec![STAND_IN; keys.len()].join(" "));
            lines.push(Vec::new());
        }
        if !shared.is_empty() {
            blocks.push(head + &shared + "}\n");
        }
        let values = match blocks.len() {
            1 => blocks.remove(0),
            _ => format!("{{ {}}}\n", blocks.join("} UNION { ")),
        };
        // An endpoint for which both spellings are one term would give each solution twice.
        let filters = match has_strings {
            true => format!("FILTER(?{line_number} >= 0 || !sameTerm(\"a\", \"a\"^^{XSD_STRING})) "),
            false => String::new(),
        };
        Narrowing { values, filters, lines, bound: keys.iter().map(|key| key.var).collect() }
    }

    /// The line at this `position` alone, with other terms of the same values in the place of its strings. `None` if it
    /// has no string for which there is such a term.
    pub fn equal_in_value(&self, narrowing: &Narrowing, position: usize) -> Option<String> {
        let keys = Vec::from_iter(self.keys.iter().copied().filter(|key| narrowing.bound.contains(&key.var)));
        let row = *narrowing.lines[position].first()?;
        let Line { mut texts, mut strings, .. } = self.line(&keys, row);
        let is_normalized = |term: TermRef<'_>| matches!(term.parts(), TermParts::Simple(text) if !text.contains(['\t', '\n', '\r']));
        strings.retain(|&column| self.inspect(keys[column], row, is_normalized) == Some(true));
        strings.iter().for_each(|&column| texts[column].extend(["^^", XSD_NORMALIZED_STRING]));
        let names = String::from_iter(keys.iter().map(|key| format!("?{} ", key.name)));
        (!strings.is_empty()).then(|| format!("VALUES ({names}) {{ ({}) }}\n", texts.join(" ")))
    }

    fn line(&self, keys: &[&RemoteColumn], row: u32) -> Line {
        let mut line = Line::default();
        for key in keys {
            let cell = self.cell(key, row);
            line.strings.extend(cell.is_string.then_some(line.texts.len()));
            line.is_apart |= cell.needs_own_block;
            line.ids.push(self.id(key, row));
            line.texts.extend(self.inspect(key, row, |term| self.spell(term)));
        }
        line
    }

    fn spell(&self, term: TermRef<'_>) -> String {
        match (term.parts(), self.tag_case) {
            (TermParts::Tagged { value, language }, Some(TagCase::Conventional)) => {
                format!("{}@{}", quoted(value), conventional(language))
            }
            _ => term.to_rdf().to_string(),
        }
    }
}

/// One row's bindings, as a query writes them.
#[derive(Default)]
struct Line {
    ids: Vec<Id>,
    texts: Vec<String>,
    /// The positions of the plain strings.
    strings: Vec<usize>,
    /// Whether any [needs a block of its own](Cell::needs_own_block).
    is_apart: bool,
}

impl Line {
    /// Its text for each way to write the strings with or without their datatype.
    fn spellings(&self, position: usize) -> impl Iterator<Item = String> {
        // Each bit of `typed` stands for one of the strings.
        (0..1_usize << self.strings.len()).map(move |typed| {
            let number = if typed == 0 { position as isize } else { -1 - position as isize };
            let mut line = format!("({number}");
            for (column, text) in self.texts.iter().enumerate() {
                line.extend([" ", text]);
                if self.strings.iter().position(|&it| it == column).is_some_and(|bit| typed >> bit & 1 == 1) {
                    line.extend(["^^", XSD_STRING]);
                }
            }
            line + ")\n"
        })
    }
}

fn quoted(text: &str) -> String {
    Term::new(TermParts::Simple(text)).as_ref().to_rdf().to_string()
}

/// A balanced tree, since engines limit the depth of an expression. There is at least one test.
fn any_of(tests: &[String]) -> String {
    match tests.split_at(tests.len() / 2) {
        ([], only) => only[0].clone(),
        (left, right) => format!("({} || {})", any_of(left), any_of(right)),
    }
}

/// With the capitals of [RFC 5646](https://www.rfc-editor.org/rfc/rfc5646#section-2.1.1), as in `zh-Hant-TW`.
fn conventional(tag: &str) -> String {
    let (mut spelled, mut is_extension) = (String::new(), false);
    for (index, subtag) in tag.split_inclusive('-').enumerate() {
        let len = subtag.trim_end_matches('-').len();
        let capitals = match len {
            _ if index == 0 || is_extension || !subtag.is_ascii() => 0,
            2 => 2,
            4 => 1,
            _ => 0,
        };
        is_extension |= len == 1;
        spelled.extend([&subtag[..capitals].to_ascii_uppercase(), &subtag[capitals..]]);
    }
    spelled
}
