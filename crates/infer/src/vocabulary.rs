//! The terms that axioms are written with.

use oxrdf::NamedNodeRef;
pub use oxrdf::vocab::rdf::{FIRST, NIL, REST, TYPE};
pub use oxrdf::vocab::rdfs::{DOMAIN, RANGE, RESOURCE, SUB_CLASS_OF, SUB_PROPERTY_OF};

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
    THING = "Thing",
    TOP_OBJECT_PROPERTY = "topObjectProperty",
    TOP_DATA_PROPERTY = "topDataProperty",
}

/// Each order, with the predicate that states it in both directions.
pub const ORDERS: [[NamedNodeRef<'_>; 2]; 2] =
    [[SUB_CLASS_OF, EQUIVALENT_CLASS], [SUB_PROPERTY_OF, EQUIVALENT_PROPERTY]];

/// Everything is a member of these, stated or not. So an axiom that concludes something from them cannot be honoured whole.
pub const UNIVERSAL_CLASSES: [NamedNodeRef<'_>; 2] = [THING, RESOURCE];
/// Likewise, these hold between all things.
pub const UNIVERSAL_PROPERTIES: [NamedNodeRef<'_>; 2] = [TOP_OBJECT_PROPERTY, TOP_DATA_PROPERTY];

/// The rules themselves read these predicates. An axiom about one would change the rules.
pub const RESERVED: [NamedNodeRef<'_>; 13] = [
    TYPE,
    FIRST,
    REST,
    DOMAIN,
    RANGE,
    INVERSE_OF,
    PROPERTY_CHAIN,
    ON_PROPERTY,
    SOME_VALUES_FROM,
    SUB_CLASS_OF,
    EQUIVALENT_CLASS,
    SUB_PROPERTY_OF,
    EQUIVALENT_PROPERTY,
];

pub fn is_reserved(predicate: NamedNodeRef<'_>) -> bool {
    RESERVED.contains(&predicate)
}
