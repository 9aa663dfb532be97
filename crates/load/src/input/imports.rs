//! Names the ontologies that the input imports and does not hold. A load fetches none, so reasoning would lack their axioms.

use std::collections::BTreeSet;

use hexad_model::TermParts;
use parking_lot::Mutex;

const IMPORTS: &str = "http://www.w3.org/2002/07/owl#imports";
const ONTOLOGY: &str = "http://www.w3.org/2002/07/owl#Ontology";
const VERSION: &str = "http://www.w3.org/2002/07/owl#versionIRI";
/// Beyond so many names in either list, or this length, they are not kept.
const NAMES_MAX: usize = 10_000;
const NAME_BYTES_MAX: usize = 1 << 10;
const SHOWN_MAX: usize = 20;

#[derive(Default)]
pub(super) struct Imports {
    wanted: Mutex<BTreeSet<String>>,
    held: Mutex<BTreeSet<String>>,
}

impl Imports {
    #[inline]
    pub fn note(&self, triple: [TermParts<'_>; 3]) {
        use TermParts::Iri;
        match triple {
            [_, Iri(IMPORTS), Iri(name)] => add(&self.wanted, name),
            [_, Iri(VERSION), Iri(name)] | [Iri(name), _, Iri(ONTOLOGY)] => add(&self.held, name),
            _ => {}
        }
    }

    pub fn warn(self) {
        let missing = &self.wanted.into_inner() - &self.held.into_inner();
        for name in missing.iter().take(SHOWN_MAX) {
            eprintln!(
                "warning: the input imports <{name}>, which is not part of this load. Load it too, unless the store has it."
            );
        }
        if missing.len() > SHOWN_MAX {
            eprintln!("warning: further imports are not named.");
        }
    }
}

#[cold]
fn add(names: &Mutex<BTreeSet<String>>, name: &str) {
    let mut names = names.lock();
    if names.len() < NAMES_MAX && name.len() <= NAME_BYTES_MAX {
        names.insert(name.to_owned());
    }
}
