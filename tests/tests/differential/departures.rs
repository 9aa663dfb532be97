//! Where a library's answer is not the specification's, or is one of several that it allows.

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Departure {
    TripleInSeveralDefaultGraphs,
    EmptyNamedGraph,
    GraphAroundMoreThanTriples,
    PathWithSeveralRoutes,
    ZeroStepsFromAbsentTerm,
    SpellingThroughExpression,
    TruthOfTaggedOrMisspeltLiteral,
    OrderOfBooleansOrNaN,
    OrderOfEqualTerms,
    CountOfDistinctSolutions,
    Describe,
    MinusWithUnbound,
    OuterVariableInExists,
    ConcatOfNothing,
    TimeOfDate,
    SpellingOfComputedNumber,
    StringOfBlankNode,
    TieOfEqualNumbers,
    EqualityAcrossDatatypes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Library {
    Spareval,
    Jena,
}

impl Departure {
    pub fn affects(self, library: Library) -> bool {
        match self {
            Self::Describe => true,
            Self::ConcatOfNothing
            | Self::TimeOfDate
            | Self::MinusWithUnbound
            | Self::OuterVariableInExists
            | Self::SpellingOfComputedNumber
            | Self::StringOfBlankNode
            | Self::TieOfEqualNumbers
            | Self::EqualityAcrossDatatypes => library == Library::Jena,
            _ => library == Library::Spareval,
        }
    }
}
