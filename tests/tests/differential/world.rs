//! Small, uneven, random graphs. They are dense, so that random patterns match, and full of terms that are
//! equal in value but not in spelling.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub const LINKS: &[&str] = &[":p", ":p", ":q", ":q", ":r", "a"];
pub const GRAPHS: &[&str] = &[":g", ":g", ":h", ":n1"];
/// For queries. The last has no triples unless an update puts them there.
pub const GRAPHS_ASKED_FOR: &[&str] = &[":g", ":g", ":g", ":h", ":h", ":n1", ":new"];

const NUMBERS: &[&str] = &[
    "0",
    "1",
    "1",
    "2",
    "2",
    "3",
    "5",
    "7",
    "-1",
    "-4",
    "10",
    "100",
    "01",
    "'+2'^^xsd:integer",
    "1.0",
    "1.50",
    "1.5",
    "-0.25",
    "2.5",
    "1e0",
    "2.5E0",
    "'1'^^xsd:int",
    "'3'^^xsd:unsignedByte",
    "'0.5'^^xsd:float",
    "576460752303423488",
];
const STRINGS: &[&str] = &[
    "''",
    "'a'",
    "'a'",
    "'b'",
    "'ab'",
    "'Ab_c'",
    "'é'",
    "'1'",
    "'a\\n\\\"'",
    "'a'@en",
    "'b'@en",
    "'ab'@en-gb",
    "'a'@fr",
];
const OTHERS: &[&str] = &[
    "true",
    "false",
    "'1'^^xsd:boolean",
    "'2020-01-01T00:00:00Z'^^xsd:dateTime",
    "'2020-01-01T01:00:00+01:00'^^xsd:dateTime",
    "'1999-12-31T23:59:59.5-05:00'^^xsd:dateTime",
    "'2021-06-15T12:30:00'^^xsd:dateTime",
    "'2020-02-29'^^xsd:date",
    "'2019-03-01'^^xsd:date",
    "'x'^^xsd:integer",
    "'a'^^:type",
    "'NaN'^^xsd:double",
    "123456789012345678901234567890",
];

/// The terms that one graph, and the queries on it, draw from.
pub struct World {
    pub prologue: String,
    pub quads: usize,
    nodes: usize,
    has_blank_nodes: bool,
    numbers: Vec<&'static str>,
    strings: Vec<&'static str>,
    others: Vec<&'static str>,
}

impl World {
    pub fn new(random: &mut StdRng) -> Self {
        let nodes = *[4, 8, 8, 15, 15, 30, 100].choose(random).unwrap();
        // A new namespace now and then, so that terms keep being new, and keep turning into hubs.
        let namespace = random.random_range(0..200);
        let mut some =
            |all: &[&'static str]| all.choose_multiple(random, all.len() * 2 / 3).copied().collect();
        Self {
            prologue: format!(
                "BASE <http://e/{namespace}/> PREFIX : <> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> "
            ),
            numbers: some(NUMBERS),
            strings: some(STRINGS),
            others: some(OTHERS),
            has_blank_nodes: random.random_ratio(2, 3),
            quads: nodes * random.random_range(6..16),
            nodes,
        }
    }

    /// Low numbers are much the likeliest. The last is in no triple unless an update puts it there.
    pub fn node(&self, random: &mut StdRng) -> String {
        if random.random_ratio(1, 40) {
            return ":absent".into();
        }
        format!(":n{}", (random.random::<f64>().powi(2) * self.nodes as f64) as usize)
    }

    pub fn number(&self, random: &mut StdRng) -> String {
        pick(&self.numbers, random)
    }

    pub fn string(&self, random: &mut StdRng) -> String {
        pick(&self.strings, random)
    }

    pub fn term(&self, random: &mut StdRng) -> String {
        match random.random_range(0..6) {
            0 => self.node(random),
            1 => self.number(random),
            2 => self.string(random),
            _ => pick(&self.others, random),
        }
    }

    /// The inside of a data block.
    pub fn data(&self, quads: usize, has_blank_nodes: bool, random: &mut StdRng) -> String {
        let mut block = String::new();
        while block.matches(" . ").count() < quads {
            let mut resource = || match random.random_range(0..30) {
                label @ 0..2 if has_blank_nodes && self.has_blank_nodes => format!("_:b{label}"),
                2 => pick(&[":p", ":g"], random),
                _ => Some(self.node(random)).filter(|node| node != ":absent").unwrap_or(":n0".into()),
            };
            let (subject, resource) = (resource(), resource());
            let triple = match random.random_range(0..10) {
                0 | 1 => format!("{subject} :number {} . ", self.number(random)),
                2 => format!("{subject} :string {} . ", self.string(random)),
                3 => format!("{subject} :any {} . ", self.term(random).replace(":absent", ":n0")),
                _ => format!("{subject} {} {resource} . ", pick(LINKS, random)),
            };
            // Some triples are in several graphs.
            for _ in 0..if random.random_ratio(1, 6) { 3 } else { 1 } {
                match random.random_ratio(1, 2) {
                    true => block += &triple,
                    false => block += &format!("GRAPH {} {{ {triple}}} ", pick(GRAPHS, random)),
                }
            }
        }
        block
    }
}

pub fn pick(choices: &[impl AsRef<str>], random: &mut StdRng) -> String {
    choices.choose(random).expect("there is a choice").as_ref().to_owned()
}
