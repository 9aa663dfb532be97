//! The reference: it applies each rule to all triples until nothing new follows. Terms are written as in Turtle.

use std::collections::BTreeSet;

pub type Triple = [String; 3];
pub type Graph = BTreeSet<Triple>;
/// A property, and whether it is its inverse.
pub type Role = (String, bool);

#[derive(Clone, Debug)]
pub enum Axiom {
    SubClass(String, String),
    SameClass(String, String),
    SubProperty(String, String),
    SameProperty(String, String),
    Inverse(String, String),
    Symmetric(String),
    Transitive(String),
    Chain(Vec<Role>, String),
    Domain(String, String),
    Range(String, String),
}

pub const TYPE: &str = "rdf:type";
pub const SUB_CLASS: &str = "rdfs:subClassOf";

const ORDERS: [[&str; 2]; 2] =
    [[SUB_CLASS, "owl:equivalentClass"], ["rdfs:subPropertyOf", "owl:equivalentProperty"]];

pub fn triple(subject: &str, predicate: &str, object: &str) -> Triple {
    [subject, predicate, object].map(str::to_owned)
}

impl Axiom {
    /// The labels of its blank nodes have this `number`.
    pub fn triples(&self, number: usize) -> Vec<Triple> {
        let one = |subject, predicate, object| vec![triple(subject, predicate, object)];
        match self {
            Self::SubClass(a, b) => one(a, SUB_CLASS, b),
            Self::SameClass(a, b) => one(a, "owl:equivalentClass", b),
            Self::SubProperty(a, b) => one(a, "rdfs:subPropertyOf", b),
            Self::SameProperty(a, b) => one(a, "owl:equivalentProperty", b),
            Self::Inverse(a, b) => one(a, "owl:inverseOf", b),
            Self::Symmetric(a) => one(a, TYPE, "owl:SymmetricProperty"),
            Self::Transitive(a) => one(a, TYPE, "owl:TransitiveProperty"),
            Self::Domain(a, b) => one(a, "rdfs:domain", b),
            Self::Range(a, b) => one(a, "rdfs:range", b),
            Self::Chain(links, whole) => {
                let cell =
                    |at| if at < links.len() { format!("_:list{number}x{at}") } else { "rdf:nil".into() };
                let mut triples = vec![triple(whole, "owl:propertyChainAxiom", &cell(0))];
                for (at, (property, is_inverse)) in links.iter().enumerate() {
                    let link = if *is_inverse { format!("_:link{number}x{at}") } else { property.clone() };
                    triples.extend(is_inverse.then(|| triple(&link, "owl:inverseOf", property)));
                    triples.extend([
                        triple(&cell(at), "rdf:first", &link),
                        triple(&cell(at), "rdf:rest", &cell(at + 1)),
                    ]);
                }
                triples
            }
        }
    }

    /// Each says that a walk along some roles implies another role.
    fn implications(&self) -> Vec<(Vec<Role>, Role)> {
        let (plain, inverse) = (|it: &String| (it.clone(), false), |it: &String| (it.clone(), true));
        match self {
            Self::SubProperty(a, b) => vec![(vec![plain(a)], plain(b))],
            Self::SameProperty(a, b) => vec![(vec![plain(a)], plain(b)), (vec![plain(b)], plain(a))],
            Self::Inverse(a, b) => vec![(vec![plain(a)], inverse(b)), (vec![plain(b)], inverse(a))],
            Self::Symmetric(a) => vec![(vec![plain(a)], inverse(a))],
            Self::Transitive(a) => vec![(vec![plain(a), plain(a)], plain(a))],
            Self::Chain(links, whole) => vec![(links.clone(), plain(whole))],
            _ => Vec::new(),
        }
    }
}

type Pairs = BTreeSet<(String, String)>;

fn pairs(graph: &Graph, predicate: &str) -> Pairs {
    graph.iter().filter(|it| it[1] == predicate).map(|[s, _, o]| (s.clone(), o.clone())).collect()
}

fn compose(first: &Pairs, second: &Pairs) -> Pairs {
    let ends = |(a, middle): &(String, String)| {
        Vec::from_iter(second.iter().filter(|it| it.0 == *middle).map(|it| (a.clone(), it.1.clone())))
    };
    first.iter().flat_map(ends).collect()
}

fn flipped(pairs: Pairs) -> Pairs {
    pairs.into_iter().map(|(a, b)| (b, a)).collect()
}

fn add(graph: &mut Graph, predicate: &str, pairs: Pairs) {
    graph.extend(pairs.iter().map(|(s, o)| triple(s, predicate, o)));
}

fn saturate(graph: &mut Graph, apply_rules: impl Fn(&mut Graph)) {
    let mut len = usize::MAX;
    while len != graph.len() {
        len = graph.len();
        apply_rules(graph);
    }
}

fn apply(graph: &mut Graph, axiom: &Axiom) {
    let classify = |graph: &mut Graph, members: Pairs, class: &str| {
        graph.extend(members.iter().map(|(member, _)| triple(member, TYPE, class)));
    };
    let widen = |graph: &mut Graph, lower: &str, upper: &str| {
        let members = pairs(graph, TYPE).into_iter().filter(|it| it.1 == lower).collect();
        classify(graph, members, upper);
    };
    match axiom {
        Axiom::SubClass(a, b) => widen(graph, a, b),
        Axiom::SameClass(a, b) => [(a, b), (b, a)].into_iter().for_each(|(a, b)| widen(graph, a, b)),
        Axiom::Domain(property, class) => classify(graph, pairs(graph, property), class),
        Axiom::Range(property, class) => classify(graph, flipped(pairs(graph, property)), class),
        _ => {}
    }
    for (links, (whole, is_inverse)) in axiom.implications() {
        let turned = |pairs, is_inverse| if is_inverse { flipped(pairs) } else { pairs };
        let steps = links.iter().map(|(property, is_inverse)| turned(pairs(graph, property), *is_inverse));
        let walks = steps.reduce(|a, b| compose(&a, &b)).unwrap();
        add(graph, &whole, turned(walks, is_inverse));
    }
}

/// The closure of the honoured axioms among the triples of a hierarchy.
fn order(stated: &Graph, [below, same]: [&str; 2]) -> Graph {
    let is_step = |[s, p, o]: &&Triple| {
        (p == below || p == same)
            && s.starts_with(':')
            && (o.starts_with(':') || (p == below && !o.starts_with('_')))
    };
    let mut graph = stated.iter().filter(is_step).cloned().collect();
    saturate(&mut graph, |graph| {
        add(graph, same, flipped(pairs(graph, same)));
        add(graph, below, pairs(graph, same));
        let mentioned = pairs(graph, below).into_iter().flat_map(<[String; 2]>::from);
        add(graph, below, mentioned.map(|it| (it.clone(), it)).collect());
        for predicate in [below, same] {
            add(graph, predicate, compose(&pairs(graph, predicate), &pairs(graph, predicate)));
        }
    });
    graph
}

/// An inverse is a property of its own here, named with a `^`, since an edge between classes cannot be turned round.
fn add_relations(graph: &mut Graph, axioms: &[Axiom], stated: &Graph) {
    let mut edges = graph.clone();
    edges.extend(graph.iter().map(|[s, p, o]| triple(o, &format!("^{p}"), s)));
    let below = pairs(&order(stated, ORDERS[0]), SUB_CLASS);
    for (restriction, property) in pairs(stated, "owl:onProperty") {
        let fillers =
            pairs(stated, "owl:someValuesFrom").into_iter().filter(|it| it.0 == restriction).collect();
        let mut related = compose(&pairs(stated, SUB_CLASS), &fillers);
        related.retain(|(owner, _)| owner.starts_with(':'));
        related.extend(compose(&below, &related));
        related.extend(compose(&related, &below));
        add(&mut edges, &property, related);
    }
    let name = |(property, is_inverse): &Role, is_mirrored: bool| {
        if *is_inverse != is_mirrored { format!("^{property}") } else { property.clone() }
    };
    saturate(&mut edges, |edges| {
        for (mut links, whole) in
            axioms.iter().flat_map(Axiom::implications).filter(|(_, whole)| whole.0 != TYPE)
        {
            for is_mirrored in [false, true] {
                let steps = links.iter().map(|link| pairs(edges, &name(link, is_mirrored)));
                let walks = steps.reduce(|a, b| compose(&a, &b)).unwrap();
                add(edges, &name(&whole, is_mirrored), walks);
                links.reverse();
            }
        }
    });
    graph.extend(edges.into_iter().filter(|it| !it[1].starts_with('^')));
}

/// `stated` is the graph of the `axioms`.
pub fn closure(facts: &Graph, axioms: &[Axiom], stated: &Graph, reads_relations: bool) -> Graph {
    let mut graph = facts.clone();
    saturate(&mut graph, |graph| axioms.iter().for_each(|axiom| apply(graph, axiom)));
    graph.extend(ORDERS.into_iter().flat_map(|names| order(&(facts & stated), names)));
    if reads_relations {
        add_relations(&mut graph, axioms, stated);
    }
    graph.retain(|[subject, ..]| !subject.starts_with('"'));
    graph
}
