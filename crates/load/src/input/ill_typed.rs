//! Counts the literals whose spelling their datatype does not allow, such as `"n/a"^^xsd:integer`.

use hexad_model::TermRef;
use hexad_sparql::is_ill_typed;

const EXAMPLES_MAX: usize = 3;
const EXAMPLE_CHARACTERS_MAX: usize = 160;

#[derive(Default)]
pub(crate) struct IllTyped {
    triples: u64,
    examples: Vec<String>,
}

impl IllTyped {
    /// Looks at distinct terms, each with the number of triples that have it as their object.
    pub fn among<'a>(objects: impl Iterator<Item = (TermRef<'a>, u32)>) -> Self {
        let mut found = Self::default();
        for (term, triples) in objects.filter(|(term, _)| is_ill_typed(term.parts())) {
            found.triples += u64::from(triples);
            if found.examples.len() < EXAMPLES_MAX {
                found.examples.push(term.to_rdf().to_string().chars().take(EXAMPLE_CHARACTERS_MAX).collect());
            }
        }
        found
    }

    pub fn add(&mut self, other: Self) {
        self.triples += other.triples;
        for example in other.examples {
            if self.examples.len() < EXAMPLES_MAX && !self.examples.contains(&example) {
                self.examples.push(example);
            }
        }
    }

    /// Prints a warning, if there are any.
    pub fn warn(&self) {
        let subject = match self.triples {
            0 => return,
            1 => "1 triple has an ill-typed literal".to_owned(),
            triples => format!("{triples} triples have ill-typed literals"),
        };
        eprintln!(
            "warning: {subject}, such as {}. They are kept as written, but compare with nothing.",
            self.examples.join(", ")
        );
    }
}
