//! The shapes graph, for looking things up. Its errors are bare reasons, which the caller gives a shape's name.

use oxrdf::vocab::{rdf, rdfs};
use oxrdf::{NamedNodeRef, TermRef, Triple};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::SH;

pub(crate) type Reading<T> = Result<T, String>;

pub(crate) struct Graph<'a> {
    pub triples: &'a [Triple],
    /// In the document's order, and each once.
    by_subject: FxHashMap<TermRef<'a>, Vec<(NamedNodeRef<'a>, TermRef<'a>)>>,
}

/// What follows `sh:`, if the name begins so.
pub(crate) fn local_name(name: NamedNodeRef<'_>) -> Option<&str> {
    name.as_str().strip_prefix(SH)
}

impl<'a> Graph<'a> {
    pub fn new(triples: &'a [Triple]) -> Self {
        let (mut by_subject, mut seen) = (FxHashMap::<_, Vec<_>>::default(), FxHashSet::default());
        for triple in triples.iter().filter(|&triple| seen.insert(triple)) {
            let pair = (triple.predicate.as_ref(), triple.object.as_ref());
            by_subject.entry(triple.subject.as_ref().into()).or_default().push(pair);
        }
        Self { triples, by_subject }
    }

    pub fn about(&self, subject: TermRef<'a>) -> &[(NamedNodeRef<'a>, TermRef<'a>)] {
        self.by_subject.get(&subject).map_or(&[], Vec::as_slice)
    }

    pub fn objects(&self, subject: TermRef<'a>, predicate: NamedNodeRef<'_>) -> Vec<TermRef<'a>> {
        self.about(subject).iter().filter(|it| it.0 == predicate).map(|it| it.1).collect()
    }

    /// The values of the property with this `name` in SHACL's namespace.
    pub fn values(&self, subject: TermRef<'a>, name: &str) -> Vec<TermRef<'a>> {
        self.about(subject).iter().filter(|it| local_name(it.0) == Some(name)).map(|it| it.1).collect()
    }

    pub fn value(&self, subject: TermRef<'a>, name: &str) -> Reading<Option<TermRef<'a>>> {
        match self.values(subject, name)[..] {
            [] => Ok(None),
            [value] => Ok(Some(value)),
            _ => Err(format!("it has more than one sh:{name}")),
        }
    }

    pub fn list(&self, mut cell: TermRef<'a>) -> Reading<Vec<TermRef<'a>>> {
        let mut members = Vec::new();
        while cell != rdf::NIL.into() {
            match (&self.objects(cell, rdf::FIRST)[..], &self.objects(cell, rdf::REST)[..]) {
                (&[first], &[rest]) if members.len() < self.by_subject.len() => {
                    members.push(first);
                    cell = rest;
                }
                _ => return Err("a list is malformed, or something else stands in its place".into()),
            }
        }
        Ok(members)
    }

    /// Its types, and the classes above those.
    pub fn classes_of(&self, node: TermRef<'a>) -> FxHashSet<TermRef<'a>> {
        let (mut classes, mut pending) = (FxHashSet::default(), self.objects(node, rdf::TYPE));
        while let Some(class) = pending.pop() {
            if classes.insert(class) {
                pending.extend(self.objects(class, rdfs::SUB_CLASS_OF));
            }
        }
        classes
    }
}
