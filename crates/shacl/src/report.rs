//! The [validation report](https://www.w3.org/TR/shacl/#validation-report), as Turtle.

use std::fmt::Write;

use oxrdf::vocab::rdfs;
use oxrdf::{Literal, Term};
use spargebra::algebra::Function;

use crate::shapes::{Constraint, Test};
use crate::{SH, Shapes, Violations};

/// One result, from a `row` of the answer to one of [`Shapes::queries`].
pub fn result(shapes: &Shapes, check: Violations, row: &[Option<Term>]) -> String {
    let shape = &shapes.all[check.shape];
    let (parameter, constraint) = &shape.constraints[check.constraint];
    let cell = |column: usize| row.get(column)?.as_ref().map(Term::to_string);
    let (initial, rest) = parameter.split_at(1);
    let messages = match &shape.messages[..] {
        [] => vec![Literal::from(message(constraint)).to_string()],
        given => given.iter().map(Literal::to_string).collect(),
    };
    let mut text = String::from("[\n    a sh:ValidationResult");
    for (name, value) in [
        ("focusNode", cell(0)),
        ("resultPath", cell(2).or_else(|| Some(shape.path.as_ref()?.turtle.clone()))),
        ("value", cell(usize::from(!check.is_value_focus))),
        ("resultMessage", Some(messages.join(", "))),
        (
            "resultSeverity",
            Some(
                shape
                    .severity
                    .as_str()
                    .strip_prefix(SH)
                    .filter(|it| ["Violation", "Warning", "Info"].contains(it))
                    .map_or_else(|| shape.severity.to_string(), |it| format!("sh:{it}")),
            ),
        ),
        (
            "sourceConstraintComponent",
            Some(format!("sh:{}{rest}ConstraintComponent", initial.to_uppercase())),
        ),
        ("sourceShape", Some(shape.node.to_string())),
    ] {
        value.iter().for_each(|value| _ = write!(text, " ;\n    sh:{name} {value}"));
    }
    text + "\n  ]"
}

/// The `remark` says, for example, that there are further results.
pub fn document(conforms: bool, results: &[String], remark: Option<&str>) -> String {
    let mut text = format!("@prefix sh: <{SH}> .\n\n[] a sh:ValidationReport ;\n  sh:conforms {conforms}");
    remark.iter().for_each(|&it| _ = write!(text, " ;\n  {} {}", rdfs::COMMENT, Literal::from(it)));
    results.iter().for_each(|result| _ = write!(text, " ;\n  sh:result {result}"));
    text + " .\n"
}

/// For a shape without a `sh:message`.
fn message(constraint: &Constraint) -> String {
    let counted = |bound, count: &u64, is_qualified| {
        let (values, that) = (
            if *count == 1 { "value" } else { "values" },
            if is_qualified { " of the qualified shape" } else { "" },
        );
        format!("There must be {bound} {count} {values}{that}.")
    };
    match constraint {
        Constraint::MinCount(count, qualifier) => counted("at least", count, qualifier.is_some()),
        Constraint::MaxCount(count, qualifier) => counted("at most", count, qualifier.is_some()),
        Constraint::HasValue(value) => {
            format!("The value {value:.200} is missing.", value = value.to_string())
        }
        Constraint::UniqueLang => "Two values have the same language.".into(),
        Constraint::Equals(property) => format!("The values must be those of {property}."),
        Constraint::Disjoint(property) => format!("The value is also one of {property}."),
        Constraint::LessThan(operator, property) => {
            format!("The value must be {operator} those of {property}.")
        }
        Constraint::Closed(_) => "The shape is closed, and does not have this property.".into(),
        Constraint::Each(Test::Class(class)) => format!("The value must be a member of {class}."),
        Constraint::Each(Test::Datatype(datatype)) => format!("The value must be a valid {datatype}."),
        Constraint::Each(Test::NodeKind(kinds)) => {
            let name = |kind: &Function| match kind {
                Function::IsIri => "IRI",
                Function::IsBlank => "Blank",
                _ => "Literal",
            };
            format!("The value must be of the kind {}.", Vec::from_iter(kinds.iter().map(name)).join(" or "))
        }
        Constraint::Each(Test::Range(operator, bound)) => {
            format!("The value must be {operator} {:.200}.", bound.value())
        }
        Constraint::Each(Test::Length(operator, bound)) => {
            format!("The value's length must be {operator} {bound}.")
        }
        Constraint::Each(Test::Pattern(pattern, _)) => {
            format!("The value must match {:.200}.", pattern.value())
        }
        Constraint::Each(Test::LanguageIn(_)) => {
            "The value's language is not among those that are allowed.".into()
        }
        Constraint::Each(Test::In(_)) => "The value is not among those that are allowed.".into(),
        Constraint::Each(Test::Not(_)) => "The value conforms to a shape that it must not.".into(),
        Constraint::Each(Test::Or(_)) => "The value conforms to none of the alternatives.".into(),
        Constraint::Each(Test::Xone(_)) => {
            "The value must conform to exactly one of the alternatives.".into()
        }
        Constraint::Each(Test::And(_)) | Constraint::Property(_) => {
            "The value does not conform to a shape that it must.".into()
        }
    }
}
