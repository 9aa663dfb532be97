//! Writes one operation out again for spargebra: a token to a line, every IRI absolute, every literal in full.
//!
//! In that form it cannot disagree with the bounds in `cost` about where a bracket or a string is, and it
//! steers clear of its own slips: a local name with two dots, `-1.50` computed as `-(1.50)`, `TRUE`, a space
//! after `CONCAT`, `GROUP BY (?a AS ?b)`, and an alias used again in a `SELECT` with aggregates.

use std::fmt::Write;

use hexad_model::{Error, Result};
use oxrdf::Literal;
use rustc_hash::FxHashMap;
use spargebra::SparqlSyntaxError;
use spargebra::algebra::{Expression, GraphPattern};

use super::cost::{Allowance, Cost};
use super::prologue::Prologue;
use super::token::{Kind, Token, Tokens};

const KEYWORDS: &str = "SELECT DISTINCT REDUCED AS CONSTRUCT WHERE DESCRIBE ASK FROM NAMED GROUP BY HAVING ORDER \
    ASC DESC LIMIT OFFSET VALUES UNDEF OPTIONAL GRAPH SERVICE SILENT BIND MINUS UNION FILTER NOT EXISTS IN \
    STR LANG LANGMATCHES DATATYPE BOUND IRI URI BNODE RAND ABS CEIL FLOOR ROUND CONCAT SUBSTR STRLEN REPLACE UCASE \
    LCASE ENCODE_FOR_URI CONTAINS STRSTARTS STRENDS STRBEFORE STRAFTER YEAR MONTH DAY HOURS MINUTES SECONDS \
    TIMEZONE TZ NOW UUID STRUUID MD5 SHA1 SHA256 SHA384 SHA512 COALESCE IF STRLANG STRDT SAMETERM ISIRI ISURI \
    ISBLANK ISLITERAL ISNUMERIC REGEX SEPARATOR \
    LOAD INTO CLEAR DROP CREATE ADD MOVE COPY TO INSERT DELETE DATA WITH USING DEFAULT ALL";
const AGGREGATES: &[&str] = &["COUNT", "SUM", "MIN", "MAX", "AVG", "SAMPLE", "GROUP_CONCAT"];

/// Rules beyond the grammar: how spargebra's message begins, and ours.
const RULES: &[(&str, &str)] = &[
    ("BIND is overriding", "a BIND in this group sets a variable that is already in use"),
    ("The SELECT overrides", "the SELECT sets a variable that is already in use"),
    ("The SELECT contains", "the SELECT uses a variable that is neither grouped nor aggregated"),
    ("SELECT * is not", "SELECT * cannot be used with GROUP BY"),
    ("Duplicated variable", "the SELECT names a variable twice"),
    ("Repeated variables", "VALUES names a variable twice"),
    ("The VALUES clause rows", "each row of VALUES needs one value, or UNDEF, for each variable"),
    ("Already used blank", "a blank node label cannot be used in two groups"),
    ("Variables are not allowed", "INSERT DATA cannot hold variables, or literals as subjects"),
    ("Variables and blank", "DELETE DATA cannot hold variables or blank nodes"),
    ("Blank nodes are not", "DELETE cannot hold blank nodes"),
    ("Unexpected aggregate", "aggregates need a SELECT"),
];

pub(super) struct PlainText {
    text: String,
    /// Where each line came from, and then where the operation ends.
    sources: Vec<usize>,
}

/// What the tokens inside a pair of brackets mean.
#[derive(Default)]
struct Place<'a> {
    is_round: bool,
    /// The keyword of the solution modifier or `SELECT` clause that the tokens belong to.
    clause: Option<Token<'a>>,
    is_in_aggregate: bool,
    /// The variables that this `SELECT` clause has set so far.
    aliases: Vec<&'a str>,
}

struct Writer<'a> {
    plain: PlainText,
    /// Never empty.
    places: Vec<Place<'a>>,
    /// The last two tokens, newest first.
    previous: [Token<'a>; 2],
    /// Between `SERVICE` and its brace.
    expects_service: bool,
    /// Inside the outermost `SERVICE`: how many places enclose it, and where its text starts.
    service: Option<(usize, usize)>,
}

/// The inside of the braces of a parsed `SERVICE`, with every IRI written in full.
pub fn service_text(inner: &GraphPattern) -> String {
    match inner {
        GraphPattern::Filter { expr: Expression::Literal(text), .. } => text.value().to_owned(),
        _ => inner.to_string(),
    }
}

impl PlainText {
    /// Reads up to the end of the request, or a `;` outside brackets.
    pub fn read(tokens: &mut Tokens<'_>, prologue: &Prologue, allowance: &mut Allowance<'_>) -> Result<Self> {
        let plain = Self { text: String::new(), sources: Vec::new() };
        let start = Token { kind: Kind::Symbol, text: "", at: 0 };
        let mut writer = Writer {
            plain,
            places: vec![Place::default()],
            previous: [start; 2],
            expects_service: false,
            service: None,
        };
        let mut cost = Cost::default();
        loop {
            let token = tokens.peek()?;
            if token.kind == Kind::End
                || token.is(";") && writer.places.len() == 1 && !writer.plain.text.is_empty()
            {
                writer.plain.sources.push(token.at);
                return Ok(writer.plain);
            }
            let start = writer.plain.text.len();
            writer.write(tokens.next()?, tokens, prologue)?;
            writer.quote_service(token);
            // `HAVING (a) (b)` and `GROUP BY (a) (b)` are chains without operators.
            if token.is("(") && writer.place().clause.is_some() {
                cost.add_link();
            }
            allowance.spend(cost.add(token, writer.plain.text.len() - start)?)?;
            writer.follow(token);
        }
    }

    /// The columns of `SELECT *` come in the order in which the query first names them, not the alphabet's.
    pub fn order_columns(&self, mut pattern: &mut GraphPattern) {
        if self.text.lines().skip(1).find(|line| line.starts_with(['*', '?', '$', '('])) != Some("*") {
            return;
        }
        while let GraphPattern::Slice { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner } = pattern
        {
            pattern = inner;
        }
        let mut first = FxHashMap::default();
        for (index, line) in self.text.lines().enumerate().filter(|(_, line)| line.starts_with(['?', '$'])) {
            first.entry(&line[1..]).or_insert(index);
        }
        if let GraphPattern::Project { variables, .. } = pattern {
            variables.sort_by_key(|variable| first.get(variable.as_str()).copied());
        }
    }

    pub fn parse<T>(
        &self,
        tokens: &Tokens<'_>,
        parse: impl Fn(&str) -> Result<T, SparqlSyntaxError>,
    ) -> Result<T> {
        parse(&self.text).or_else(|_| {
            let complaint = |text: &str| parse(text).err().map(|error| error.to_string()).unwrap_or_default();
            // A keyword that fails to match is reported where it would have ended. With room after each token,
            // that is still on the line of the token at fault.
            let padded = complaint(&self.text.replace('\n', "                \n"));
            let line = padded
                .strip_prefix("error at ")
                .and_then(|rest| rest.split(':').next()?.parse::<usize>().ok());
            let index = line.unwrap_or(1).saturating_sub(1).min(self.sources.len() - 1);
            // And it hides a broken rule just before it, unless the text stops there.
            let before: String = self.text.split_inclusive('\n').take(index).collect();
            let complaints = padded + &complaint(&before);
            let token = tokens.at(self.sources[index])?;
            let message = match RULES.iter().find(|(theirs, _)| complaints.contains(theirs)) {
                Some((_, ours)) => (*ours).to_owned(),
                None => format!("unexpected {}", token.describe()),
            };
            Err(tokens.error(token.at, message))
        })
    }
}

impl<'a> Writer<'a> {
    fn place(&self) -> &Place<'a> {
        self.places.last().expect("the outermost is never closed")
    }

    fn is_in(&self, clauses: &[&str]) -> bool {
        self.place().clause.is_some_and(|clause| clause.is_any(clauses))
    }

    fn write(&mut self, token: Token<'a>, tokens: &mut Tokens<'a>, prologue: &Prologue) -> Result<()> {
        let previous = self.previous[0];
        // Here the token could be an operator, if it began with one.
        let follows_operand = self.place().is_round
            && match previous.kind {
                Kind::Symbol => previous.is_any(&[")", "}"]),
                Kind::Word => previous.is_any(&["true", "false"]),
                _ => true,
            };
        let is_wrapped = token.kind == Kind::Variable && self.needs_wrapping(token, tokens.peek()?);
        self.check(token, tokens)?;
        if token.is("(") && previous.is_any(&["CONCAT", "COALESCE", "BNODE"]) {
            self.plain.text.pop();
        } else {
            self.plain.sources.push(token.at);
        }
        let text = &mut self.plain.text;
        let is_signed = token.text.starts_with(['+', '-']);
        let written = match token.kind {
            Kind::Iri | Kind::PrefixedName => match prologue.iri(token, tokens)? {
                // Escaping the first letter stops `?a <b(((>` from being read as a comparison.
                iri if follows_operand => {
                    writeln!(text, "<\\u{:04X}{}>", iri.as_str().as_bytes()[0], &iri.as_str()[1..])
                }
                iri => writeln!(text, "{iri}"),
            },
            Kind::Variable if is_wrapped => writeln!(text, "COALESCE({})", token.text),
            // `?a -1` is a subtraction, and `(?a -1)` in a collection comes to no harm.
            _ if is_signed && follows_operand || previous.is_any(&["LIMIT", "OFFSET"]) => {
                writeln!(text, "{}", token.text)
            }
            _ => match prologue.literal(token, tokens)? {
                Some(literal) => writeln!(text, "{literal}"),
                None => writeln!(text, "{}", token.text),
            },
        };
        written.map_err(|error| Error::Internal(error.to_string()))
    }

    /// An endpoint should get the user's own pattern, which the algebra has lost. So `SERVICE <a> { pattern }` is
    /// written as `SERVICE <a> { { pattern } FILTER("pattern") }`, for [`service_text`] to find.
    fn quote_service(&mut self, token: Token<'_>) {
        let text = &mut self.plain.text;
        match self.service {
            None if token.is("{") && std::mem::take(&mut self.expects_service) => {
                text.insert(text.len() - 1, '{');
                self.service = Some((self.places.len(), text.len()));
            }
            None => self.expects_service |= token.is("SERVICE"),
            Some((depth, start)) if token.is("}") && self.places.len() == depth + 1 => {
                text.pop();
                let pattern = Literal::from(text[start..text.len() - 1].replace('\n', " "));
                text.push_str(&format!(" FILTER({pattern}) }}\n"));
                self.service = None;
            }
            Some(_) => {}
        }
    }

    /// `COALESCE(?a)` is `?a`, but gets past two shortcuts in spargebra.
    fn needs_wrapping(&self, variable: Token<'_>, next: Token<'_>) -> bool {
        let [previous, before] = self.previous;
        if !self.place().is_round || previous.is("AS") || before.is("BOUND") {
            return false;
        }
        let aliases =
            self.places.iter().rfind(|place| !place.is_round).map_or(&[][..], |place| &place.aliases);
        self.is_in(&["GROUP"]) && previous.is("(") && next.is("AS")
            || self.is_in(&["SELECT"]) && aliases.contains(&&variable.text[1..])
    }

    fn check(&self, token: Token<'_>, tokens: &Tokens<'_>) -> Result<()> {
        let why = match token.kind {
            Kind::Word if token.is_any(AGGREGATES) => {
                if self.is_in(&["SELECT", "HAVING", "ORDER"]) && !self.place().is_in_aggregate {
                    return Ok(());
                }
                ": aggregates belong in SELECT, HAVING and ORDER BY, and not in each other"
            }
            Kind::Word if token.text == "a" || token.is_any(&["true", "false"]) => return Ok(()),
            Kind::Word if KEYWORDS.split(' ').any(|keyword| token.is(keyword)) => return Ok(()),
            Kind::Word | Kind::Language => "",
            // spargebra would recurse on each of them.
            Kind::Symbol if token.is("!") && self.previous[0].is("!") => "",
            Kind::Symbol if token.is("^^") || token.is(";") && self.plain.text.is_empty() => "",
            _ => return Ok(()),
        };
        Err(tokens.error(token.at, format!("unexpected {}{why}", token.describe())))
    }

    fn follow(&mut self, token: Token<'a>) {
        let previous = self.previous[0];
        self.previous = [token, previous];
        let (last, outer) = (self.places.len() - 1, self.place());
        match token.text {
            "(" => {
                let is_in_aggregate = outer.is_in_aggregate || previous.is_any(AGGREGATES);
                self.places.push(Place {
                    is_round: true,
                    clause: outer.clause,
                    is_in_aggregate,
                    aliases: Vec::new(),
                });
            }
            "{" | "[" => self.places.push(Place::default()),
            ")" | "}" | "]" => self.places.truncate(last.max(1)),
            _ if token.is_any(&["SELECT", "GROUP", "HAVING", "ORDER"]) => {
                self.places[last].clause = Some(token)
            }
            _ if token.is("VALUES") => self.places[last].clause = None,
            _ if token.kind == Kind::Variable && previous.is("AS") && self.is_in(&["SELECT"]) && last > 0 => {
                self.places[last - 1].aliases.push(&token.text[1..]);
            }
            _ => {}
        }
    }
}
