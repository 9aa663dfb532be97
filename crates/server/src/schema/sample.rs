//! The queries that sample a large store. They have stored terms, so they are written as algebra.

use hexad_model::Result;
use hexad_sparql::Reserve;
use hexad_sparql::compose::{bind, join, limit, select, select_distinct, triple, union};
use oxrdf::vocab::rdf;
use oxrdf::{NamedNode, Variable};
use spargebra::algebra::{AggregateExpression, Expression, Function, GraphPattern, OrderExpression};

pub const SAMPLED_MEMBERS: usize = 200;
pub const SAMPLED_TRIPLES: usize = 1_000;
/// One class's sample has too few rows to pay for the stages of a query.
pub const CLASSES_IN_A_QUERY: usize = 10;
/// The commonest links between classes that one sample gives. Where things have many classes each, there are thousands.
const LINKS_MAX: usize = 100;
/// A term is twice in the algebra, and the plan has copies.
const TERM_COPIES: usize = 8;
const QUERY_BYTES: usize = 64 << 10;

pub enum Sample {
    /// The properties and datatypes that members of these classes have.
    Properties(Vec<NamedNode>),
    /// The classes that the members of one are linked to.
    Links(NamedNode),
    /// What is at both ends of a property.
    Ends(NamedNode),
}

impl Sample {
    /// The number of rows at which it stops.
    pub fn rows_max(&self) -> Option<usize> {
        (!matches!(self, Self::Properties(_))).then_some(LINKS_MAX)
    }

    /// A row has a class and a property, perhaps the object's class or datatype, and a last cell that is unbound.
    pub fn query(self, reserve: Reserve<'_>) -> Result<GraphPattern> {
        let terms = match &self {
            Self::Properties(classes) => &classes[..],
            Self::Links(term) | Self::Ends(term) => std::slice::from_ref(term),
        };
        reserve(QUERY_BYTES + TERM_COPIES * terms.iter().map(|it| it.as_str().len()).sum::<usize>())?;
        let [s, p, o, c, class, datatype, n] =
            ["s", "p", "o", "c", "class", "datatype", "n"].map(Variable::new_unchecked);
        let typed =
            |node: &Variable, class: &Variable| triple(node.clone(), rdf::TYPE.into_owned(), class.clone());
        let members = |class: &NamedNode| {
            limit(select(triple(s.clone(), rdf::TYPE.into_owned(), class.clone()), [&s]), SAMPLED_MEMBERS)
        };
        let statements = triple(s.clone(), p.clone(), o.clone());
        let with_datatype = |inner| {
            bind(inner, Expression::FunctionCall(Function::Datatype, vec![o.clone().into()]), &datatype)
        };
        let pattern = match self {
            Self::Properties(classes) => {
                let arms = classes.into_iter().map(|it| bind(members(&it), it, &c)).collect();
                select_distinct(with_datatype(join([union(arms), statements])), [&c, &p, &datatype])
            }
            Self::Links(own) => {
                let links = join([members(&own), statements, typed(&o, &class)]);
                bind(commonest(links, &[&p, &class]), own, &c)
            }
            Self::Ends(property) => {
                let pairs =
                    limit(select(triple(s.clone(), property.clone(), o.clone()), [&s, &o]), SAMPLED_TRIPLES);
                let left = Box::new(join([pairs, typed(&s, &c)]));
                let ends =
                    GraphPattern::LeftJoin { left, right: Box::new(typed(&o, &class)), expression: None };
                bind(commonest(with_datatype(ends), &[&c, &class, &datatype]), property, &p)
            }
        };
        Ok(select(pattern, [&c, &p, &class, &datatype, &n]))
    }
}

fn commonest(inner: GraphPattern, keys: &[&Variable]) -> GraphPattern {
    let count = Variable::new_unchecked("count");
    let groups = GraphPattern::Group {
        inner: Box::new(inner),
        variables: keys.iter().copied().cloned().collect(),
        aggregates: vec![(count.clone(), AggregateExpression::CountSolutions { distinct: false })],
    };
    let sorted = GraphPattern::OrderBy {
        inner: Box::new(groups),
        expression: vec![OrderExpression::Desc(count.into())],
    };
    limit(select(sorted, keys.iter().copied()), LINKS_MAX)
}
