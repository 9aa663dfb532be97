//! [Expressions](https://www.w3.org/TR/sparql11-query/#rExpression), with one method for each level of precedence.

use std::mem::replace;

use hexad_model::Result;
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, Function};

use super::Parser;
use super::limits::NODE_BYTES;
use super::token::{Kind, Token};

type Binary = fn(Box<Expression>, Box<Expression>) -> Expression;

/// Each built-in function, with the fewest and the most arguments that it takes.
const FUNCTIONS: &[(&str, Function, usize, usize)] = &[
    ("STR", Function::Str, 1, 1),
    ("LANG", Function::Lang, 1, 1),
    ("LANGMATCHES", Function::LangMatches, 2, 2),
    ("DATATYPE", Function::Datatype, 1, 1),
    ("IRI", Function::Iri, 1, 1),
    ("URI", Function::Iri, 1, 1),
    ("BNODE", Function::BNode, 0, 1),
    ("RAND", Function::Rand, 0, 0),
    ("ABS", Function::Abs, 1, 1),
    ("CEIL", Function::Ceil, 1, 1),
    ("FLOOR", Function::Floor, 1, 1),
    ("ROUND", Function::Round, 1, 1),
    ("CONCAT", Function::Concat, 0, usize::MAX),
    ("SUBSTR", Function::SubStr, 2, 3),
    ("STRLEN", Function::StrLen, 1, 1),
    ("REPLACE", Function::Replace, 3, 4),
    ("UCASE", Function::UCase, 1, 1),
    ("LCASE", Function::LCase, 1, 1),
    ("ENCODE_FOR_URI", Function::EncodeForUri, 1, 1),
    ("CONTAINS", Function::Contains, 2, 2),
    ("STRSTARTS", Function::StrStarts, 2, 2),
    ("STRENDS", Function::StrEnds, 2, 2),
    ("STRBEFORE", Function::StrBefore, 2, 2),
    ("STRAFTER", Function::StrAfter, 2, 2),
    ("YEAR", Function::Year, 1, 1),
    ("MONTH", Function::Month, 1, 1),
    ("DAY", Function::Day, 1, 1),
    ("HOURS", Function::Hours, 1, 1),
    ("MINUTES", Function::Minutes, 1, 1),
    ("SECONDS", Function::Seconds, 1, 1),
    ("TIMEZONE", Function::Timezone, 1, 1),
    ("TZ", Function::Tz, 1, 1),
    ("NOW", Function::Now, 0, 0),
    ("UUID", Function::Uuid, 0, 0),
    ("STRUUID", Function::StrUuid, 0, 0),
    ("MD5", Function::Md5, 1, 1),
    ("SHA1", Function::Sha1, 1, 1),
    ("SHA256", Function::Sha256, 1, 1),
    ("SHA384", Function::Sha384, 1, 1),
    ("SHA512", Function::Sha512, 1, 1),
    ("STRLANG", Function::StrLang, 2, 2),
    ("STRDT", Function::StrDt, 2, 2),
    ("ISIRI", Function::IsIri, 1, 1),
    ("ISURI", Function::IsIri, 1, 1),
    ("ISBLANK", Function::IsBlank, 1, 1),
    ("ISLITERAL", Function::IsLiteral, 1, 1),
    ("ISNUMERIC", Function::IsNumeric, 1, 1),
    ("REGEX", Function::Regex, 2, 3),
];

const AGGREGATES: &[(&str, AggregateFunction)] = &[
    ("COUNT", AggregateFunction::Count),
    ("SUM", AggregateFunction::Sum),
    ("MIN", AggregateFunction::Min),
    ("MAX", AggregateFunction::Max),
    ("AVG", AggregateFunction::Avg),
    ("SAMPLE", AggregateFunction::Sample),
    ("GROUP_CONCAT", AggregateFunction::GroupConcat { separator: None }),
];

pub(super) fn is_aggregate(name: Token<'_>) -> bool {
    AGGREGATES.iter().any(|(known, _)| name.is(known))
}

impl<'a> Parser<'a, '_> {
    pub(super) fn expression(&mut self) -> Result<Expression> {
        self.chain("||", |parser| parser.chain("&&", Self::comparison, Expression::And), Expression::Or)
    }

    /// Reads what may follow `FILTER` or `HAVING`: an expression in brackets, or a call.
    pub(super) fn constraint(&mut self) -> Result<Expression> {
        let token = self.tokens.peek()?;
        let expression = self.subtree(Self::primary)?;
        let is_term = matches!(expression, Expression::NamedNode(_) | Expression::Literal(_));
        if token.kind == Kind::Variable || is_term && !token.is("(") {
            return Err(self.tokens.unexpected(token, "an expression in brackets, or a function call"));
        }
        Ok(expression)
    }

    fn binary(&mut self, operator: Binary, left: Expression, right: Expression) -> Result<Expression> {
        self.limits.deepen()?;
        Ok(operator(Box::new(left), Box::new(right)))
    }

    fn negated(&mut self, operand: Expression) -> Result<Expression> {
        self.limits.deepen()?;
        Ok(Expression::Not(Box::new(operand)))
    }

    fn comparison(&mut self) -> Result<Expression> {
        let left = self.sum()?;
        let token = self.tokens.peek()?;
        let operator: Binary = match token.text {
            "=" | "!=" => Expression::Equal,
            "<" => Expression::Less,
            ">" => Expression::Greater,
            "<=" => Expression::LessOrEqual,
            ">=" => Expression::GreaterOrEqual,
            _ if token.is_any(&["IN", "NOT"]) => return self.membership(left),
            _ => return Ok(left),
        };
        self.tokens.next()?;
        let right = self.subtree(Self::sum)?;
        let comparison = self.binary(operator, left, right)?;
        if token.is("!=") { self.negated(comparison) } else { Ok(comparison) }
    }

    fn membership(&mut self, needle: Expression) -> Result<Expression> {
        let is_negated = self.tokens.take("NOT")?;
        self.tokens.require("IN")?;
        let test = Expression::In(Box::new(needle), self.arguments()?);
        if is_negated { self.negated(test) } else { Ok(test) }
    }

    fn sum(&mut self) -> Result<Expression> {
        let mut sum = self.product()?;
        while let Some(sign) = self.tokens.take_sign()? {
            let operand = self.subtree(Self::product)?;
            sum =
                self.binary(if sign == '+' { Expression::Add } else { Expression::Subtract }, sum, operand)?;
        }
        Ok(sum)
    }

    fn product(&mut self) -> Result<Expression> {
        let mut product = self.unary()?;
        loop {
            let operator: Binary = match self.tokens.peek()?.text {
                "*" => Expression::Multiply,
                "/" => Expression::Divide,
                _ => return Ok(product),
            };
            self.tokens.next()?;
            let operand = self.subtree(Self::unary)?;
            product = self.binary(operator, product, operand)?;
        }
    }

    fn unary(&mut self) -> Result<Expression> {
        let operator: fn(_) -> _ = match self.tokens.peek()?.text {
            "!" => Expression::Not,
            "+" => Expression::UnaryPlus,
            "-" => Expression::UnaryMinus,
            _ => return self.primary(),
        };
        self.tokens.next()?;
        let operand = self.primary()?;
        self.limits.deepen()?;
        Ok(operator(Box::new(operand)))
    }

    fn primary(&mut self) -> Result<Expression> {
        if self.tokens.peek()?.is("(") {
            return self.bracketed(["(", ")"], Self::expression);
        }
        self.limits.spend(NODE_BYTES)?;
        let token = self.tokens.next()?;
        match token.kind {
            Kind::Variable => self.operand_variable(token).map(Expression::Variable),
            Kind::Iri | Kind::PrefixedName => {
                let iri = self.iri_of(token)?;
                if !self.tokens.peek()?.is("(") {
                    return Ok(iri.into());
                }
                Ok(Expression::FunctionCall(Function::Custom(iri), self.arguments()?))
            }
            Kind::Word if !token.is_any(&["true", "false"]) => self.built_in_call(token),
            _ => self.literal_of(token, "an expression").map(Expression::Literal),
        }
    }

    fn operand_variable(&mut self, token: Token<'a>) -> Result<Variable> {
        // Aggregates are allowed in just the places whose variables must be grouped.
        if self.level.allows_aggregates {
            self.level.unaggregated.push(token);
        }
        self.variable_of(token)
    }

    /// Reads a list of expressions in brackets, and counts the node that will hold them.
    fn arguments(&mut self) -> Result<Vec<Expression>> {
        let arguments = self.bracketed(["(", ")"], |parser| {
            let mut arguments = Vec::new();
            let mut has_more = !parser.tokens.peek()?.is(")");
            while has_more {
                arguments.push(parser.expression()?);
                has_more = parser.tokens.take(",")?;
            }
            Ok(arguments)
        })?;
        self.limits.deepen()?;
        Ok(arguments)
    }

    fn arguments_of(&mut self, name: Token<'a>, fewest: usize, most: usize) -> Result<Vec<Expression>> {
        let arguments = self.arguments()?;
        if !(fewest..=most).contains(&arguments.len()) {
            let wanted = if fewest == most { fewest.to_string() } else { format!("{fewest} or {most}") };
            let noun = if most == 1 { "argument" } else { "arguments" };
            let message = format!("{} takes {wanted} {noun}, not {}", name.describe(), arguments.len());
            return Err(self.tokens.error(name.at, message));
        }
        Ok(arguments)
    }

    fn boxed_arguments<const N: usize>(&mut self, name: Token<'a>) -> Result<[Box<Expression>; N]> {
        let mut arguments = self.arguments_of(name, N, N)?.into_iter();
        Ok([(); N].map(|()| Box::new(arguments.next().expect("their number was checked"))))
    }

    fn built_in_call(&mut self, name: Token<'a>) -> Result<Expression> {
        if let Some((_, function, fewest, most)) = FUNCTIONS.iter().find(|(known, ..)| name.is(known)) {
            if matches!(function, Function::Rand | Function::Uuid | Function::StrUuid | Function::BNode) {
                self.volatile_calls += 1;
            }
            Ok(Expression::FunctionCall(function.clone(), self.arguments_of(name, *fewest, *most)?))
        } else if let Some((_, function)) = AGGREGATES.iter().find(|(known, _)| name.is(known)) {
            self.aggregate(name, function.clone()).map(Expression::Variable)
        } else if name.is("EXISTS") {
            self.exists()
        } else if name.is("NOT") {
            self.tokens.require("EXISTS")?;
            let test = self.exists()?;
            self.negated(test)
        } else {
            self.functional_form(name)
        }
    }

    fn functional_form(&mut self, name: Token<'a>) -> Result<Expression> {
        if name.is("BOUND") {
            let token =
                self.bracketed(["(", ")"], |parser| parser.tokens.expect(Kind::Variable, "a variable"))?;
            self.operand_variable(token).map(Expression::Bound)
        } else if name.is("IF") {
            self.boxed_arguments(name).map(|[test, yes, no]| Expression::If(test, yes, no))
        } else if name.is("SAMETERM") {
            self.boxed_arguments(name).map(|[left, right]| Expression::SameTerm(left, right))
        } else if name.is("COALESCE") {
            self.arguments().map(Expression::Coalesce)
        } else if self.tokens.peek()?.is("(") {
            Err(self.tokens.error(name.at, format!("{} is not a SPARQL 1.1 function", name.describe())))
        } else {
            Err(self.tokens.unexpected(name, "an expression"))
        }
    }

    fn exists(&mut self) -> Result<Expression> {
        let enclosing = replace(&mut self.is_in_exists, true);
        let pattern = self.group()?;
        self.is_in_exists = enclosing;
        self.limits.stack_operator()?;
        Ok(Expression::Exists(Box::new(pattern)))
    }

    /// Adds an aggregate to the current `SELECT`, and returns the variable that will hold its value.
    fn aggregate(&mut self, name: Token<'a>, function: AggregateFunction) -> Result<Variable> {
        if !replace(&mut self.level.allows_aggregates, false) {
            let why = "aggregates belong in SELECT, HAVING and ORDER BY, and not in each other";
            return Err(self.tokens.error(name.at, format!("unexpected {}: {why}", name.describe())));
        }
        let volatile_calls = self.volatile_calls;
        let aggregate = self.bracketed(["(", ")"], |parser| parser.aggregate_arguments(function))?;
        self.level.allows_aggregates = true;
        self.limits.count_operators(1)?;
        // An aggregate that is written twice, as in SELECT and HAVING, is computed once unless it can vary.
        let text = self.tokens.text_since(name.at);
        if self.volatile_calls == volatile_calls
            && let Some(&index) = self.level.aggregate_indexes.get(text)
        {
            return Ok(self.level.aggregates[index].0.clone());
        }
        let variable = self.hidden_variable("aggregate");
        self.level.aggregate_indexes.insert(text, self.level.aggregates.len());
        self.level.aggregates.push((variable.clone(), aggregate));
        Ok(variable)
    }

    fn aggregate_arguments(&mut self, mut name: AggregateFunction) -> Result<AggregateExpression> {
        let distinct = self.tokens.take("DISTINCT")?;
        if name == AggregateFunction::Count && self.tokens.take("*")? {
            return Ok(AggregateExpression::CountSolutions { distinct });
        }
        let expr = self.expression()?;
        if let AggregateFunction::GroupConcat { separator } = &mut name
            && self.tokens.take(";")?
        {
            self.tokens.require("SEPARATOR")?;
            self.tokens.require("=")?;
            let token = self.tokens.expect(Kind::String, "a string")?;
            self.limits.spend(token.text.len())?;
            *separator = Some(self.string_of(token)?.into_owned());
        }
        Ok(AggregateExpression::FunctionCall { name, expr, distinct })
    }
}
