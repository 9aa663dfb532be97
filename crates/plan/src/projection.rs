//! Finds the expressions that make text which only the answer reads, such as `SELECT (STRAFTER(STR(?p), "/") AS ?name)`.
//!
//! A computed term needs an id only to be joined, compared or shipped. These can do without, and be made as the rows are written.

use hexad_sparql::{Expr, Function};

use crate::{Kind, Select, Var, VarSet};

/// A `SELECT` without its last expressions.
pub struct Projection {
    /// Its columns are the other columns of the answer, and all that the `formulas` read.
    pub select: Select,
    pub formulas: Vec<(Var, Expr)>,
}

impl Select {
    /// `None` if it has no such expression.
    pub fn without_projected_text(&self) -> Option<Projection> {
        let (mut input, mut formulas) = (&self.input, Vec::<(Var, Expr)>::new());
        if self.distinct || !matches!(input.kind, Kind::Extend { .. }) {
            return None;
        }
        let mut read = self.sorted_by();
        read.extend(self.tie_breakers_since_17.iter().flat_map(|ties| ties.vars()));
        while let Kind::Extend { input: inner, var, formula } = &input.kind
            && self.columns.contains(var)
            && !read.contains(*var)
            && !inner.vars.contains(*var)
            && !formula.is_volatile()
            && makes_text(&formula.expr)
        {
            read.extend(formula.expr.columns());
            formulas.push((*var, formula.expr.clone()));
            input = inner;
        }
        if formulas.is_empty() {
            return None;
        }
        let kept =
            self.columns.iter().copied().filter(|column| formulas.iter().all(|(var, _)| var != column));
        let columns: VarSet = kept.chain(formulas.iter().flat_map(|(_, expr)| expr.columns())).collect();
        Some(Projection {
            select: Self { columns: columns.to_vec(), ..self.with_input(input.clone()) },
            formulas,
        })
    }
}

/// Whether it only cuts, joins and respells text. It then compares no ids, and its operands are about as long as its value.
fn makes_text(expr: &Expr) -> bool {
    use Function::{Concat, EncodeForUri, Iri, LCase, Replace, Str, StrAfter, StrBefore, StrLang, UCase};
    let Expr::Call(
        Concat | EncodeForUri | Iri | LCase | Replace | Str | StrAfter | StrBefore | StrLang | UCase,
        arguments,
    ) = expr
    else {
        return false;
    };
    arguments
        .iter()
        .all(|it| matches!(it, Expr::Column(_) | Expr::Constant(_) | Expr::Inline(_)) || makes_text(it))
}
