//! Which columns a mapping brings together in one triple.
//!
//! A row with two lists is mapped once for each combination of their items. That is harmless while each triple follows
//! from one of them alone. Otherwise `[Na, K]` beside `[140, 4]` would give four measurements, of which two are made up.

use hexad_sparql::{Expr, Function};

use super::{Mapping, Place, Step};

/// Whether a value depends on the first column, and on the second.
type Sources = [bool; 2];

fn either(all: impl IntoIterator<Item = Sources>) -> Sources {
    all.into_iter().fold([false; 2], |one, other| [one[0] | other[0], one[1] | other[1]])
}

impl Mapping {
    /// Whether some triple depends on both of these slots.
    pub(crate) fn pairs(&self, columns: [usize; 2]) -> bool {
        let mut slots = Vec::from_iter((0..self.names.len()).map(|slot| columns.map(|it| it == slot)));
        let read = |slots: &[Sources], expression: usize| {
            let expr = &self.expressions[expression];
            // It is drawn anew for each combination, unlike a blank node with a label.
            let is_drawn = |part: &Expr| matches!(part, Expr::Call(Function::BNode | Function::Uuid | Function::StrUuid | Function::Rand, arguments) if arguments.is_empty());
            either(expr.columns().iter().map(|&slot| slots[slot]).chain([[expr.count(is_drawn) > 0; 2]]))
        };
        // For the whole pattern and each `OPTIONAL` that is open, what its filters read, and the slots that it sets.
        let mut groups = vec![(Sources::default(), &[][..], &[][..])];
        for step in &self.steps {
            match *step {
                Step::Bind { expression, slot } => slots[slot] = read(&slots, expression),
                Step::Expand { from, slot } | Step::Split { from, slot, .. } => slots[slot] = slots[from],
                Step::Filter { expression } => {
                    let (tested, ..) = groups.last_mut().expect("the whole pattern is a group");
                    *tested = either([*tested, read(&slots, expression)]);
                }
                Step::Optional { slots: ref set, ref kept, .. } => {
                    groups.push((Sources::default(), set, kept))
                }
                Step::Matched => {
                    let (tested, set, kept) = groups.pop().expect("it ends an OPTIONAL");
                    set.iter().for_each(|&slot| slots[slot] = either([slots[slot], tested]));
                    kept.iter().for_each(|&(from, slot)| slots[slot] = either([slots[slot], slots[from]]));
                }
            }
        }
        self.template.iter().any(|triple| {
            let places = triple.iter().map(|place| match *place {
                Place::Constant(_) => [false; 2],
                Place::Slot(slot) => slots[slot],
                Place::Blank(_) => [true; 2],
            });
            either(places.chain([groups[0].0])) == [true; 2]
        })
    }
}
