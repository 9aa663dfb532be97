//! The terms that axioms are written with.

use oxrdf::NamedNodeRef;
pub use oxrdf::vocab::rdf::{FIRST, NIL, REST, TYPE};
pub use oxrdf::vocab::rdfs::{DOMAIN, RANGE, SUB_CLASS_OF, SUB_PROPERTY_OF};

macro_rules! owl {
    ($($constant:ident = $name:literal,)*) => {
        $(pub const $constant: NamedNodeRef<'_> =
            NamedNodeRef::new_unchecked(concat!("http://www.w3.org/2002/07/owl#", $name));)*
    };
}

owl! {
    EQUIVALENT_CLASS = "equivalentClass",
    EQUIVALENT_PROPERTY = "equivalentProperty",
    INVERSE_OF = "inverseOf",
    PROPERTY_CHAIN = "propertyChainAxiom",
    SYMMETRIC = "SymmetricProperty",
    TRANSITIVE = "TransitiveProperty",
    ON_PROPERTY = "onProperty",
    SOME_VALUES_FROM = "someValuesFrom",
}

/// Each order, with the predicate that states it in both directions.
pub const ORDERS: [[NamedNodeRef<'_>; 2]; 2] =
    [[SUB_CLASS_OF, EQUIVALENT_CLASS], [SUB_PROPERTY_OF, EQUIVALENT_PROPERTY]];

/// Whether the rules themselves read this predicate. An axiom about it would change the rules.
pub fn is_reserved(predicate: NamedNodeRef<'_>) -> bool {
    let others =
        [TYPE, FIRST, REST, DOMAIN, RANGE, INVERSE_OF, PROPERTY_CHAIN, ON_PROPERTY, SOME_VALUES_FROM];
    others.contains(&predicate) || ORDERS.as_flattened().contains(&predicate)
}
