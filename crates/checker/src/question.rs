//! The queries. Each has the same five columns: `?key` and `?number` for the versions of the lanes that it
//! reads, and `?a ?b ?c` for its rows. Their right answers are in [`crate::check::model`].

use serde::{Deserialize, Serialize};

use crate::lane::{Lane, NAMESPACE, PREDICATES, kind_iri};
use crate::shelf::Shelf;
use crate::ticket::{COUNT_OF_TICKETS, SUM_OF_COUNTERS};

pub const COLUMNS: &str = "key,number,a,b,c";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// The ends of every path of three links, duplicates kept.
    Chains(Lane),
    /// The same paths, from their last places and counted.
    Arrivals(Lane),
    /// Each link, with the third corners of its triangles if it has any.
    Triangles(Lane),
    /// The closure of the links from one place.
    Reach(Lane),
    /// Three corners of each cycle of four links, duplicates kept.
    Squares(Lane),
    /// Every pair of places with a path of any length between them, including none.
    Closure(Lane),
    /// The closure of the links towards one place.
    Ancestors(Lane),
    /// Every cycle of three links, in all lanes.
    AllTriangles,
    /// How many places each place of any lane reaches.
    AllReach,
    /// A large join: how many records are one link before each place.
    Fan(Lane),
    /// How many records of one kind each lane has.
    Kind(u64),
    Receipts,
    /// Every triple of every lane.
    Everything,
    /// One record of the base lane, which needs only that record's shard.
    Point(u64),
    /// To strain memory: the base lane's texts times its places, sorted and sent.
    Sorted,
    /// To strain memory: the same, as one string.
    Concatenated,
    /// To strain memory: a hundred million distinct strings.
    Explosion,
    /// The number of draws, found in both ways.
    Tally,
    /// Every ticket and its number.
    Tickets,
    /// Any query of the main job. `hexad bench` writes it, and its oracle judges the rows.
    Job,
    /// Every triple that is not a lane's, as N-Triples.
    Export,
    /// A whole named graph, by the Graph Store Protocol.
    Shelf(Shelf),
    /// A join in that graph, from the objects' side: the items just before those with one tag.
    Tagged(Shelf, u32),
    /// Each item of that graph and its note, both looked up again by their text. A term with two ids loses a row.
    Respelled(Shelf),
}

/// Whose versions an answer gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    One(Lane),
    All,
    /// It reads only the base lane, which never changes.
    Base,
    Draws,
    MainJob,
    Shelf(Shelf),
}

impl Question {
    pub fn scope(self) -> Scope {
        use Question::*;
        match self {
            Chains(lane) | Arrivals(lane) | Triangles(lane) | Reach(lane) | Fan(lane) => Scope::One(lane),
            Squares(lane) | Closure(lane) | Ancestors(lane) => Scope::One(lane),
            Kind(_) | Receipts | Everything | AllTriangles | AllReach => Scope::All,
            Point(_) | Sorted | Concatenated | Explosion => Scope::Base,
            Tally | Tickets => Scope::Draws,
            Job | Export => Scope::MainJob,
            Self::Shelf(shelf) | Tagged(shelf, _) | Respelled(shelf) => Scope::Shelf(shelf),
        }
    }

    /// If the lanes share the graph with the main job, they are told from it by their predicates.
    pub fn text(self, is_graph_shared: bool) -> String {
        let versions = match self.scope() {
            Scope::One(lane) => {
                format!("{{ <{}> :version ?number BIND({} AS ?key) }} UNION", lane.iri(), lane.0)
            }
            Scope::All => "{ ?key :version ?number } UNION".into(),
            Scope::Base | Scope::Draws | Scope::Shelf(_) => String::new(),
            Scope::MainJob => return "CONSTRUCT WHERE { ?s ?p ?o }".into(),
        };
        let order = if self == Self::Sorted { "ORDER BY DESC(?a) ?b" } else { "" };
        let pattern = match self {
            Self::Everything if is_graph_shared => {
                format!("VALUES ?b {{ :{} }} ?a ?b ?c", PREDICATES.join(" :"))
            }
            _ => self.pattern(),
        };
        format!(
            "PREFIX : <{NAMESPACE}> SELECT ?key ?number ?a ?b ?c {{ {versions} {{ {pattern} }} }} {order}"
        )
    }

    fn pattern(self) -> String {
        let base = Lane::BASE.iri();
        let product = format!("?r :in <{base}>; :text ?a . ?b :on <{base}>");
        match self {
            Self::Chains(lane) => format!("?a :on <{}>; :link ?x . ?x :link ?y . ?y :link ?b", lane.iri()),
            Self::Arrivals(lane) => format!(
                "SELECT ?a (COUNT(*) AS ?b) {{ ?a :on <{}> . ?y :link ?a . ?x :link ?y . ?w :link ?x }} GROUP BY ?a",
                lane.iri()
            ),
            Self::Triangles(lane) => {
                format!("?a :on <{}>; :link ?b OPTIONAL {{ ?b :link ?c . ?c :link ?a }}", lane.iri())
            }
            Self::Reach(lane) => format!("<{}> :link+ ?a", lane.place_iri(0)),
            Self::Squares(lane) => {
                format!("?a :on <{}>; :link ?b . ?b :link ?c . ?c :link ?x . ?x :link ?a", lane.iri())
            }
            Self::Closure(lane) => format!("?a :on <{}>; :link* ?b", lane.iri()),
            Self::Ancestors(lane) => format!("?a :link+ <{}>", lane.place_iri(0)),
            Self::AllTriangles => "?a :link ?b . ?b :link ?c . ?c :link ?a".into(),
            Self::AllReach => "SELECT ?a (COUNT(*) AS ?b) { ?a :link+ ?x } GROUP BY ?a".into(),
            Self::Fan(lane) => format!(
                "SELECT ?a (COUNT(*) AS ?b) {{ ?r :in <{}>; :at ?x . ?x :link ?a }} GROUP BY ?a",
                lane.iri()
            ),
            Self::Kind(kind) => {
                format!("SELECT ?a (COUNT(*) AS ?b) {{ ?r :kind <{}>; :in ?a }} GROUP BY ?a", kind_iri(kind))
            }
            Self::Receipts => "SELECT ?a (COUNT(*) AS ?b) { ?r :receipt ?a } GROUP BY ?a".into(),
            Self::Everything | Self::Export | Self::Job | Self::Shelf(_) => "?a ?b ?c".into(),
            Self::Tagged(shelf, tag) => {
                format!("GRAPH <{}> {{ ?x :tag :tag-{tag} . ?a :next ?x; :note ?b }}", shelf.iri())
            }
            Self::Respelled(shelf) => format!(
                "GRAPH <{0}> {{ ?x :tag ?t }} BIND(STRAFTER(STR(?x), 'item-') AS ?n) BIND(IRI(CONCAT(STR(:item-), ?n)) AS ?a) \
                 BIND(CONCAT('note ', ?n) AS ?b) GRAPH <{0}> {{ ?a :note ?b }}",
                shelf.iri()
            ),
            Self::Point(index) => {
                format!("SELECT (COUNT(*) AS ?a) {{ <{}> ?p ?o }}", Lane::BASE.record(1, index).iri)
            }
            Self::Sorted => product,
            Self::Concatenated => format!(
                "SELECT (STRLEN(GROUP_CONCAT(?t; SEPARATOR='')) AS ?a) {{ ?r :in <{base}>; :text ?t . ?x :on <{base}> }}"
            ),
            Self::Explosion => format!(
                "SELECT (COUNT(DISTINCT CONCAT(?t, ?u)) AS ?a) {{ ?r :in <{base}>; :text ?t . ?s :in <{base}>; :text ?u }}"
            ),
            Self::Tally => {
                format!(
                    "{{ {COUNT_OF_TICKETS} BIND(0 AS ?key) }} UNION {{ {SUM_OF_COUNTERS} BIND(1 AS ?key) }}"
                )
            }
            Self::Tickets => "GRAPH :draws { ?key :drew ?number }".into(),
        }
    }
}
