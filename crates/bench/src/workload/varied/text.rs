//! Writes a template as SPARQL 1.1, once, leaving gaps for its constants.
//!
//! The text does not give away the walk: a group's patterns are written forwards, backwards or shuffled, and
//! each from either end.

use std::cmp::Ordering::{Equal, Greater, Less};

use super::constants::Constant;
use super::{Aggregate, Clause, Condition, Form, Path, Select, Term, Test, Var, Variable, schema};
use crate::dice::Dice;
use crate::graph::{Graph, LG, Predicate, Value};

/// Stands on both sides of a constant's number while the text is being written.
const GAP: char = '$';

#[derive(Debug, PartialEq, Eq)]
pub struct Text {
    /// Each constant, with the text before it.
    pieces: Vec<(String, Var)>,
    end: String,
}

impl Text {
    pub fn new(variables: &[Variable], clauses: &[Clause], form: &Form, dice: &mut Dice) -> Text {
        let mut writer = Writer { variables, dice };
        let pattern = format!("{{\n  {}\n}}", writer.lines(clauses).join("\n  "));
        let text = match form {
            Form::Ask => format!("ASK {pattern}"),
            Form::Select(select) => writer.select(select, &pattern),
        };
        let mut parts: Vec<_> = text.split(GAP).collect();
        let end = parts.pop().unwrap_or_default().to_owned();
        let piece = |pair: &[&str]| (pair[0].to_owned(), pair[1].parse().expect("a gap holds a number"));
        Text { pieces: parts.chunks(2).map(piece).collect(), end }
    }

    pub fn fill(&self, constants: &[Option<Term>], graph: &Graph) -> String {
        let (mut text, mut buffer) = (String::with_capacity(512), String::new());
        for (before, var) in &self.pieces {
            text.push_str(before);
            match constants[*var].as_ref().expect("a gap is a constant").spell(graph, &mut buffer) {
                Value::Typed(digits, "integer" | "decimal") => text.push_str(digits),
                Value::Typed(date, "date") => Value::Text(date).push_ntriples(&mut text),
                Value::Iri(iri) if iri.starts_with(LG) => text.extend(["lg:", &iri[LG.len()..]]),
                value => value.push_ntriples(&mut text),
            }
        }
        text + &self.end
    }
}

struct Writer<'a> {
    variables: &'a [Variable],
    dice: &'a mut Dice,
}

impl Writer<'_> {
    fn term(&self, var: Var) -> String {
        match &self.variables[var] {
            Variable { constant: Some(_), .. } => format!("{GAP}{var}{GAP}"),
            Variable { name, .. } => format!("?{name}"),
        }
    }

    /// Whether the variable stands for a date, which is written as a string.
    fn is_date(&self, var: Var) -> bool {
        use Constant::{High, Low, Typical};
        matches!(self.variables[var].constant, Some(Typical(_, of) | Low(_, of) | High(_, of)) if schema::is_date(of))
    }

    fn terms(&self, vars: &[Var]) -> String {
        vars.iter().map(|&var| self.term(var)).collect::<Vec<_>>().join(" ")
    }

    /// Joins commute, so they may come in any order. `OPTIONAL` and `MINUS` apply to what is before them, so
    /// they follow the joins.
    fn lines(&mut self, clauses: &[Clause]) -> Vec<String> {
        let mut clauses: Vec<_> = clauses.iter().collect();
        match self.dice.below(10) {
            0..3 => {}
            3..5 => clauses.reverse(),
            _ => self.dice.shuffle(&mut clauses),
        }
        clauses.sort_by_key(|clause| match clause {
            Clause::Values(..) => 0,
            Clause::Pattern { .. } | Clause::AnyPredicate { .. } | Clause::Union(_) => 1,
            Clause::Optional(_) | Clause::Minus(_) => 2,
            Clause::Exists(_) | Clause::NotExists(_) | Clause::Filter(_) => 3,
        });
        clauses.into_iter().map(|clause| self.clause(clause)).collect()
    }

    fn group(&mut self, clauses: &[Clause]) -> String {
        format!("{{ {} }}", self.lines(clauses).join(" "))
    }

    fn clause(&mut self, clause: &Clause) -> String {
        match *clause {
            Clause::Pattern { from, ref path, to } => {
                // People mostly turn a pattern round rather than write `^`, and never begin with a literal.
                let is_turned = match path {
                    Path::Backward(predicate) => predicate.link().is_none() || self.dice.chance(9, 10),
                    Path::Forward(_) => false,
                    _ => {
                        path_text(path).matches('^').count()
                            > path_text(&path.reversed()).matches('^').count()
                    }
                };
                let (from, path, to) =
                    if is_turned { (to, &path.reversed(), from) } else { (from, path, to) };
                format!("{} {} {} .", self.term(from), path_text(path), self.term(to))
            }
            Clause::AnyPredicate { entity, predicate, other, is_inbound } => {
                let triple = if is_inbound { [other, predicate, entity] } else { [entity, predicate, other] };
                format!("{} .", self.terms(&triple))
            }
            Clause::Values(var, ref constants) => {
                format!("VALUES {} {{ {} }}", self.term(var), self.terms(constants))
            }
            Clause::Union(ref branches) => {
                branches.iter().map(|branch| self.group(branch)).collect::<Vec<_>>().join(" UNION ")
            }
            Clause::Optional(ref group) => format!("OPTIONAL {}", self.group(group)),
            Clause::Exists(ref group) => format!("FILTER EXISTS {}", self.group(group)),
            Clause::NotExists(ref group) => format!("FILTER NOT EXISTS {}", self.group(group)),
            Clause::Minus(ref group) => format!("MINUS {}", self.group(group)),
            Clause::Filter(ref condition) => format!("FILTER({})", self.condition(condition)),
        }
    }

    /// The grammar never nests `&&` and `||`, so no brackets are needed.
    fn condition(&self, condition: &Condition) -> String {
        match condition {
            Condition::Binary(left, test, right) if self.is_date(*right) => {
                test_text(&format!("STR({})", self.term(*left)), *test, &self.term(*right))
            }
            Condition::Binary(left, test, right) => test_text(&self.term(*left), *test, &self.term(*right)),
            Condition::IsLiteral(var) => format!("isLiteral({})", self.term(*var)),
            Condition::Unbound(var) => format!("!BOUND({})", self.term(*var)),
            Condition::And(left, right) => format!("{} && {}", self.condition(left), self.condition(right)),
            Condition::Or(left, right) => format!("{} || {}", self.condition(left), self.condition(right)),
        }
    }

    fn aggregate(&self, aggregate: Aggregate) -> String {
        match aggregate {
            Aggregate::Count => "COUNT(*)".to_owned(),
            Aggregate::CountDistinct(var) => format!("COUNT(DISTINCT {})", self.term(var)),
            Aggregate::Min(var) => format!("MIN({})", self.term(var)),
            Aggregate::Max(var) => format!("MAX({})", self.term(var)),
            Aggregate::Sum(var) => format!("SUM({})", self.term(var)),
        }
    }

    fn select(&self, select: &Select, pattern: &str) -> String {
        let mut words = vec!["SELECT".to_owned()];
        words.extend(select.is_distinct.then(|| "DISTINCT".to_owned()));
        words.extend(select.columns.iter().map(|&var| self.term(var)));
        for &(aggregate, var) in &select.aggregates {
            words.push(format!("({} AS {})", self.aggregate(aggregate), self.term(var)));
        }
        words.push(format!("WHERE {pattern}"));
        if !select.aggregates.is_empty() && !select.columns.is_empty() {
            words.push(format!("GROUP BY {}", self.terms(&select.columns)));
        }
        if let Some(count) = select.count_above {
            words.push(format!("HAVING({} > {count})", self.aggregate(select.aggregates[0].0)));
        }
        words.extend((!select.order.is_empty()).then(|| "ORDER BY".to_owned()));
        for &(var, is_descending) in &select.order {
            words.push(if is_descending { format!("DESC({})", self.term(var)) } else { self.term(var) });
        }
        words.extend(select.limit.map(|limit| format!("LIMIT {limit}")));
        words.extend((select.offset > 0).then(|| format!("OFFSET {}", select.offset)));
        words.join(" ")
    }
}

fn path_text(path: &Path) -> String {
    match path {
        Path::Forward(Predicate::Type) => "a".to_owned(),
        Path::Forward(predicate) => {
            format!(
                "{}:{}",
                if predicate.iri().starts_with(LG) { "lg" } else { "rdfs" },
                predicate.local_name()
            )
        }
        Path::Backward(_) => format!("^{}", path_text(&path.reversed())),
        Path::Sequence(first, second) => format!("{}/{}", path_text(first), path_text(second)),
        Path::ZeroOrMore(step) => format!("{}*", path_text(step)),
        Path::OneOrMore(step) => format!("{}+", path_text(step)),
    }
}

fn test_text(left: &str, test: Test, right: &str) -> String {
    match test {
        Test::Is(Less) => format!("{left} < {right}"),
        Test::Is(Equal) => format!("{left} = {right}"),
        Test::Is(Greater) => format!("{left} > {right}"),
        Test::IsNot(Less) => format!("{left} >= {right}"),
        Test::IsNot(Equal) => format!("{left} != {right}"),
        Test::IsNot(Greater) => format!("{left} <= {right}"),
        Test::LanguageIs => format!("LANG({left}) = {right}"),
        Test::LanguageMatches => format!("LANGMATCHES(LANG({left}), {right})"),
        Test::Contains => format!("CONTAINS({left}, {right})"),
        Test::ContainsInLowerCase => format!("CONTAINS(LCASE({left}), {right})"),
        Test::Regex => format!("REGEX({left}, {right}, \"i\")"),
        Test::StartsWith => format!("STRSTARTS({left}, {right})"),
    }
}
