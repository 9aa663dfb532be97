//! The expression that says whether one value node passes a [`Test`]. It is never an error.

use hexad_model::{Result, TermParts};
use hexad_sparql::compose::{balanced, values};
use hexad_sparql::is_ill_typed;
use oxrdf::vocab::xsd;
use oxrdf::{Literal, NamedNode, Variable};
use spargebra::algebra::{Expression, Function};
use spargebra::term::GroundTerm;

use crate::compile::*;
use crate::shapes::{Order, Test};

/// More literals than this are joined with, and not compared one by one.
const COMPARED_MAX: usize = 32;

/// The lexical spaces of the datatypes that restrict their text, but have no values for the engine.
const LEXICAL_SPACES: [(oxrdf::NamedNodeRef<'_>, &str); 5] = [
    (xsd::HEX_BINARY, "^([0-9A-Fa-f]{2})*$"),
    (xsd::BASE_64_BINARY, r"^\s*(([A-Za-z0-9+/]\s*){4})*(([A-Za-z0-9+/]\s*){2}([A-Za-z0-9+/]|=)\s*=\s*)?$"),
    (xsd::LANGUAGE, "^[A-Za-z]{1,8}(-[A-Za-z0-9]{1,8})*$"),
    (xsd::NORMALIZED_STRING, r"^[^\t\n\r]*$"),
    (xsd::TOKEN, r"^(\S+( \S+)*)?$"),
];

impl Compiler<'_> {
    pub fn passes(&mut self, test: &Test, node: &Variable) -> Result<Expression> {
        let of_text = |test| or_false(all([not(call(Function::IsBlank, node)), test]));
        Ok(match test {
            Test::Class(class) => {
                let membership = self.probed.membership(node, &self.iri(class)?);
                self.exists(Group::of(membership))?
            }
            Test::Datatype(datatype) => {
                let has_it = same_term(call(Function::Datatype, node), self.iri(datatype)?);
                or_false(all([has_it].into_iter().chain(is_well_typed(node, datatype))))
            }
            Test::NodeKind(functions) => any(functions.iter().map(|function| call(function.clone(), node))),
            Test::Range(order, bound) => or_false(order.between(node.clone(), self.literal(bound)?)),
            &Test::Length(order, bound) => {
                let length = Expression::FunctionCall(Function::StrLen, vec![call(Function::Str, node)]);
                of_text(order.between(length, integer(bound)))
            }
            Test::Pattern(pattern, flags) => {
                of_text(matches(node, self.literal(pattern)?, self.literal(flags)?))
            }
            Test::LanguageIn(ranges) => {
                let mut tests = Vec::new();
                for range in ranges.iter() {
                    let range =
                        Expression::FunctionCall(Function::Str, vec![expression_of(self.constant(range)?)]);
                    tests.push(Expression::FunctionCall(
                        Function::LangMatches,
                        vec![call(Function::Lang, node), range],
                    ));
                }
                or_false(all([has_language(node), any(tests)]))
            }
            Test::In(terms) => self.is_among(terms, node)?,
            &Test::Not(shape) => not(self.conforms(shape, node)?),
            Test::And(shapes) => all(self.each_conforms(shapes, node)?),
            Test::Or(shapes) => any(self.each_conforms(shapes, node)?),
            Test::Xone(shapes) => {
                let number = |number| Box::new(Expression::from(integer(number)));
                let one_if = |test| Expression::If(Box::new(test), number(1), number(0));
                let ones = self.each_conforms(shapes, node)?.into_iter().map(one_if).collect();
                Expression::Equal(balanced(ones, Expression::Add).map_or(number(0), Box::new), number(1))
            }
        })
    }

    fn is_among(&mut self, terms: &[GroundTerm], node: &Variable) -> Result<Expression> {
        // `IN` compares other literals by their values.
        let is_plain =
            |term: &GroundTerm| !matches!(term, GroundTerm::Literal(it) if it.datatype() != xsd::STRING);
        let terms = terms.iter().map(|term| self.constant(term)).collect::<Result<Vec<_>>>()?;
        let (plain, others): (Vec<_>, Vec<_>) = terms.into_iter().partition(is_plain);
        let plain = plain.into_iter().map(expression_of).collect();
        let mut tests = vec![or_false(Expression::In(Box::new(node.clone().into()), plain))];
        match others.len() {
            ..=COMPARED_MAX => {
                tests.extend(others.into_iter().map(|it| same_term(node.clone(), expression_of(it))))
            }
            _ => tests.push(self.exists(Group::of(values(node, others)))?),
        }
        Ok(any(tests))
    }
}

fn matches(node: &Variable, pattern: Literal, flags: Literal) -> Expression {
    Expression::FunctionCall(Function::Regex, vec![call(Function::Str, node), pattern.into(), flags.into()])
}

/// A further condition, if the `datatype` is known.
fn is_well_typed(node: &Variable, datatype: &NamedNode) -> Option<Expression> {
    if let Some((_, pattern)) = LEXICAL_SPACES.iter().find(|(known, _)| datatype == known) {
        return Some(matches(node, (*pattern).into(), "".into()));
    }
    // Only a literal that has a value can be compared.
    let has_value = Expression::FunctionCall(
        Function::IsLiteral,
        vec![Order::AtMost.between(node.clone(), node.clone())],
    );
    is_ill_typed(TermParts::Typed { value: "?", datatype: datatype.as_str() }).then_some(has_value)
}
