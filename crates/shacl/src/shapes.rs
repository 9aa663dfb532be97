//! Shapes, as they have been [read](crate::read).

use std::fmt;
use std::sync::Arc;

use oxrdf::{Literal, NamedNode, Term};
use spargebra::algebra::{Expression, Function};
use spargebra::term::GroundTerm;

use crate::path::Path;

/// How deep one shape may lie inside another.
pub(crate) const NESTING_MAX: usize = 32;

/// A place among [`Shapes::all`].
pub(crate) type ShapeId = usize;

/// Many shapes may name one list.
pub(crate) type List = Arc<[GroundTerm]>;

/// The shapes that have targets, and all that they refer to.
pub struct Shapes {
    pub(crate) all: Vec<Shape>,
    /// The first thing that the document imports and lacks, which may have further shapes.
    pub missing_import: Option<NamedNode>,
}

pub(crate) struct Shape {
    pub node: Term,
    pub targets: Vec<Target>,
    /// Only a property shape has one.
    pub path: Option<Path>,
    pub severity: NamedNode,
    pub messages: Vec<Literal>,
    /// Each with the local name of its parameter. A deactivated shape has none.
    pub constraints: Vec<(String, Constraint)>,
}

pub(crate) enum Target {
    Node(GroundTerm),
    Class(NamedNode),
    SubjectsOf(NamedNode),
    ObjectsOf(NamedNode),
}

pub(crate) enum Constraint {
    /// Each value node must pass it.
    Each(Test),
    MinCount(u64, Option<Qualifier>),
    MaxCount(u64, Option<Qualifier>),
    HasValue(GroundTerm),
    UniqueLang,
    Equals(NamedNode),
    Disjoint(NamedNode),
    LessThan(Order, NamedNode),
    /// With the properties that are allowed: the shape's own, and those that it ignores.
    Closed([List; 2]),
    Property(ShapeId),
}

pub(crate) enum Test {
    Class(NamedNode),
    Datatype(NamedNode),
    /// Any of these functions must hold.
    NodeKind(Vec<Function>),
    Range(Order, Literal),
    Length(Order, u64),
    /// With its flags.
    Pattern(Literal, Literal),
    LanguageIn(List),
    In(List),
    Not(ShapeId),
    And(Vec<ShapeId>),
    Or(Vec<ShapeId>),
    Xone(Vec<ShapeId>),
}

/// Only the value nodes count that conform to the `shape`, and to none of its `siblings`.
pub(crate) struct Qualifier {
    pub shape: ShapeId,
    pub siblings: Vec<ShapeId>,
}

#[derive(Clone, Copy)]
pub(crate) enum Order {
    Less,
    AtMost,
    Greater,
    AtLeast,
}

impl Order {
    pub fn between(self, left: impl Into<Expression>, right: impl Into<Expression>) -> Expression {
        let operator = match self {
            Self::Less => Expression::Less,
            Self::AtMost => Expression::LessOrEqual,
            Self::Greater => Expression::Greater,
            Self::AtLeast => Expression::GreaterOrEqual,
        };
        operator(Box::new(left.into()), Box::new(right.into()))
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Less => "<",
            Self::AtMost => "<=",
            Self::Greater => ">",
            Self::AtLeast => ">=",
        })
    }
}

pub(crate) fn too_deep() -> String {
    format!("shapes lie inside each other over {NESTING_MAX} deep")
}
