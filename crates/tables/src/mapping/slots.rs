//! The values of one row's variables.

use std::fmt::{Display, Write};
use std::rc::Rc;

use hexad_model::{Id, Inline, TermKind, TermParts, TermRef};
use hexad_sparql::{Computed, Row};

/// Why a slot has no value, although the cells that it is made from are not empty.
#[derive(Debug, Clone)]
pub(super) struct Fault {
    /// The slot whose value was not acceptable, if there is one.
    pub cause: Option<usize>,
    pub message: Rc<str>,
}

#[derive(Default)]
pub(crate) struct Slot {
    /// The encoded term. It is empty if the slot is unbound.
    term: String,
    pub(super) fault: Option<Fault>,
    /// Whether it has been set since the template was last written.
    pub(super) is_new: bool,
    /// Whether it is unbound because what it is made from is.
    pub(super) lacks_cell: bool,
}

impl Slot {
    pub fn clear(&mut self) {
        self.term.clear();
        (self.fault, self.is_new, self.lacks_cell) = (None, true, false);
    }

    pub fn set(&mut self, term: TermParts<'_>) {
        self.clear();
        term.encode_into(&mut self.term);
    }

    /// Text that is empty, or only spaces, is no value.
    pub fn set_text(&mut self, text: &str) {
        if text.trim_ascii_start().is_empty() { self.clear() } else { self.set(TermParts::Simple(text)) }
    }

    pub fn set_typed(&mut self, value: impl Display, datatype: &str) {
        self.set(TermParts::Typed { value: "", datatype });
        write!(self.term, "{value}").expect("a string takes any text");
    }

    pub(super) fn set_iri(&mut self, namespace: &str, rest: &str) {
        self.set(TermParts::Iri(namespace));
        self.term.push_str(rest);
    }

    /// Unbinds it, with or without a reason.
    pub(super) fn fail(&mut self, fault: Option<Fault>) {
        self.clear();
        self.fault = fault;
    }

    pub fn term(&self) -> Option<TermRef<'_>> {
        (!self.term.is_empty()).then(|| TermRef::from_encoded(&self.term))
    }
}

pub(super) struct Slots(pub Vec<Slot>);

impl Slots {
    pub fn set_computed(&mut self, slot: usize, value: Computed) {
        match value {
            Computed::Term(term) => self.0[slot].set(term.as_ref().parts()),
            Computed::Id(id) => match Inline::from_id(id) {
                Some(inline) => self.0[slot].set_typed(inline, inline.datatype()),
                None => self.copy(id.counter() as usize, slot),
            },
        }
    }

    pub fn copy(&mut self, from: usize, to: usize) {
        let (from, to) = self.pair(from, to);
        to.clear();
        to.term.push_str(&from.term);
    }

    pub fn pair(&mut self, from: usize, to: usize) -> (&Slot, &mut Slot) {
        let [from, to] = self.0.get_disjoint_mut([from, to]).expect("a step does not read what it sets");
        (from, to)
    }
}

/// A value's id is the number of its slot.
impl Row for Slots {
    fn id(&self, slot: usize) -> Id {
        let id = |kind: TermKind| Id::temporary(kind, 0, slot as u64);
        self.0[slot].term().map_or(Id::UNBOUND, |term| id(term.kind()))
    }

    fn term(&self, slot: usize) -> TermRef<'_> {
        TermRef::from_encoded(&self.0[slot].term)
    }
}
