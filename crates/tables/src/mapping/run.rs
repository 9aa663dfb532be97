//! Takes rows through a mapping's steps, and gives their triples to a sink.

use std::fmt::Write;

use hexad_formats::Sink;
use hexad_model::{BlankLabels, Result, TermKind, TermParts, TermRef};

use super::formula::{Formula, show};
use super::slots::{Fault, Slot, Slots};
use super::{Mapping, Place, Step};

/// A row that is split in several columns has the product of their pieces as solutions, so it may take long.
const SOLUTIONS_BETWEEN_CHECKS: u64 = 1 << 14;

/// One thread's use of a mapping.
pub(crate) struct Run<'m> {
    mapping: &'m Mapping,
    formulas: Vec<Formula<'m>>,
    slots: Slots,
    /// For each [`Step::Matched`], whether a solution has reached it.
    is_matched: Vec<bool>,
    labels: BlankLabels,
    solutions: u64,
    blank_labels: [String; 3],
    /// Whether the row has not yet reached the template.
    is_first: bool,
    has_given: bool,
    /// What the row lacks, each with the slot of the column that is at fault.
    problems: Vec<(Option<usize>, String)>,
}

impl<'m> Run<'m> {
    pub fn new(mapping: &'m Mapping) -> Result<Self> {
        let formulas = mapping.expressions.iter().map(|expr| Formula::new(expr, &mapping.context));
        Ok(Self {
            mapping,
            formulas: formulas.collect::<Result<_>>()?,
            slots: Slots(mapping.names.iter().map(|_| Slot::default()).collect()),
            is_matched: vec![false; mapping.steps.len()],
            labels: BlankLabels::new(rand::random()),
            solutions: 0,
            blank_labels: Default::default(),
            is_first: true,
            has_given: false,
            problems: Vec::new(),
        })
    }

    pub fn slot(&mut self, slot: usize) -> &mut Slot {
        &mut self.slots.0[slot]
    }

    pub fn begin_row(&mut self) {
        (self.is_first, self.has_given) = (true, false);
        if let Some(slot) = self.mapping.row_key {
            self.solutions += 1;
            self.slots.0[slot].set_text(&self.labels.of(&self.solutions.to_le_bytes()).to_string());
        }
    }

    /// Maps the cells that are in the slots. A row with lists comes here once for each combination of their items.
    pub fn map(&mut self, sink: &mut impl Sink) -> Result<()> {
        self.go_on_from(0, sink)
    }

    /// Whether the row has given no triple, and no reason for that.
    pub fn is_barren(&self) -> bool {
        !self.has_given && self.problems.is_empty()
    }

    pub fn take_problems(&mut self) -> Vec<(Option<usize>, String)> {
        std::mem::take(&mut self.problems)
    }

    fn go_on_from(&mut self, first: usize, sink: &mut impl Sink) -> Result<()> {
        let mapping = self.mapping;
        for (position, step) in mapping.steps.iter().enumerate().skip(first) {
            match *step {
                Step::Bind { expression, slot } => match self.formulas[expression].value(&self.slots)? {
                    Some(value) => self.slots.set_computed(slot, value),
                    None => {
                        let fault = self.formulas[expression].fault(&self.slots)?;
                        self.slots.0[slot].fail(fault);
                        let read = mapping.expressions[expression].columns();
                        self.slots.0[slot].lacks_cell =
                            read.iter().any(|&from| self.slots.0[from].term().is_none());
                    }
                },
                Step::Filter { expression } => {
                    let formula = &mut self.formulas[expression];
                    match formula.truth(&self.slots)? {
                        Some(true) => continue,
                        None if let Some(fault) = formula.fault_as_test(&self.slots)? => {
                            self.report(fault, "a FILTER")
                        }
                        _ => {}
                    }
                    return Ok(());
                }
                Step::Expand { from, slot } => self.expand(from, slot),
                Step::Split { from, ref separator, slot } => {
                    let Some(text) = self.text_for(from, slot, "apf:strSplit") else {
                        self.slots.0[slot].lacks_cell = true;
                        continue;
                    };
                    let mut has_piece = false;
                    for piece in separator.split(&text) {
                        self.slots.0[slot].set_text(&text[piece.range()]);
                        if self.slots.0[slot].term().is_some() {
                            has_piece = true;
                            self.go_on_from(position + 1, sink)?;
                        }
                    }
                    if has_piece {
                        return Ok(());
                    }
                    self.slots.0[slot].lacks_cell = true;
                }
                Step::Optional { end, ref slots, ref kept } => {
                    self.is_matched[end] = false;
                    self.go_on_from(position + 1, sink)?;
                    if self.is_matched[end] {
                        return Ok(());
                    }
                    slots.iter().for_each(|&slot| self.slots.0[slot].clear());
                    kept.iter().for_each(|&(from, slot)| self.slots.copy(from, slot));
                    return self.go_on_from(end + 1, sink);
                }
                Step::Matched => {
                    self.is_matched[position] = true;
                    let kept = self.keep_cells(position);
                    self.go_on_from(position + 1, sink)?;
                    // A split inside it may have further pieces.
                    for slot in kept {
                        self.slots.0[slot].clear();
                        self.slots.0[slot].lacks_cell = true;
                    }
                    return Ok(());
                }
            }
        }
        self.write_template(sink)
    }

    /// Gives back their cells to the columns whose names the `OPTIONAL` that ends here has left without a value, for want
    /// of another cell. Any sooner, its own steps would take them for that value. Gives the slots that it has filled.
    fn keep_cells(&mut self, position: usize) -> Vec<usize> {
        let kept = self.mapping.steps.iter().flat_map(|step| match step {
            Step::Optional { end, kept, .. } if *end == position => &kept[..],
            _ => &[],
        });
        let mut filled = Vec::new();
        for &(from, slot) in kept {
            if self.slots.0[slot].lacks_cell && self.slots.0[slot].fault.is_none() {
                self.slots.copy(from, slot);
                filled.push(slot);
            }
        }
        filled
    }

    /// The text in the slot `from`. If there is none, `slot` is left without a value.
    fn text_for(&mut self, from: usize, slot: usize, function: &str) -> Option<String> {
        let (source, target) = self.slots.pair(from, slot);
        target.fail(match source.term() {
            Some(term) if let TermParts::Simple(text) = term.parts() => return Some(text.into()),
            Some(term) => Some(Fault {
                cause: Some(from),
                message: format!("{function} does not take {}", show(term)).into(),
            }),
            None => source.fault.clone(),
        });
        None
    }

    fn expand(&mut self, from: usize, slot: usize) {
        let Some(name) = self.text_for(from, slot, "tarql:expandPrefixedName") else { return };
        let target = &mut self.slots.0[slot];
        let problem = match name.split_once(':') {
            Some((prefix, rest)) if let Some(namespace) = self.mapping.prefixes.get(prefix) => {
                target.set_iri(namespace, rest);
                match target.term().map(|iri| iri.parts().check()) {
                    Some(Err(error)) => error.to_string(),
                    _ => return,
                }
            }
            Some(_) => format!("the mapping has no PREFIX for {:.120}", format!("{name:?}")),
            None => format!("{:.120} has no prefix", format!("{name:?}")),
        };
        target.fail(Some(Fault { cause: Some(from), message: problem.into() }));
    }

    fn write_template(&mut self, sink: &mut impl Sink) -> Result<()> {
        self.solutions += 1;
        if self.solutions.is_multiple_of(SOLUTIONS_BETWEEN_CHECKS) {
            sink.reserve(0)?;
        }
        let mapping = self.mapping;
        for places in &mapping.template {
            let is_new = |place: &Place| match *place {
                Place::Constant(_) => false,
                Place::Slot(slot) => self.slots.0[slot].is_new,
                Place::Blank(_) => true,
            };
            // The pieces of one cell need not repeat the rest of their row.
            if !self.is_first && !places.iter().any(is_new) {
                continue;
            }
            if let Some(fault) = self.write_triple(places, sink)? {
                let predicate = match &places[1] {
                    Place::Constant(term) => show(term.as_ref()),
                    _ => "a triple".into(),
                };
                self.report(fault, &predicate);
            }
        }
        self.is_first = false;
        self.slots.0.iter_mut().for_each(|slot| slot.is_new = false);
        // A sink that is not lenient needs only the first, and a row may have millions.
        if !sink.is_lenient() {
            self.problems.truncate(1);
        }
        Ok(())
    }

    /// Gives the reason if it is left out, unless that is an empty cell.
    fn write_triple(&mut self, places: &[Place; 3], sink: &mut impl Sink) -> Result<Option<Fault>> {
        let slot_of = |place: &Place| if let Place::Slot(slot) = *place { Some(slot) } else { None };
        let mut triple = [TermParts::Iri(""); 3];
        for ((place, term), label) in places.iter().zip(&mut triple).zip(&mut self.blank_labels) {
            *term = match *place {
                Place::Constant(ref term) => term.as_ref().parts(),
                Place::Slot(slot) if let Some(term) = self.slots.0[slot].term() => term.parts(),
                Place::Slot(_) => {
                    let slots = || places.iter().filter_map(slot_of).map(|slot| &self.slots.0[slot]);
                    let is_empty = slots().any(|slot| slot.term().is_none() && slot.fault.is_none());
                    return Ok(slots().find_map(|slot| slot.fault.clone()).filter(|_| !is_empty));
                }
                Place::Blank(number) => {
                    label.clear();
                    let name = u128::from(self.solutions) << 64 | number as u128;
                    write!(label, "{}", self.labels.of(&name.to_le_bytes())).expect("it is a string");
                    TermParts::Blank(label)
                }
            };
        }
        let (position, role) = match triple {
            [TermParts::Iri(_) | TermParts::Blank(_), TermParts::Iri(_), _] => {
                self.has_given = true;
                return sink.quad(triple, None).map(|()| None);
            }
            [_, TermParts::Iri(_), _] => (0, "subject"),
            _ => (1, "predicate"),
        };
        let term = hexad_model::Term::new(triple[position]);
        Ok(Some(Fault { cause: slot_of(&places[position]), message: misplaced(term.as_ref(), role).into() }))
    }

    fn report(&mut self, fault: Fault, user: &str) {
        let column = fault.cause.and_then(|slot| self.column_behind(slot));
        self.problems.push((column, format!("{} (for {user})", fault.message)));
    }

    /// The first column that a slot's value is made from.
    fn column_behind(&self, wanted: usize) -> Option<usize> {
        let Mapping { inputs, steps, expressions, .. } = self.mapping;
        if inputs.contains(&wanted) {
            return Some(wanted);
        }
        let from = steps.iter().find_map(|step| match *step {
            Step::Bind { expression, slot } if slot == wanted => {
                expressions[expression].columns().first().copied()
            }
            Step::Expand { from, slot } | Step::Split { from, slot, .. } if slot == wanted => Some(from),
            _ => None,
        });
        self.column_behind(from?)
    }
}

fn misplaced(term: TermRef<'_>, role: &str) -> String {
    let advice =
        if term.kind() == TermKind::Literal { "; make an IRI of it with BIND(IRI(…) AS …)" } else { "" };
    format!("{} cannot be a {role}{advice}", show(term))
}
