//! Which graphs a client may read, and which it may write.
//!
//! Rights go by a graph's name and never by its id, so they also cover graphs that do not exist yet.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use oxiri::Iri;
use oxrdf::GraphNameRef;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Role, TermParts, TermRef};

/// A client's rules travel with its queries, and a name is compared with each of them.
pub const RULES_BYTES_MAX: usize = 16 << 10;

/// Names some graphs. It is written as `default`, as an IRI, or as a prefix that ends in `*`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GraphRule {
    Default,
    Iri(String),
    /// The empty prefix is for all named graphs, even those whose name is a blank node.
    Prefix(String),
}

impl GraphRule {
    fn allows(&self, graph: GraphNameRef<'_>) -> bool {
        match (self, graph) {
            (Self::Default, GraphNameRef::DefaultGraph) => true,
            (Self::Iri(iri), GraphNameRef::NamedNode(name)) => name.as_str() == iri,
            (Self::Prefix(prefix), GraphNameRef::NamedNode(name)) => name.as_str().starts_with(prefix),
            (Self::Prefix(prefix), GraphNameRef::BlankNode(_)) => prefix.is_empty(),
            _ => false,
        }
    }

    fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Prefix(prefix), Self::Iri(text) | Self::Prefix(text)) => text.starts_with(prefix),
            _ => self == other,
        }
    }

    fn size_bytes(&self) -> usize {
        match self {
            Self::Default => size_of::<Self>(),
            Self::Iri(text) | Self::Prefix(text) => size_of::<Self>() + text.len(),
        }
    }
}

impl FromStr for GraphRule {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (stem, is_prefix) = text.strip_suffix('*').map_or((text, false), |stem| (stem, true));
        match (stem, is_prefix) {
            ("default", false) => Ok(Self::Default),
            ("", true) => Ok(Self::Prefix(String::new())),
            // An IRI may have a `*` inside, but whoever writes one here means a wildcard.
            _ if stem.contains('*') || Iri::parse(stem).is_err() => Err(Error::Invalid(format!(
                "{text:.200?} names no graph; write an absolute IRI without <>, the start of one with a single `*` at \
                 its end, or `default`"
            ))),
            (_, true) => Ok(Self::Prefix(stem.into())),
            (_, false) => Ok(Self::Iri(stem.into())),
        }
    }
}

impl fmt::Display for GraphRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default => f.write_str("default"),
            Self::Iri(iri) => f.write_str(iri),
            Self::Prefix(prefix) => write!(f, "{prefix}*"),
        }
    }
}

/// All graphs, or those that any of some rules names.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AllowedGraphs(Option<Arc<[GraphRule]>>);

impl AllowedGraphs {
    pub const ALL: Self = Self(None);

    pub fn new(mut rules: Vec<GraphRule>) -> Self {
        rules.sort();
        rules.dedup();
        let listed = Self(Some(rules.into()));
        if listed.allows_default() && listed.allows_all_named() { Self::ALL } else { listed }
    }

    #[inline]
    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// Sorted, and so with [`GraphRule::Default`] first. `None` if all graphs are allowed.
    pub fn rules(&self) -> Option<&[GraphRule]> {
        self.0.as_deref()
    }

    pub fn allows<'a>(&self, graph: impl Into<GraphNameRef<'a>>) -> bool {
        let graph = graph.into();
        self.rules().is_none_or(|rules| rules.iter().any(|rule| rule.allows(graph)))
    }

    pub fn allows_default(&self) -> bool {
        self.allows(GraphNameRef::DefaultGraph)
    }

    pub fn allows_all_named(&self) -> bool {
        self.rules().is_none_or(|rules| rules.contains(&GraphRule::Prefix(String::new())))
    }

    /// Whether it allows the named graph that has this term for its name.
    pub fn allows_term(&self, name: TermRef<'_>) -> bool {
        match name.parts() {
            TermParts::Iri(iri) => self.allows(oxrdf::NamedNodeRef::new_unchecked(iri)),
            _ => self.allows_all_named(),
        }
    }

    /// Whether it allows every named graph that `other` does.
    pub fn covers_named(&self, other: &Self) -> bool {
        let (Some(own), Some(others)) = (self.rules(), other.rules()) else { return self.allows_all_named() };
        others.iter().all(|other| *other == GraphRule::Default || own.iter().any(|rule| rule.covers(other)))
    }

    /// The graphs that both allow.
    #[must_use]
    pub fn intersection(&self, other: &Self) -> Self {
        let (Some(own), Some(others)) = (self.rules(), other.rules()) else {
            return if self.is_all() { other.clone() } else { self.clone() };
        };
        let within = |rules: &[GraphRule], wider: &[GraphRule]| {
            Vec::from_iter(rules.iter().filter(|rule| wider.iter().any(|it| it.covers(rule))).cloned())
        };
        Self::new([within(own, others), within(others, own)].concat())
    }

    pub fn size_bytes(&self) -> usize {
        self.rules().into_iter().flatten().map(GraphRule::size_bytes).sum()
    }
}

/// The graphs to which a client's role applies. One that it may write but not read, it writes blindly.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphRights {
    pub read: AllowedGraphs,
    pub write: AllowedGraphs,
}

impl GraphRights {
    pub const fn all() -> Self {
        Self { read: AllowedGraphs::ALL, write: AllowedGraphs::ALL }
    }

    /// Limits a client to these lists.
    pub fn limited(role: Role, read: Vec<GraphRule>, write: Vec<GraphRule>) -> Result<Self> {
        let refuse = |reason: &str| Err(Error::Invalid(reason.into()));
        if role == Role::Read && !write.is_empty() {
            return refuse("the read role writes no graph; give the write role, or no graphs to write");
        }
        let rights = Self { read: AllowedGraphs::new(read), write: AllowedGraphs::new(write) };
        if role == Role::Admin && !rights.is_all() {
            return refuse(
                "the admin role cannot be limited to graphs, since it may dump them all and make tokens; give the \
                 write role",
            );
        }
        if rights.read.size_bytes().max(rights.write.size_bytes()) > RULES_BYTES_MAX {
            return refuse(&format!(
                "a list of graphs may take {} KiB; name them by a prefix that ends in `*`",
                RULES_BYTES_MAX >> 10
            ));
        }
        Ok(rights)
    }

    pub fn is_all(&self) -> bool {
        self.read.is_all() && self.write.is_all()
    }

    pub fn size_bytes(&self) -> usize {
        self.read.size_bytes() + self.write.size_bytes()
    }

    pub fn require_write<'a>(&self, graph: impl Into<GraphNameRef<'a>>) -> Result<()> {
        match graph.into() {
            graph if self.write.allows(graph) => Ok(()),
            graph => Err(Error::Forbidden(format!(
                "this token may not write to the graph {graph}, so nothing was changed; ask for one that may"
            ))),
        }
    }

    /// For a write that would be unsafe without a look at its graph. `action` is a noun for the message.
    pub fn require_read<'a>(&self, graph: impl Into<GraphNameRef<'a>>, action: &str) -> Result<()> {
        match graph.into() {
            graph if self.read.allows(graph) => Ok(()),
            graph => Err(Error::Forbidden(format!(
                "{action} needs a token that may also read the graph {graph}; nothing was changed"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use oxrdf::{BlankNodeRef, NamedNodeRef};

    use super::*;

    fn rules(text: &str) -> Vec<GraphRule> {
        text.split_whitespace().map(|rule| rule.parse().unwrap()).collect()
    }

    #[test]
    fn a_rule_allows_exactly_what_it_names() {
        let iri = |iri| GraphNameRef::from(NamedNodeRef::new_unchecked(iri));
        let blank = BlankNodeRef::new_unchecked("b").into();
        let graphs = [GraphNameRef::DefaultGraph, iri("urn:a"), iri("urn:ab"), iri("urn:A"), blank];
        for (text, expected) in [
            ("", [0, 0, 0, 0, 0]),
            ("default", [1, 0, 0, 0, 0]),
            ("urn:a", [0, 1, 0, 0, 0]),
            ("urn:a*", [0, 1, 1, 0, 0]),
            ("*", [0, 1, 1, 1, 1]),
            ("* default", [1, 1, 1, 1, 1]),
        ] {
            let allowed = AllowedGraphs::new(rules(text));
            assert_eq!(graphs.map(|graph| u8::from(allowed.allows(graph))), expected, "{text}");
            assert_eq!(allowed.is_all(), expected == [1; 5]);
        }
    }

    #[test]
    fn what_is_likely_a_mistake_is_no_rule() {
        for text in
            ["", "donors", "donors*", "<urn:a>", "DEFAULT", "default*", "urn:*:a", "urn:a**", "urn:a b"]
        {
            assert!(text.parse::<GraphRule>().is_err(), "{text}");
        }
    }

    #[test]
    fn limits_that_a_role_would_not_keep_to_are_refused() {
        let is_ok = |role, read, write| GraphRights::limited(role, rules(read), rules(write)).is_ok();
        assert!(is_ok(Role::Write, "urn:a", "") && is_ok(Role::Admin, "* default", "* default"));
        assert!(!is_ok(Role::Admin, "urn:a", "urn:a") && !is_ok(Role::Read, "urn:a", "urn:a"));
    }

    #[test]
    fn only_a_shorter_prefix_covers_a_prefix() {
        let covers = |a, b| AllowedGraphs::new(rules(a)).covers_named(&AllowedGraphs::new(rules(b)));
        assert!(covers("urn:a*", "urn:ab* urn:a default") && covers("*", "* default"));
        assert!(!covers("urn:a", "urn:a*") && !covers("urn:ab*", "urn:a*") && !covers("urn:*", "* default"));
    }
}
