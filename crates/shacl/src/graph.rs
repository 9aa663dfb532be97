//! The shapes graph, for looking things up. Its errors are bare reasons, which the caller gives a shape's name.

use hexad_model::{Error, Result};
use oxrdf::vocab::{rdf, rdfs};
use oxrdf::{NamedNodeRef, TermRef, Triple};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::SH;
use crate::budget::Budget;

/// What a triple takes in this index, and in the reader's.
const TRIPLE_BYTES: usize = 768;

type Statement<'a> = (NamedNodeRef<'a>, TermRef<'a>);

pub(crate) struct Graph<'a> {
    pub triples: &'a [Triple],
    /// Each once, sorted by [`key`], and otherwise in the document's order.
    by_subject: FxHashMap<TermRef<'a>, Vec<Statement<'a>>>,
}

pub(crate) fn invalid(why: impl Into<String>) -> Error {
    Error::Invalid(why.into())
}

/// What follows `sh:`, if the name begins so.
pub(crate) fn local_name(name: NamedNodeRef<'_>) -> Option<&str> {
    name.as_str().strip_prefix(SH)
}

/// SHACL's own predicates come first.
fn key(predicate: NamedNodeRef<'_>) -> (bool, &str) {
    local_name(predicate).map_or((true, predicate.as_str()), |name| (false, name))
}

impl<'a> Graph<'a> {
    pub fn new(triples: &'a [Triple], budget: &mut Budget<'_>) -> Result<Self> {
        let mut by_subject = FxHashMap::<_, Vec<Statement<'_>>>::default();
        let mut seen = FxHashSet::default();
        for triple in triples.iter().filter(|&triple| seen.insert(triple)) {
            budget.spend(TRIPLE_BYTES)?;
            let statement = (triple.predicate.as_ref(), triple.object.as_ref());
            by_subject.entry(triple.subject.as_ref().into()).or_default().push(statement);
        }
        by_subject.values_mut().for_each(|statements| statements.sort_by_key(|it| key(it.0)));
        Ok(Self { triples, by_subject })
    }

    pub fn about(&self, subject: TermRef<'a>) -> &[Statement<'a>] {
        self.by_subject.get(&subject).map_or(&[], Vec::as_slice)
    }

    /// Those whose predicate is SHACL's.
    pub fn parameters(&self, subject: TermRef<'a>) -> &[Statement<'a>] {
        let all = self.about(subject);
        &all[..all.partition_point(|it| local_name(it.0).is_some())]
    }

    fn with_key(&self, subject: TermRef<'a>, wanted: (bool, &str)) -> &[Statement<'a>] {
        let all = self.about(subject);
        &all[all.partition_point(|it| key(it.0) < wanted)..all.partition_point(|it| key(it.0) <= wanted)]
    }

    pub fn objects(
        &self,
        subject: TermRef<'a>,
        predicate: NamedNodeRef<'static>,
    ) -> impl ExactSizeIterator<Item = TermRef<'a>> {
        self.with_key(subject, key(predicate)).iter().map(|it| it.1)
    }

    /// The values of the property with this `name` in SHACL's namespace.
    pub fn values(
        &self,
        subject: TermRef<'a>,
        name: &'static str,
    ) -> impl ExactSizeIterator<Item = TermRef<'a>> {
        self.with_key(subject, (false, name)).iter().map(|it| it.1)
    }

    pub fn value(&self, subject: TermRef<'a>, name: &str) -> Result<Option<TermRef<'a>>> {
        match self.with_key(subject, (false, name)) {
            [] => Ok(None),
            &[(_, value)] => Ok(Some(value)),
            _ => Err(invalid(format!("it has more than one sh:{name}"))),
        }
    }

    pub fn list(&self, mut cell: TermRef<'a>, budget: &mut Budget<'_>) -> Result<Vec<TermRef<'a>>> {
        let mut members = Vec::new();
        while cell != rdf::NIL.into() {
            budget.work(1)?;
            match [rdf::FIRST, rdf::REST].map(|predicate| self.with_key(cell, key(predicate))) {
                [&[(_, first)], &[(_, rest)]] if members.len() < self.by_subject.len() => {
                    members.push(first);
                    cell = rest;
                }
                _ => return Err(invalid("a list is malformed, or something else stands in its place")),
            }
        }
        Ok(members)
    }

    /// The members of the classes that pass a `test`, and of the classes below those.
    pub fn members_of(&self, test: impl Fn(NamedNodeRef<'_>) -> bool) -> FxHashSet<TermRef<'a>> {
        let pairs = |predicate: NamedNodeRef<'static>| {
            let triples = self.triples.iter().filter(move |it| it.predicate == predicate);
            triples.map(|it| (TermRef::from(it.subject.as_ref()), it.object.as_ref()))
        };
        let mut below = FxHashMap::<_, Vec<_>>::default();
        pairs(rdfs::SUB_CLASS_OF).for_each(|(lower, upper)| below.entry(upper).or_default().push(lower));
        let named = pairs(rdf::TYPE).chain(pairs(rdfs::SUB_CLASS_OF)).map(|(_, class)| class);
        let mut pending =
            Vec::from_iter(named.filter(|class| matches!(class, TermRef::NamedNode(it) if test(*it))));
        let mut classes = FxHashSet::default();
        while let Some(class) = pending.pop() {
            classes.insert(class);
            pending.extend(below.remove(&class).unwrap_or_default());
        }
        pairs(rdf::TYPE).filter(|(_, class)| classes.contains(class)).map(|(member, _)| member).collect()
    }
}
