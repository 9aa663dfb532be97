//! The vocabulary, and all the triples of one entity.

use smallvec::SmallVec;

use super::names::push_number;
use super::{Entity, Field, Graph, Kind, LATEST_YEAR, Link, Status};
use crate::dice::Dice;

pub const LG: &str = "http://example.org/lifegraph/";
pub const RDFS: &str = "http://www.w3.org/2000/01/rdf-schema#";
pub const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

/// Besides its own class and `lg:Entity`, an entity has a few of this many.
pub const CLASSES_PER_KIND: u64 = 255;

macro_rules! predicates {
    ($($other:ident = $iri:literal),* ; $($ours:ident = $name:literal),*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
        pub enum Predicate { $($other,)* $($ours),* }

        impl Predicate {
            pub const ALL: &[Predicate] = &[$(Predicate::$other,)* $(Predicate::$ours),*];

            pub fn iri(self) -> &'static str {
                match self {
                    $(Predicate::$other => $iri,)*
                    $(Predicate::$ours => concat!("http://example.org/lifegraph/", $name)),*
                }
            }
        }
    };
}

predicates! {
    Type = "http://www.w3.org/1999/02/22-rdf-syntax-ns#type",
    Label = "http://www.w3.org/2000/01/rdf-schema#label",
    SubClassOf = "http://www.w3.org/2000/01/rdf-schema#subClassOf";
    Abstract = "abstract", Accession = "accession", Approved = "approved", Chromosome = "chromosome",
    Condition = "condition", Encodes = "encodes", Enrolment = "enrolment", Formula = "formula",
    InteractsWith = "interactsWith", Journal = "journal", Length = "length", Mass = "mass",
    Mentions = "mentions", Phase = "phase", Published = "published", ReportsOn = "reportsOn",
    Started = "started", Status = "status", Synonym = "synonym", Targets = "targets", Title = "title",
    Year = "year"
}

impl Predicate {
    /// Its IRI without the namespace.
    pub fn local_name(self) -> &'static str {
        self.iri().rsplit(['/', '#']).next().unwrap_or_default()
    }

    /// The link that it stands for, unless it is an attribute.
    pub fn link(self) -> Option<Link> {
        Link::ALL.into_iter().find(|link| link.predicate() == self)
    }
}

/// An RDF term. The benchmark has no blank nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Value<'a> {
    Iri(&'a str),
    Text(&'a str),
    /// Text and its language.
    Tagged(&'a str, &'a str),
    /// A lexical form, and its datatype's local name within XSD.
    Typed(&'a str, &'a str),
}

/// Spells each object into one reused buffer, and hands it on.
struct Speller<F> {
    text: String,
    visit: F,
}

impl<F: FnMut(Predicate, Value)> Speller<F> {
    fn iri(&mut self, predicate: Predicate, spell: impl FnOnce(&mut String)) {
        self.text.clear();
        spell(&mut self.text);
        (self.visit)(predicate, Value::Iri(&self.text));
    }

    fn ours(&mut self, predicate: Predicate, local_name: &str) {
        self.iri(predicate, |out| out.extend([LG, local_name]));
    }

    fn text(&mut self, predicate: Predicate, spell: impl FnOnce(&mut String)) {
        self.text.clear();
        spell(&mut self.text);
        (self.visit)(predicate, Value::Text(&self.text));
    }

    fn integer(&mut self, predicate: Predicate, number: u64) {
        (self.visit)(predicate, Value::Typed(itoa::Buffer::new().format(number), "integer"));
    }

    /// Numbers with their widths, between separators: a decimal or a date.
    fn joined(&mut self, predicate: Predicate, parts: &[(u64, usize)], separator: char, datatype: &str) {
        self.text.clear();
        for &(number, digits) in parts {
            push_number(number, digits, &mut self.text);
            self.text.push(separator);
        }
        self.text.pop();
        (self.visit)(predicate, Value::Typed(&self.text, datatype));
    }

    fn date(&mut self, predicate: Predicate, year: u64, dice: &mut Dice) {
        let parts = [(year, 4), (dice.between(1, 12), 2), (dice.between(1, 28), 2)];
        self.joined(predicate, &parts, '-', "date");
    }
}

impl Graph {
    /// Calls `visit` with the predicate and object of each of the entity's triples, as generated.
    pub fn describe(&self, entity: Entity, mut visit: impl FnMut(Predicate, Value)) {
        let mut out = Speller { text: String::with_capacity(256), visit: &mut visit };
        self.describe_attributes(entity, &mut out);
        for link in Link::ALL.into_iter().filter(|link| link.subject() == entity.kind) {
            for target in self.links(link, entity.number) {
                out.iri(link.predicate(), |text| self.push_iri(Entity::new(link.object(), target), text));
            }
        }
    }

    /// Calls `visit` with each of the entity's values for a predicate that is not a link, as generated.
    /// It generates only the part of the entity that the predicate is in.
    pub fn attribute(&self, entity: Entity, wanted: Predicate, mut visit: impl FnMut(Value)) {
        let visit = |predicate, value: Value| {
            if predicate == wanted {
                visit(value);
            }
        };
        let out = &mut Speller { text: String::with_capacity(256), visit };
        match wanted {
            Predicate::Type => {
                self.describe_classes(entity, out);
                // `lg:Withdrawn` is among a compound's details.
                if entity.kind == Kind::Compound {
                    self.describe_details(entity, out);
                }
            }
            Predicate::Accession => out.text(wanted, |text| self.push_accession(entity, text)),
            Predicate::Label | Predicate::Title if wanted != entity.kind.label() => {}
            Predicate::Label | Predicate::Title => out.text(wanted, |text| self.push_label(entity, text)),
            Predicate::Synonym => self.describe_synonyms(entity, out),
            _ => self.describe_details(entity, out),
        }
    }

    fn describe_attributes(&self, entity: Entity, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        self.describe_classes(entity, out);
        out.text(Predicate::Accession, |text| self.push_accession(entity, text));
        out.text(entity.kind.label(), |text| self.push_label(entity, text));
        self.describe_synonyms(entity, out);
        self.describe_details(entity, out);
    }

    fn describe_synonyms(&self, entity: Entity, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        self.synonyms(entity, &mut out.text, |text, language| {
            (out.visit)(Predicate::Synonym, Value::Tagged(text, language))
        });
    }

    fn describe_details(&self, entity: Entity, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        let dice = &mut self.dice(entity, Field::Details);
        match entity.kind {
            Kind::Gene => out.integer(Predicate::Chromosome, dice.between(1, 22)),
            Kind::Protein => out.integer(Predicate::Length, 50 + dice.skewed(3000, 4)),
            Kind::Compound => self.describe_compound(entity.number, dice, out),
            Kind::Paper => self.describe_paper(entity.number, dice, out),
            Kind::Trial => self.describe_trial(entity.number, dice, out),
            Kind::Disease => {}
        }
    }

    fn describe_classes(&self, entity: Entity, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        out.ours(Predicate::Type, "Entity");
        out.ours(Predicate::Type, entity.kind.name());
        for class in self.numbered_classes(entity) {
            out.iri(Predicate::Type, |text| {
                text.extend([LG, entity.kind.name(), "Class"]);
                push_number(class + 1, 0, text);
            });
        }
    }

    /// Each is below [`CLASSES_PER_KIND`].
    pub fn numbered_classes(&self, entity: Entity) -> SmallVec<[u64; 8]> {
        let dice = &mut self.dice(entity, Field::Classes);
        // A mean of 4.35, which makes types 30% of all triples.
        let count = dice.between(2, 6) as usize + usize::from(dice.chance(7, 20));
        let mut classes = SmallVec::<[u64; 8]>::new();
        while classes.len() < count {
            let class = dice.zipf(CLASSES_PER_KIND);
            if !classes.contains(&class) {
                classes.push(class);
            }
        }
        classes
    }

    fn describe_compound(
        &self,
        number: u32,
        dice: &mut Dice,
        out: &mut Speller<impl FnMut(Predicate, Value)>,
    ) {
        let chemistry = self.chemistry(number);
        out.text(Predicate::Formula, |text| {
            for (element, atoms) in "CHNO".chars().zip(chemistry.atoms) {
                text.push(element);
                push_number(atoms, 0, text);
            }
        });
        let mass = chemistry.mass_millidaltons;
        out.joined(Predicate::Mass, &[(mass / 1000, 0), (mass % 1000, 3)], '.', "decimal");
        if chemistry.is_approved {
            out.date(Predicate::Approved, dice.between(1950, LATEST_YEAR.into()), dice);
        }
        if chemistry.is_withdrawn {
            out.ours(Predicate::Type, "Withdrawn");
        }
    }

    fn describe_paper(&self, number: u32, dice: &mut Dice, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        let year = self.year(number).into();
        out.integer(Predicate::Year, year);
        out.iri(Predicate::Journal, |text| self.push_journal_iri(self.journal(number), text));
        if dice.chance(2, 3) {
            out.date(Predicate::Published, year, dice);
            if dice.chance(1, 16) {
                out.text(Predicate::Abstract, |text| self.words.push_abstract(dice, text));
            }
        }
    }

    fn describe_trial(&self, number: u32, dice: &mut Dice, out: &mut Speller<impl FnMut(Predicate, Value)>) {
        let (phase, status) = self.progress(number);
        out.integer(Predicate::Phase, phase.into());
        out.ours(Predicate::Status, status.name());
        if dice.chance(2, 3) {
            let age_years = dice.below(if status == Status::Recruiting { 3 } else { 25 });
            out.date(Predicate::Started, u64::from(LATEST_YEAR) - age_years, dice);
            out.integer(Predicate::Enrolment, 10 + dice.below(20 << (2 * phase)));
        }
    }
}
