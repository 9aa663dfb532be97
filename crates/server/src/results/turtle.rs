//! Turtle as people write it: with prefixes, and each subject's triples together.
//!
//! Triples come in any order, and an answer may not fit in memory. So they are gathered in a *window* of batches, which is
//! grouped and written when it is full. A subject may have a statement in each of several windows. A prefix is declared
//! before the first window that uses it, as the grammar allows.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use hexad_model::{AnswerRows, Result, TermParts, TermRef};
use oxrdf::vocab::rdf;

use super::escape::{backslashed, n_triples, reads_back_bare};
use super::out::{ESCAPED_BYTES_PER_BYTE_MAX, Out};
use super::{WHOLE_ROW_BYTES_MAX, triple};
use crate::sink::Output;

/// What is kept of each distinct term of a window, with its place in a table that may be half empty and being moved.
const TERM_BYTES: usize = 96;
/// A longer namespace is not worth a look-up, nor a longer name a prefix.
const PREFIX_BYTES_MAX: usize = 256;

/// From namespaces to the names of their prefixes.
#[derive(Default)]
pub struct Namespaces(HashMap<String, String>);

pub struct Turtle {
    namespaces: Arc<Namespaces>,
    declared: BTreeSet<String>,
    window: Vec<AnswerRows>,
}

/// A triple, in the order in which they are written. Subjects and predicates are numbered as they are first met.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    subject: u32,
    predicate: u32,
    batch: u32,
    row: u32,
}

impl Namespaces {
    /// Of several prefixes with one name, or for one namespace, the last counts.
    pub fn new<'a>(prefixes: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let mut namespaces = HashMap::new();
        let prefixes = Vec::from_iter(prefixes);
        let by_name: HashMap<_, _> = prefixes.iter().copied().collect();
        for (name, iri) in prefixes {
            if by_name[name] == iri && name.len().max(iri.len()) <= PREFIX_BYTES_MAX {
                namespaces.insert(iri.to_owned(), name.to_owned());
            }
        }
        Self(namespaces)
    }

    /// The name of a prefix, its namespace, and the rest of `iri`, if that needs no escape in any parser.
    fn split<'t>(&'t self, iri: &'t str) -> Option<[&'t str; 3]> {
        let plain = iri.bytes().rev().take_while(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(byte));
        let first = iri.len() - plain.count();
        // Those of OBO end within the last segment, as `GO_` does.
        let within = iri[first..].rfind('_').map(|underscore| first + underscore + 1);
        within.into_iter().chain([first]).find_map(|at| {
            let (namespace, local) = iri.split_at(at);
            let name = self.0.get(namespace).filter(|_| !local.starts_with('-'))?;
            Some([name.as_str(), namespace, local])
        })
    }

    fn write<'t>(&'t self, term: TermParts<'t>, out: &mut Out<'_, 't>) {
        match term {
            TermParts::Iri(iri) if let Some([name, _, local]) = self.split(iri) => {
                out.put([name, ":", local])
            }
            TermParts::Typed { value, datatype } if reads_back_bare(value, datatype) => out.put([value]),
            TermParts::Typed { value, datatype } => {
                out.put(["\""]);
                out.escaped(value, backslashed);
                out.put(["\"^^"]);
                self.write(TermParts::Iri(datatype), out);
            }
            _ => n_triples(term, out),
        }
    }
}

impl Turtle {
    pub fn new(namespaces: Arc<Namespaces>) -> Self {
        Self { namespaces, declared: BTreeSet::new(), window: Vec::new() }
    }

    /// What it takes to keep `batch` and to write it.
    pub fn bytes_for(batch: &AnswerRows) -> usize {
        let terms_bytes = 2 * batch.terms.size_bytes() + batch.terms.len() * TERM_BYTES;
        terms_bytes + batch.cells.capacity() * size_of::<u32>() + batch.rows * size_of::<Entry>()
    }

    pub fn add(&mut self, batch: AnswerRows) {
        self.window.push(batch);
    }

    /// Writes and forgets the batches that have been added.
    pub async fn write_window(&mut self, output: &mut Output) -> Result<()> {
        let window = std::mem::take(&mut self.window);
        let mut entries = self.survey(&window, output).await?;
        entries.sort_unstable();
        let mut last: Option<Entry> = None;
        for (position, &entry) in entries.iter().enumerate() {
            let (subject, predicate, object) = triple(&window[entry.batch as usize], entry.row as usize)?;
            let is_long =
                ESCAPED_BYTES_PER_BYTE_MAX * object.text_bytes() + subject.text_bytes() + predicate.len()
                    > WHOLE_ROW_BYTES_MAX;
            let mut pieces = Vec::new();
            let out = &mut if is_long { Out::Pieces(&mut pieces) } else { Out::Buffer(output.chunk()) };
            let previous = last.replace(entry).filter(|last| last.subject == entry.subject);
            if previous.is_none() {
                self.namespaces.write(subject, out);
            }
            if previous.is_some_and(|last| last.predicate == entry.predicate) {
                out.put([",\n        "]);
            } else {
                out.put([if previous.is_some() { " ;\n    " } else { " " }]);
                match entry.predicate {
                    0 => out.put(["a"]),
                    _ => self.namespaces.write(TermParts::Iri(predicate), out),
                }
                out.put([" "]);
            }
            self.namespaces.write(object, out);
            if entries.get(position + 1).is_none_or(|next| next.subject != entry.subject) {
                out.put([" .\n"]);
            }
            for mut piece in pieces {
                while piece.write_some(output.chunk()) {
                    output.pass_on_if_full().await?;
                }
            }
            output.pass_on_if_full().await?;
        }
        Ok(())
    }

    /// Lists the triples, and declares the prefixes that they need.
    async fn survey(&mut self, window: &[AnswerRows], output: &mut Output) -> Result<Vec<Entry>> {
        const UNSEEN: u32 = u32::MAX;
        let rdf_type = hexad_model::Term::from_rdf(rdf::TYPE);
        let mut numbers: HashMap<TermRef<'_>, u32> = HashMap::from([(rdf_type.as_ref(), 0)]);
        let mut entries = Vec::with_capacity(window.iter().map(|batch| batch.rows).sum());
        let declared_before = self.declared.len();
        for (position, batch) in (0..).zip(window) {
            // For each of the batch's terms, its number and whether its prefix is declared.
            let mut seen = vec![(UNSEEN, false); batch.terms.len()];
            for row in 0..batch.rows {
                triple(batch, row)?;
                let mut cells =
                    batch.cells[row * batch.width..].iter().filter(|&&cell| cell != AnswerRows::UNBOUND);
                let mut entry = Entry { subject: 0, predicate: 0, batch: position, row: row as u32 };
                for (place, &cell) in cells.by_ref().take(3).enumerate() {
                    let (term, (number, is_declared)) =
                        (batch.terms.get(cell as usize), &mut seen[cell as usize]);
                    if place < 2 && *number == UNSEEN {
                        let next = numbers.len() as u32;
                        *number = *numbers.entry(term).or_insert(next);
                    }
                    match place {
                        0 => entry.subject = *number,
                        1 => entry.predicate = *number,
                        _ => {}
                    }
                    let is_spelled_a = place == 1 && *number == 0;
                    if !is_spelled_a && !std::mem::replace(is_declared, true) {
                        self.declare(term.parts(), output.chunk());
                    }
                }
                entries.push(entry);
            }
            output.pass_on_if_full().await?;
            tokio::task::consume_budget().await;
        }
        output.chunk().extend((self.declared.len() > declared_before).then_some(b'\n'));
        Ok(entries)
    }

    fn declare(&mut self, term: TermParts<'_>, out: &mut Vec<u8>) {
        let iri = match term {
            TermParts::Iri(iri) => iri,
            TermParts::Typed { value, datatype } if !reads_back_bare(value, datatype) => datatype,
            _ => return,
        };
        if let Some([name, namespace, _]) = self.namespaces.split(iri)
            && !self.declared.contains(name)
        {
            self.declared.insert(name.into());
            Out::Buffer(out).put(["@prefix ", name, ": <", namespace, "> .\n"]);
        }
    }
}
