//! Query forms and subqueries, with their
//! [grouping](https://www.w3.org/TR/sparql11-query/#sparqlGroupAggregate) and
//! [solution modifiers](https://www.w3.org/TR/sparql11-query/#convertSolMod).

use std::collections::{HashMap, HashSet};
use std::mem::take;

use hexad_model::Result;
use oxrdf::{NamedNode, Variable};
use spargebra::Query;
use spargebra::algebra::{
    AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression, QueryDataset,
};
use spargebra::term::TriplePattern;

use super::Parser;
use super::expression::is_aggregate;
use super::limits::NODE_BYTES;
use super::pattern::{add_to_scope, in_scope};
use super::token::{Kind, Token, Tokens};
use super::triples::{Triples, Usage};

/// What the expressions of one query or subquery leave for its grouping.
#[derive(Default)]
pub(super) struct Level<'a> {
    /// True in `SELECT`, `HAVING` and `ORDER BY`, outside any aggregate or `EXISTS`.
    pub allows_aggregates: bool,
    pub aggregates: Vec<(Variable, AggregateExpression)>,
    /// Finds an aggregate among `aggregates` by its text.
    pub aggregate_indexes: HashMap<&'a str, usize>,
    /// The variables that have been read where an aggregate could have stood.
    pub unaggregated: Vec<Token<'a>>,
    /// The scores of its searches, which order its solutions if nothing else does.
    pub scores: Vec<Expression>,
}

/// What a query form takes from its solutions.
#[derive(Default)]
struct Selection<'a> {
    /// `DISTINCT` or `REDUCED`.
    modifier: Option<fn(Box<GraphPattern>) -> GraphPattern>,
    /// Where `SELECT *` has its star.
    star: Option<Token<'a>>,
    /// If there are none, every variable in scope is taken.
    columns: Vec<Column<'a>>,
}

/// `?variable`, or `(expression AS ?variable)`.
struct Column<'a> {
    token: Token<'a>,
    variable: Variable,
    expression: Option<Expression>,
    /// The variables that it reads outside aggregates.
    reads: Vec<Token<'a>>,
}

/// One condition of `GROUP BY`.
struct Key<'a> {
    expression: Expression,
    /// The variable after `AS`.
    alias: Option<Token<'a>>,
}

/// The clauses that follow `WHERE`.
#[derive(Default)]
struct Clauses<'a> {
    keys: Vec<Key<'a>>,
    having: Option<Expression>,
    having_text: &'a str,
    order: Vec<OrderExpression>,
    offset: Option<usize>,
    limit: Option<usize>,
    values: Option<GraphPattern>,
}

impl<'a> Parser<'a, '_> {
    pub(super) fn query(&mut self) -> Result<Query> {
        self.prologue()?;
        let base_iri = self.base.clone();
        let form = self.tokens.next()?;
        if form.is("SELECT") {
            let (selection, dataset) = (self.selection()?, self.dataset("FROM")?);
            Ok(Query::Select { pattern: self.where_and_clauses(selection)?, dataset, base_iri })
        } else if form.is("ASK") {
            let dataset = self.dataset("FROM")?;
            Ok(Query::Ask { pattern: self.where_and_clauses(Selection::default())?, dataset, base_iri })
        } else if form.is("CONSTRUCT") && self.tokens.peek()?.is("{") {
            let (template, dataset) = (self.template(Usage::Template)?, self.dataset("FROM")?);
            let pattern = self.where_and_clauses(Selection::default())?;
            Ok(Query::Construct { template, dataset, pattern, base_iri })
        } else if form.is("CONSTRUCT") {
            let dataset = self.dataset("FROM")?;
            self.tokens.require("WHERE")?;
            let template = self.template(Usage::ConstructWhere)?;
            // The template is the pattern too, so it is held twice.
            self.limits.spend(self.limits.spent_bytes)?;
            let pattern =
                self.solutions(Selection::default(), GraphPattern::Bgp { patterns: template.clone() })?;
            Ok(Query::Construct { template, dataset, pattern, base_iri })
        } else if form.is("DESCRIBE") {
            self.describe().map(|(dataset, pattern)| Query::Describe { dataset, pattern, base_iri })
        } else {
            Err(self.tokens.unexpected(form, "SELECT, ASK, CONSTRUCT or DESCRIBE"))
        }
    }

    /// Reads what follows the keyword `SELECT` inside a group.
    pub(super) fn subquery(&mut self) -> Result<GraphPattern> {
        let outer = take(&mut self.level);
        let selection = self.selection()?;
        let pattern = self.where_and_clauses(selection)?;
        self.level = outer;
        Ok(pattern)
    }

    fn template(&mut self, usage: Usage) -> Result<Vec<TriplePattern>> {
        let mut template = Triples::new(usage);
        self.bracketed(["{", "}"], |parser| parser.statements(&mut template))?;
        Ok(template.triples)
    }

    /// Reads any `FROM` or `USING` clauses.
    pub(super) fn dataset(&mut self, keyword: &str) -> Result<Option<QueryDataset>> {
        let (mut default, mut named) = (Vec::new(), Vec::new());
        while self.tokens.take(keyword)? {
            self.limits.spend(NODE_BYTES)?;
            let graphs = if self.tokens.take("NAMED")? { &mut named } else { &mut default };
            graphs.push(self.graph_iri()?);
        }
        let is_given = !default.is_empty() || !named.is_empty();
        Ok(is_given.then_some(QueryDataset { default, named: Some(named) }))
    }

    /// The pattern's columns hold the resources to describe. Those that are named by IRI are described whatever
    /// the solutions are, so they are rows of their own.
    fn describe(&mut self) -> Result<(Option<QueryDataset>, GraphPattern)> {
        let (selection, iris) = if self.tokens.take("*")? { Default::default() } else { self.described()? };
        let dataset = self.dataset("FROM")?;
        let mut variables: Vec<_> = selection.columns.iter().map(|column| column.variable.clone()).collect();
        let solutions = match self.tokens.peek()?.is_any(&["WHERE", "{"]) {
            true => self.where_and_clauses(selection)?,
            false => self.solutions(selection, GraphPattern::default())?,
        };
        if iris.is_empty() {
            return Ok((dataset, solutions));
        }
        let resource = self.hidden_variable("resource");
        let bindings = iris.into_iter().map(|iri| vec![Some(iri.into())]).collect();
        let mut inner = Box::new(GraphPattern::Values { variables: vec![resource.clone()], bindings });
        if !variables.is_empty() {
            inner = Box::new(GraphPattern::Union { left: Box::new(solutions), right: inner });
        }
        variables.push(resource);
        Ok((dataset, GraphPattern::Project { inner, variables }))
    }

    /// Reads the variables and IRIs that follow the keyword `DESCRIBE`.
    fn described(&mut self) -> Result<(Selection<'a>, Vec<NamedNode>)> {
        let (mut selection, mut iris, mut names) = (Selection::default(), Vec::new(), HashSet::new());
        loop {
            let token = self.tokens.peek()?;
            if token.is_iri() {
                self.limits.spend(NODE_BYTES)?;
                iris.push(self.iri()?);
            } else if token.kind == Kind::Variable {
                let column = self.column()?;
                selection.columns.extend(names.insert(&token.text[1..]).then_some(column));
            } else if iris.is_empty() && names.is_empty() {
                return Err(self.tokens.unexpected(token, "a variable, an IRI or `*`"));
            } else {
                return Ok((selection, iris));
            }
        }
    }

    /// Reads what follows the keyword `SELECT`, up to the dataset or the pattern.
    fn selection(&mut self) -> Result<Selection<'a>> {
        let mut selection = Selection::default();
        if self.tokens.take("DISTINCT")? {
            selection.modifier = Some(|inner| GraphPattern::Distinct { inner });
        } else if self.tokens.take("REDUCED")? {
            selection.modifier = Some(|inner| GraphPattern::Reduced { inner });
        }
        if self.tokens.peek()?.is("*") {
            selection.star = Some(self.tokens.next()?);
            return Ok(selection);
        }
        let mut names = HashSet::new();
        loop {
            let column = self.column()?;
            // A projection is a set, so a variable may be repeated, though not given a second value.
            if names.insert(&column.token.text[1..]) {
                selection.columns.push(column);
            } else if column.expression.is_some() {
                let message = format!("the SELECT names {} twice", column.token.describe());
                return Err(self.tokens.error(column.token.at, message));
            }
            let next = self.tokens.peek()?;
            if next.kind != Kind::Variable && !next.is("(") {
                return Ok(selection);
            }
        }
    }

    fn column(&mut self) -> Result<Column<'a>> {
        if !self.tokens.peek()?.is("(") {
            let token =
                self.tokens.expect(Kind::Variable, "a variable, `(expression AS ?variable)` or `*`")?;
            return Ok(Column {
                token,
                variable: self.variable_of(token)?,
                expression: None,
                reads: Vec::new(),
            });
        }
        self.level.allows_aggregates = true;
        let (expression, token) = self.bracketed(["(", ")"], Self::assignment)?;
        self.level.allows_aggregates = false;
        let reads = take(&mut self.level.unaggregated);
        Ok(Column { token, variable: self.variable_of(token)?, expression: Some(expression), reads })
    }

    fn where_and_clauses(&mut self, selection: Selection<'a>) -> Result<GraphPattern> {
        self.tokens.take("WHERE")?;
        let pattern = self.group()?;
        self.solutions(selection, pattern)
    }

    /// The result is boxed, because a subquery in a clause would otherwise keep several copies of it on the stack.
    fn clauses(&mut self) -> Result<Box<Clauses<'a>>> {
        let mut clauses = Box::<Clauses<'a>>::default();
        if self.tokens.take("GROUP")? {
            self.tokens.require("BY")?;
            clauses.keys = self.conditions(Self::key)?;
        }
        self.level.allows_aggregates = true;
        if self.tokens.take("HAVING")? {
            let start = self.tokens.peek()?.at;
            let conditions = self.conditions(Self::constraint)?;
            clauses.having = self.conjunction(conditions)?;
            clauses.having_text = self.tokens.text_since(start);
        }
        if self.tokens.take("ORDER")? {
            self.tokens.require("BY")?;
            clauses.order = self.conditions(Self::order_condition)?;
        }
        self.level.allows_aggregates = false;
        clauses.offset = self.count_after("OFFSET")?;
        clauses.limit = self.count_after("LIMIT")?;
        if clauses.offset.is_none() {
            clauses.offset = self.count_after("OFFSET")?;
        }
        if self.tokens.take("VALUES")? {
            clauses.values = Some(self.values()?);
        }
        Ok(clauses)
    }

    /// Reads one or more conditions of `GROUP BY`, `HAVING` or `ORDER BY`.
    fn conditions<T>(&mut self, read: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        const ENDS: &[&str] = &["}", "GROUP", "HAVING", "ORDER", "LIMIT", "OFFSET", "VALUES"];
        let mut conditions = Vec::new();
        loop {
            self.limits.count_operators(1)?;
            conditions.push(read(self)?);
            let next = self.tokens.peek()?;
            if next.kind == Kind::End || next.is_any(ENDS) {
                return Ok(conditions);
            }
        }
    }

    fn variable_or_constraint(&mut self) -> Result<Expression> {
        match self.tokens.peek()?.kind {
            Kind::Variable => self.variable().map(Expression::Variable),
            _ => self.constraint(),
        }
    }

    fn key(&mut self) -> Result<Key<'a>> {
        if !self.tokens.peek()?.is("(") {
            return Ok(Key { expression: self.variable_or_constraint()?, alias: None });
        }
        self.bracketed(["(", ")"], |parser| {
            let expression = parser.expression()?;
            let alias = parser.tokens.take("AS")?.then(|| parser.tokens.expect(Kind::Variable, "a variable"));
            Ok(Key { expression, alias: alias.transpose()? })
        })
    }

    fn order_condition(&mut self) -> Result<OrderExpression> {
        if self.tokens.take("DESC")? {
            self.bracketed(["(", ")"], Self::expression).map(OrderExpression::Desc)
        } else if self.tokens.take("ASC")? {
            self.bracketed(["(", ")"], Self::expression).map(OrderExpression::Asc)
        } else {
            self.variable_or_constraint().map(OrderExpression::Asc)
        }
    }

    fn count_after(&mut self, keyword: &str) -> Result<Option<usize>> {
        if !self.tokens.take(keyword)? {
            return Ok(None);
        }
        let token = self.tokens.next()?;
        if token.kind != Kind::Integer || token.text.starts_with(['+', '-']) {
            return Err(self.tokens.unexpected(token, "a whole number without a sign"));
        }
        // Only overflow can fail here, and no answer has that many rows.
        Ok(Some(token.text.parse().unwrap_or(usize::MAX)))
    }

    /// Reads the clauses that follow `pattern`, and applies them and the selection to it.
    fn solutions(&mut self, selection: Selection<'a>, pattern: GraphPattern) -> Result<GraphPattern> {
        let clauses = self.clauses()?;
        self.apply_clauses(selection, pattern, clauses)
    }

    /// Not inlined, so that its large frame is not on the stack while a subquery in a clause is read.
    #[inline(never)]
    fn apply_clauses(
        &mut self,
        mut selection: Selection<'a>,
        mut pattern: GraphPattern,
        mut clauses: Box<Clauses<'a>>,
    ) -> Result<GraphPattern> {
        let is_grouped = !clauses.keys.is_empty() || !self.level.aggregates.is_empty();
        if !is_grouped && clauses.order.is_empty() {
            clauses.order = self.level.scores.drain(..).map(OrderExpression::Desc).collect();
        }
        if is_grouped {
            if let Some(star) = selection.star {
                return Err(self
                    .tokens
                    .error(star.at, "SELECT * cannot be used with GROUP BY or aggregates"));
            }
            self.sample_ungrouped(&selection, &pattern, &mut clauses)?;
            pattern = self.grouped(pattern, clauses.keys)?;
        }
        let variables = self.projection(&selection, is_grouped, &pattern, clauses.values.as_ref())?;

        // The specification computes aliases after HAVING, which would find them unbound. Like Jena, we let it
        // see them, by computing first the columns up to the last that it names.
        if let Some(expr) = clauses.having {
            let named = unaggregated_variables(clauses.having_text)?;
            let is_named =
                |column: &Column<'_>| column.expression.is_some() && named.contains(column.variable.as_str());
            let early = selection.columns.iter().rposition(is_named).map_or(0, |last| last + 1);
            // Aliases may read the variables of a final `VALUES`, so that moves ahead with them.
            if let Some(values) = clauses.values.take_if(|_| early > 0) {
                pattern = self.join(pattern, values)?;
            }
            pattern = self.with_aliases(pattern, selection.columns.drain(..early))?;
            self.limits.deepen()?;
            pattern = GraphPattern::Filter { expr, inner: Box::new(pattern) };
        }
        if let Some(values) = clauses.values {
            pattern = self.join(pattern, values)?;
        }
        pattern = self.with_aliases(pattern, selection.columns.into_iter())?;
        if !clauses.order.is_empty() {
            self.limits.deepen()?;
            pattern = GraphPattern::OrderBy { inner: Box::new(pattern), expression: clauses.order };
        }
        self.limits.stack_operator()?;
        pattern = GraphPattern::Project { inner: Box::new(pattern), variables };
        if let Some(modifier) = selection.modifier {
            self.limits.deepen()?;
            pattern = modifier(Box::new(pattern));
        }
        // `OFFSET 0` asks for a page, and one slice could not tell it from no `OFFSET`.
        if clauses.offset == Some(0) && clauses.limit.is_some() {
            self.limits.deepen()?;
            pattern = GraphPattern::Slice { inner: Box::new(pattern), start: 0, length: None };
        }
        if clauses.offset.is_some() || clauses.limit.is_some() {
            self.limits.deepen()?;
            let start = clauses.offset.unwrap_or(0);
            pattern = GraphPattern::Slice { inner: Box::new(pattern), start, length: clauses.limit };
        }
        Ok(pattern)
    }

    /// In `HAVING` and `ORDER BY`, replaces each variable of the pattern that the grouping would drop with its `SAMPLE`
    /// ([18.2.4.1](https://www.w3.org/TR/sparql11-query/#sparqlGroupAggregate)).
    fn sample_ungrouped(
        &mut self,
        selection: &Selection<'a>,
        pattern: &GraphPattern,
        clauses: &mut Clauses<'a>,
    ) -> Result<()> {
        let order = clauses.order.iter_mut().map(|(OrderExpression::Asc(it) | OrderExpression::Desc(it))| it);
        let reads = variables_mut(clauses.having.iter_mut().chain(order).collect());
        if reads.is_empty() {
            return Ok(());
        }
        let mut dropped = in_scope(pattern);
        for column in &selection.columns {
            dropped.remove(&column.variable);
        }
        for key in &clauses.keys {
            match (&key.expression, key.alias) {
                (_, Some(alias)) => dropped.remove(&Variable::new_unchecked(&alias.text[1..])),
                (Expression::Variable(variable), None) => dropped.remove(variable),
                _ => false,
            };
        }
        let mut samples = HashMap::new();
        for read in reads.into_iter().filter(|read| dropped.contains(*read)) {
            if !samples.contains_key(read) {
                self.limits.count_operators(1)?;
                let (sample, expr) = (self.hidden_variable("aggregate"), read.clone().into());
                let name = AggregateFunction::Sample;
                let aggregate = AggregateExpression::FunctionCall { name, expr, distinct: false };
                self.level.aggregates.push((sample.clone(), aggregate));
                samples.insert(read.clone(), sample);
            }
            *read = samples[read].clone();
        }
        Ok(())
    }

    /// Checks the selection against the variables in scope, and returns those that it projects.
    fn projection(
        &mut self,
        selection: &Selection<'a>,
        is_grouped: bool,
        pattern: &GraphPattern,
        values: Option<&GraphPattern>,
    ) -> Result<Vec<Variable>> {
        let listed: Vec<_> = selection.columns.iter().map(|column| column.variable.clone()).collect();
        let has_aliases = selection.columns.iter().any(|column| column.expression.is_some());
        if !listed.is_empty() && !is_grouped && !has_aliases {
            return Ok(listed);
        }
        let mut scope = in_scope(pattern);
        values.into_iter().for_each(|values| add_to_scope(values, &mut scope));
        if listed.is_empty() {
            // Hidden variables have no position, and are left out.
            let position =
                |variable: Variable| Some((*self.variable_positions.get(variable.as_str())?, variable));
            let mut all: Vec<_> = scope.into_iter().filter_map(position).collect();
            all.sort_unstable();
            self.limits
                .spend(all.iter().map(|(_, name)| size_of::<Variable>() + name.as_str().len()).sum())?;
            return Ok(all.into_iter().map(|(_, variable)| variable).collect());
        }
        for column in &selection.columns {
            let reads = if column.expression.is_some() { &column.reads[..] } else { &[column.token] };
            let is_missing = |read: &&Token<'_>| !scope.contains(&Variable::new_unchecked(&read.text[1..]));
            if is_grouped && let Some(read) = reads.iter().find(is_missing) {
                let message = format!(
                    "{} is neither grouped nor aggregated: add it to GROUP BY, or put it in an aggregate such as \
                     SAMPLE",
                    read.describe()
                );
                return Err(self.tokens.error(read.at, message));
            }
            if column.expression.is_some() && !scope.insert(column.variable.clone()) {
                let message = format!("the SELECT sets {}, which is already in use", column.token.describe());
                return Err(self.tokens.error(column.token.at, message));
            }
        }
        Ok(listed)
    }

    fn with_aliases(
        &mut self,
        mut pattern: GraphPattern,
        columns: impl Iterator<Item = Column<'a>>,
    ) -> Result<GraphPattern> {
        for column in columns {
            if let Some(expression) = column.expression {
                pattern = self.extend(pattern, column.variable, expression)?;
            }
        }
        Ok(pattern)
    }

    fn extend(
        &mut self,
        inner: GraphPattern,
        variable: Variable,
        expression: Expression,
    ) -> Result<GraphPattern> {
        self.limits.stack_operator()?;
        Ok(GraphPattern::Extend { inner: Box::new(inner), variable, expression })
    }

    fn grouped(&mut self, mut pattern: GraphPattern, keys: Vec<Key<'a>>) -> Result<GraphPattern> {
        let has_aliases = keys.iter().any(|key| key.alias.is_some());
        let scope = if has_aliases { in_scope(&pattern) } else { HashSet::new() };
        let mut key_names: HashSet<Variable> = (keys.iter())
            .filter_map(|key| match (&key.expression, key.alias) {
                (Expression::Variable(variable), None) => Some(variable.clone()),
                _ => None,
            })
            .collect();
        let (mut variables, mut renamed) = (Vec::new(), Vec::new());
        for key in keys {
            let variable = match (&key.expression, key.alias) {
                (Expression::Variable(variable), None) => {
                    variables.push(variable.clone());
                    continue;
                }
                (_, None) => self.hidden_variable("key"),
                (_, Some(token)) => {
                    let alias = self.variable_of(token)?;
                    if !key_names.insert(alias.clone()) {
                        let message = format!("GROUP BY names {} twice", token.describe());
                        return Err(self.tokens.error(token.at, message));
                    }
                    // In `GROUP BY (LCASE(?a) AS ?a)`, the aggregates and other keys still read the pattern's
                    // `?a`. The key takes that name only once the groups are made.
                    if scope.contains(&alias) {
                        let hidden = self.hidden_variable("key");
                        renamed.push((alias, hidden.clone()));
                        hidden
                    } else {
                        alias
                    }
                }
            };
            pattern = self.extend(pattern, variable.clone(), key.expression)?;
            variables.push(variable);
        }
        self.limits.stack_operator()?;
        let aggregates = take(&mut self.level.aggregates);
        pattern = GraphPattern::Group { inner: Box::new(pattern), variables, aggregates };
        for (alias, hidden) in renamed {
            pattern = self.extend(pattern, alias, hidden.into())?;
        }
        Ok(pattern)
    }
}

/// The variables that these expressions read, outside the patterns of `EXISTS`.
fn variables_mut(mut unread: Vec<&mut Expression>) -> Vec<&mut Variable> {
    use Expression as E;
    let mut variables = Vec::new();
    while let Some(expression) = unread.pop() {
        match expression {
            E::Variable(variable) | E::Bound(variable) => variables.push(variable),
            _ => unread.extend(crate::operands_mut(expression)),
        }
    }
    variables
}

/// The names of the variables in a piece of a request, including those inside `EXISTS` but not those inside aggregates.
fn unaggregated_variables(text: &str) -> Result<HashSet<&str>> {
    let (mut tokens, mut names) = (Tokens::new(text), HashSet::new());
    // The brackets that are open in an aggregate, counting its own.
    let mut brackets = 0;
    loop {
        let token = tokens.next()?;
        if token.kind == Kind::End {
            return Ok(names);
        } else if brackets > 0 {
            brackets += i32::from(token.is("(")) - i32::from(token.is(")"));
        } else if is_aggregate(token) {
            tokens.require("(")?;
            brackets = 1;
        } else if token.kind == Kind::Variable {
            names.insert(&token.text[1..]);
        }
    }
}
