//! [Expressions](https://www.w3.org/TR/sparql11-query/#expressions) over column numbers, in the form that is
//! sent to shards. Names are resolved and argument counts checked here, once for each query.

use std::cmp::Ordering;

use hexad_model::{Error, Format, Id, Inline, Result, Term, TermKind, TermParts};
use oxrdf::Variable;
use serde::{Deserialize, Serialize};
use spargebra::algebra::{self, Expression, GraphPattern};

use crate::eval::{Math, check_regex, is_cast, math};
use crate::value::{Arithmetic, XSD};
use crate::xpath;

/// The expressions directly inside a parsed expression. Those in the pattern of an `EXISTS` are not among them.
pub fn operands(expression: &Expression) -> Vec<&Expression> {
    use Expression as E;
    match expression {
        E::NamedNode(_) | E::Literal(_) | E::Variable(_) | E::Bound(_) | E::Exists(_) => Vec::new(),
        E::UnaryPlus(a) | E::UnaryMinus(a) | E::Not(a) => vec![a],
        E::Or(a, b) | E::And(a, b) | E::Equal(a, b) | E::SameTerm(a, b) => vec![a, b],
        E::Greater(a, b) | E::GreaterOrEqual(a, b) | E::Less(a, b) | E::LessOrEqual(a, b) => vec![a, b],
        E::Add(a, b) | E::Subtract(a, b) | E::Multiply(a, b) | E::Divide(a, b) => vec![a, b],
        E::If(a, b, c) => vec![a, b, c],
        E::In(needle, list) => list.iter().chain([&**needle]).collect(),
        E::Coalesce(list) | E::FunctionCall(_, list) => list.iter().collect(),
    }
}

/// As [`operands`].
pub fn operands_mut(expression: &mut Expression) -> Vec<&mut Expression> {
    use Expression as E;
    match expression {
        E::NamedNode(_) | E::Literal(_) | E::Variable(_) | E::Bound(_) | E::Exists(_) => Vec::new(),
        E::UnaryPlus(a) | E::UnaryMinus(a) | E::Not(a) => vec![a],
        E::Or(a, b) | E::And(a, b) | E::Equal(a, b) | E::SameTerm(a, b) => vec![a, b],
        E::Greater(a, b) | E::GreaterOrEqual(a, b) | E::Less(a, b) | E::LessOrEqual(a, b) => vec![a, b],
        E::Add(a, b) | E::Subtract(a, b) | E::Multiply(a, b) | E::Divide(a, b) => vec![a, b],
        E::If(a, b, c) => vec![a, b, c],
        E::In(needle, list) => list.iter_mut().chain([&mut **needle]).collect(),
        E::Coalesce(list) | E::FunctionCall(_, list) => list.iter_mut().collect(),
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(usize),
    /// A constant that is held in its id. In a [`Expr::SameTerm`] with a column, it may be any term's id.
    Inline(Id),
    /// Any other constant.
    Constant(Term),
    /// An error whatever the row: a variable that is never bound.
    Error,
    Bound(usize),
    /// A column that holds an inline boolean.
    Exists(usize),
    Or(Vec<Expr>),
    And(Vec<Expr>),
    Not(Box<Expr>),
    Compare(Comparison, Box<[Expr; 2]>),
    SameTerm(Box<[Expr; 2]>),
    In(Box<Expr>, Vec<Expr>),
    Arithmetic(Arithmetic, Box<[Expr; 2]>),
    If(Box<[Expr; 3]>),
    Coalesce(Vec<Expr>),
    /// A function that is an error if any of its arguments is.
    Call(Function, Vec<Expr>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    /// Whether it is true of two values that are in this order.
    #[inline]
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Self::Equal => order.is_eq(),
            Self::Less => order.is_lt(),
            Self::LessOrEqual => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::GreaterOrEqual => order.is_ge(),
        }
    }
}

/// Declares [`Function`]: those that the parser knows by the same name, then our own.
macro_rules! functions {
    ($($parsed:ident)*; $($own:tt)*) => {
        #[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum Function { $($parsed,)* $($own)* }

        impl Function {
            fn built_in(function: &algebra::Function) -> Option<Self> {
                match function {
                    $(algebra::Function::$parsed => Some(Self::$parsed),)*
                    _ => None,
                }
            }
        }
    };
}

functions! {
    IsIri IsBlank IsLiteral IsNumeric Str Lang Datatype Iri BNode StrDt StrLang Uuid StrUuid
    StrLen SubStr UCase LCase StrStarts StrEnds Contains StrBefore StrAfter EncodeForUri Concat LangMatches
    Regex Replace Abs Round Ceil Floor Rand Now Year Month Day Hours Minutes Seconds Timezone Tz
    Md5 Sha1 Sha256 Sha384 Sha512;
    UnaryPlus,
    UnaryMinus,
    /// To the XSD datatype with this local name.
    Cast(String),
    Math(Math),
    /// Whether a string has all the words of a [search](hexad_text::Search).
    HasWords,
    WordsScore,
    /// `HasWords`, with each run of Thai or kana in one piece.
    HasWordsAndRuns,
    /// `WordsScore`, which is full only for the [spelling](hexad_text::Spelling) of its third argument. It came with format 17.
    SpellingScore,
    /// Which of some [names](hexad_text::Names) a string has first. It came with format 17, as the next did.
    FirstFit,
    /// As `SpellingScore`, for the best of those names.
    BestScore,
    /// As `FirstFit` and `BestScore`, where each name may be spelt in its own way. They came with format 18.
    FirstMixedFit,
    BestMixedScore,
}

/// What the parser calls the functions of a search. No query can, since these are not IRIs.
pub(crate) const FIRST_FIT: &str = "%%firstFit";
pub(crate) const BEST_SCORE: &str = "%%bestScore";
pub(crate) const HAS_WORDS: &str = "%%hasWords";
pub(crate) const WORDS_SCORE: &str = "%%wordsScore";

/// What the variables and subpatterns of an expression mean where it stands.
pub trait Scope {
    /// The column of `variable`, or `None` if it is never bound.
    fn variable(&mut self, variable: &Variable) -> Option<usize>;
    /// A column that will hold an inline boolean: whether `pattern` has a match for the row.
    fn exists(&mut self, pattern: &GraphPattern) -> Result<usize>;
}

impl Expr {
    pub fn compile(expression: &Expression, scope: &mut dyn Scope) -> Result<Self> {
        use Expression as E;
        let compare = |kind| move |operands| Self::Compare(kind, operands);
        let arithmetic = |kind| move |operands| Self::Arithmetic(kind, operands);
        match expression {
            E::NamedNode(iri) => Ok(Self::constant(Term::from_rdf(iri))),
            E::Literal(literal) => Ok(Self::constant(Term::from_rdf(literal))),
            E::Variable(variable) => Ok(scope.variable(variable).map_or(Self::Error, Self::Column)),
            E::Bound(variable) => Ok(scope.variable(variable).map_or(Self::Or(Vec::new()), Self::Bound)),
            E::Exists(pattern) => scope.exists(pattern).map(Self::Exists),
            E::Or(a, b) => compile_all([&**a, b], scope).map(Self::Or),
            E::And(a, b) => compile_all([&**a, b], scope).map(Self::And),
            E::Not(a) => Self::compile(a, scope).map(Box::new).map(Self::Not),
            E::Equal(a, b) => compile_array([a, b], scope).map(compare(Comparison::Equal)),
            E::Less(a, b) => compile_array([a, b], scope).map(compare(Comparison::Less)),
            E::LessOrEqual(a, b) => compile_array([a, b], scope).map(compare(Comparison::LessOrEqual)),
            E::Greater(a, b) => compile_array([a, b], scope).map(compare(Comparison::Greater)),
            E::GreaterOrEqual(a, b) => compile_array([a, b], scope).map(compare(Comparison::GreaterOrEqual)),
            E::SameTerm(a, b) => compile_array([a, b], scope).map(Self::SameTerm),
            E::In(a, list) => Ok(Self::In(Box::new(Self::compile(a, scope)?), compile_all(list, scope)?)),
            E::Add(a, b) => compile_array([a, b], scope).map(arithmetic(Arithmetic::Add)),
            E::Subtract(a, b) => compile_array([a, b], scope).map(arithmetic(Arithmetic::Subtract)),
            E::Multiply(a, b) => compile_array([a, b], scope).map(arithmetic(Arithmetic::Multiply)),
            E::Divide(a, b) => compile_array([a, b], scope).map(arithmetic(Arithmetic::Divide)),
            E::UnaryPlus(a) => compile_all([&**a], scope).map(|a| Self::Call(Function::UnaryPlus, a)),
            E::UnaryMinus(a) => compile_all([&**a], scope).map(|a| Self::Call(Function::UnaryMinus, a)),
            E::If(test, yes, no) => compile_array([test, yes, no], scope).map(Self::If),
            E::Coalesce(list) => compile_all(list, scope).map(Self::Coalesce),
            E::FunctionCall(function, arguments) => Self::call(function, compile_all(arguments, scope)?),
        }
    }

    fn constant(term: Term) -> Self {
        Inline::id_of(term.as_ref()).map_or(Self::Constant(term), Self::Inline)
    }

    fn call(function: &algebra::Function, mut arguments: Vec<Self>) -> Result<Self> {
        let algebra::Function::Custom(name) = function else {
            let unsupported = || Error::Invalid(format!("{function} is not a SPARQL 1.1 function"));
            let function = Function::built_in(function).ok_or_else(unsupported)?;
            match function {
                Function::Regex => check_constant_regex(&mut arguments, 2)?,
                Function::Replace => check_constant_regex(&mut arguments, 3)?,
                _ => {}
            }
            return Ok(Self::Call(function, arguments));
        };
        if let Some((function, expected)) = xpath::built_in(name.as_str()) {
            if !expected.contains(&arguments.len()) {
                let given = arguments.len();
                return Err(Error::Invalid(format!("the function {name} cannot take {given} argument(s)")));
            }
            // Unlike SPARQL's, it takes values of any type.
            if function == algebra::Function::Concat {
                arguments = arguments.into_iter().map(|it| Self::Call(Function::Str, vec![it])).collect();
            }
            return Self::call(&function, arguments);
        }
        let (function, expected) =
            match (name.as_str().strip_prefix(XSD), name.as_str().strip_prefix(math::NAMESPACE)) {
                (Some(datatype), _) if is_cast(datatype) => (Function::Cast(datatype.to_owned()), 1),
                (_, Some(name)) if let Some((function, expected)) = Math::named(name) => {
                    (Function::Math(function), expected)
                }
                _ if name.as_str() == FIRST_FIT => (Function::FirstMixedFit, 2),
                _ if name.as_str() == BEST_SCORE => (Function::BestMixedScore, 3),
                _ if name.as_str() == HAS_WORDS => (Function::HasWordsAndRuns, 2),
                _ if name.as_str() == WORDS_SCORE => (Function::SpellingScore, 3),
                // Treating it as an error in each row would give an empty answer and no hint of the reason.
                _ => return Err(Error::Invalid(format!("the function {name} is not supported"))),
            };
        if arguments.len() != expected {
            let given = arguments.len();
            return Err(Error::Invalid(format!(
                "the function {name} takes {expected} argument(s), not {given}"
            )));
        }
        Ok(Self::Call(function, arguments))
    }

    /// `self && other`. Adding many to one makes it wider, not deeper.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let mut operands = if let Self::And(operands) = self { operands } else { vec![self] };
        operands.push(other);
        Self::And(operands)
    }

    /// The columns that it reads, sorted and distinct.
    pub fn columns(&self) -> Vec<usize> {
        self.collect_columns(|_| true)
    }

    /// The columns whose ids are not enough, unless they are inline. Sorted and distinct.
    pub fn columns_needing_terms(&self) -> Vec<usize> {
        self.collect_columns(|expr| !expr.reads_only_ids())
    }

    fn collect_columns(&self, enter: impl Fn(&Self) -> bool) -> Vec<usize> {
        let (mut columns, mut pending) = (Vec::new(), vec![self]);
        while let Some(expr) = pending.pop() {
            match expr {
                _ if !enter(expr) => {}
                Self::Column(column) | Self::Bound(column) | Self::Exists(column) => columns.push(*column),
                _ => pending.extend(expr.operands()),
            }
        }
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Ids tell the kind of a term, and are one to one with terms.
    pub(crate) fn reads_only_ids(&self) -> bool {
        let is_id = |expr: &Self| matches!(expr, Self::Column(_) | Self::Inline(_));
        match self {
            Self::Bound(_) | Self::Exists(_) => true,
            Self::SameTerm(_) | Self::Call(Function::IsIri | Function::IsBlank | Function::IsLiteral, _) => {
                self.operands().all(is_id)
            }
            _ => false,
        }
    }

    /// Calls `change` on itself and then on each operand that it has afterwards, at any depth.
    pub fn edit(&mut self, mut change: impl FnMut(&mut Self)) {
        let mut pending = vec![self];
        while let Some(expr) = pending.pop() {
            change(expr);
            match expr {
                Self::Column(_) | Self::Bound(_) | Self::Exists(_) => {}
                Self::Inline(_) | Self::Constant(_) | Self::Error => {}
                Self::Or(list) | Self::And(list) | Self::Coalesce(list) | Self::Call(_, list) => {
                    pending.extend(list);
                }
                Self::Not(operand) => pending.push(operand),
                Self::Compare(_, pair) | Self::SameTerm(pair) | Self::Arithmetic(_, pair) => {
                    pending.extend(pair.iter_mut());
                }
                Self::In(needle, list) => pending.extend(list.iter_mut().chain([&mut **needle])),
                Self::If(operands) => pending.extend(operands.iter_mut()),
            }
        }
    }

    /// Whether equal rows always give equal values within one query. `NOW()` does; `RAND()` does not.
    pub fn is_deterministic(&self) -> bool {
        !matches!(self, Self::Call(Function::Rand | Function::Uuid | Function::StrUuid | Function::BNode, _))
            && self.operands().all(Self::is_deterministic)
    }

    /// The column, the comparison and the constant, if it compares a column with an inline constant. The column is
    /// taken to be on the left.
    pub fn as_bound(&self) -> Option<(usize, Comparison, Id)> {
        use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
        let Self::Compare(comparison, pair) = self else { return None };
        match **pair {
            [Self::Column(column), Self::Inline(id)] => Some((column, *comparison, id)),
            [Self::Inline(id), Self::Column(column)] => {
                let mirrored = match comparison {
                    Equal => Equal,
                    Less => Greater,
                    LessOrEqual => GreaterOrEqual,
                    Greater => Less,
                    GreaterOrEqual => LessOrEqual,
                };
                Some((column, mirrored, id))
            }
            _ => None,
        }
    }

    /// The column and the kinds of term that pass, if it asks for nothing but the kind.
    pub fn as_test_of_kind(&self) -> Option<(usize, Vec<TermKind>)> {
        let (test, is_negated) = if let Self::Not(test) = self { (&**test, true) } else { (self, false) };
        let (kind, operands) = match test {
            Self::Call(Function::IsIri, operands) => (TermKind::Iri, operands),
            Self::Call(Function::IsBlank, operands) => (TermKind::Blank, operands),
            Self::Call(Function::IsLiteral, operands) => (TermKind::Literal, operands),
            _ => return None,
        };
        let [Self::Column(column)] = operands[..] else { return None };
        Some((column, TermKind::ALL.into_iter().filter(|it| (*it == kind) != is_negated).collect()))
    }

    /// Whether it is likely to need the text of its columns' terms, because it treats them as strings. Comparisons with
    /// numbers and dates mostly meet values that are held in their ids.
    pub fn reads_text(&self) -> bool {
        use Function::{Contains, Lang, LangMatches, Regex, Str, StrEnds, StrLen, StrStarts};
        match self {
            Self::Call(Str | Lang | LangMatches | StrLen | StrStarts | StrEnds | Contains | Regex, _) => true,
            Self::Constant(term) => !matches!(term.as_ref().parts(), TermParts::Typed { .. }),
            _ => self.operands().any(Self::reads_text),
        }
    }

    /// Counts the operators and operands, at any depth, that pass a test.
    pub fn count(&self, test: impl Fn(&Self) -> bool + Copy) -> usize {
        usize::from(test(self)) + self.operands().map(|operand| operand.count(test)).sum::<usize>()
    }

    /// About the memory that a copy of it takes.
    pub fn size_bytes(&self) -> usize {
        let text_bytes = if let Self::Constant(term) = self { term.as_ref().encoded().len() } else { 0 };
        size_of::<Self>() + text_bytes + self.operands().map(Self::size_bytes).sum::<usize>()
    }

    /// The column and the words, if it is the test that a search becomes.
    pub fn as_search(&self) -> Option<(usize, &str)> {
        let Self::Call(Function::HasWords | Function::HasWordsAndRuns, arguments) = self else { return None };
        let [Self::Column(column), Self::Constant(words)] = &arguments[..] else { return None };
        let TermParts::Simple(words) = words.as_ref().parts() else { return None };
        Some((*column, words))
    }

    /// Whether it searches for a phrase or for alternatives, for which no format before 17 has anything near enough.
    pub fn has_phrases(&self) -> bool {
        let is_plain =
            |query: &str| hexad_text::Names::parse(query).is_ok_and(|names| names.plain().is_some());
        let has = |expr: &Self| match expr {
            Self::Call(Function::FirstMixedFit, arguments) => {
                matches!(&arguments[1], Self::Constant(it) if matches!(it.as_ref().parts(), TermParts::Simple(query) if !is_plain(query)))
            }
            _ => false,
        };
        self.count(has) > 0
    }

    /// The nearest expression that every node of a cluster in this format knows.
    #[must_use]
    pub fn in_format(mut self, format: Format) -> Self {
        if format < Format::V18 {
            self.edit(|expr| match expr {
                Self::Call(function @ Function::FirstMixedFit, _) => *function = Function::FirstFit,
                Self::Call(function @ Function::BestMixedScore, _) => *function = Function::BestScore,
                _ => {}
            });
        }
        if format < Format::V17 {
            self.edit(|expr| match expr {
                Self::Call(function @ (Function::SpellingScore | Function::BestScore), arguments) => {
                    *function = Function::WordsScore;
                    arguments.pop();
                }
                // The other spellings of a name then find nothing.
                Self::Call(Function::FirstFit, _) => {
                    *expr = Self::constant(Term::from_rdf(&oxrdf::Literal::from(0)))
                }
                _ => {}
            });
        }
        self
    }

    pub(crate) fn is_regex_call(&self) -> bool {
        matches!(self, Self::Call(Function::Regex | Function::Replace, _))
    }

    pub fn operands(&self) -> impl Iterator<Item = &Self> {
        let (first, rest): (Option<&Self>, &[Self]) = match self {
            Self::Column(_) | Self::Bound(_) | Self::Exists(_) => (None, &[]),
            Self::Inline(_) | Self::Constant(_) | Self::Error => (None, &[]),
            Self::Or(list) | Self::And(list) | Self::Coalesce(list) | Self::Call(_, list) => (None, list),
            Self::Not(operand) => (Some(operand), &[]),
            Self::Compare(_, pair) | Self::SameTerm(pair) | Self::Arithmetic(_, pair) => (None, &**pair),
            Self::In(needle, list) => (Some(needle), list),
            Self::If(operands) => (None, &**operands),
        };
        first.into_iter().chain(rest)
    }
}

/// An invalid pattern is an error in each row, which gives an empty answer and no hint of the reason. So if the
/// pattern or its flags are written in the query, and are invalid, the query is refused.
///
/// The standard gives a pattern with a language no meaning. Published queries have them, so there the language is dropped.
fn check_constant_regex(arguments: &mut [Expr], flags_at: usize) -> Result<()> {
    if let Some(Expr::Constant(term)) = arguments.get(1)
        && let TermParts::Tagged { value, .. } = term.as_ref().parts()
    {
        arguments[1] = Expr::constant(Term::new(TermParts::Simple(value)));
    }
    let (pattern, flags) = (arguments.get(1), arguments.get(flags_at));
    let (pattern, constant_flags) = (constant_string(pattern)?, constant_string(flags)?);
    match (pattern, constant_flags) {
        // Flags that come from the row could include `q`, under which every pattern is valid.
        (_, None) if flags.is_some() => Ok(()),
        (pattern, flags) => check_regex(pattern.unwrap_or_default(), flags.unwrap_or_default()),
    }
}

fn constant_string(argument: Option<&Expr>) -> Result<Option<&str>> {
    match argument {
        Some(Expr::Constant(term)) if let TermParts::Simple(text) = term.as_ref().parts() => Ok(Some(text)),
        Some(Expr::Constant(_) | Expr::Inline(_)) => Err(Error::Invalid(
            "a regular expression must be a string, and its flags a string without a language".into(),
        )),
        _ => Ok(None),
    }
}

fn compile_all<'a>(
    list: impl IntoIterator<Item = &'a Expression>,
    scope: &mut dyn Scope,
) -> Result<Vec<Expr>> {
    list.into_iter().map(|expression| Expr::compile(expression, scope)).collect()
}

fn compile_array<const N: usize>(list: [&Expression; N], scope: &mut dyn Scope) -> Result<Box<[Expr; N]>> {
    Ok(compile_all(list, scope)?.try_into().expect("one for each operand"))
}
