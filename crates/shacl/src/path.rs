//! [Property paths](https://www.w3.org/TR/shacl/#property-paths), as a query and as a report spell them.

use oxrdf::TermRef;
use oxrdf::vocab::rdf;

use crate::graph::{Graph, Reading, local_name};

/// Parts that are shared count each time, so this also ends a path that contains itself.
const PARTS_MAX: usize = 200;

pub(crate) struct Path {
    pub sparql: String,
    pub turtle: String,
    /// Whether it leads from any node to itself.
    pub has_zero_steps: bool,
}

impl Path {
    pub fn read<'a>(graph: &Graph<'a>, node: TermRef<'a>) -> Reading<Self> {
        Self::read_part(graph, node, &mut 0)
    }

    fn read_part<'a>(graph: &Graph<'a>, node: TermRef<'a>, parts: &mut usize) -> Reading<Self> {
        *parts += 1;
        if *parts > PARTS_MAX {
            return Err(format!("its path contains itself, or has over {PARTS_MAX} parts"));
        }
        if node.is_named_node() && node != rdf::NIL.into() {
            return Ok(Self { sparql: node.to_string(), turtle: node.to_string(), has_zero_steps: false });
        }
        if !graph.objects(node, rdf::FIRST).is_empty() {
            return Self::read_list(graph, node, "/", parts);
        }
        let operators =
            graph.about(node).iter().filter_map(|&(name, value)| Some((local_name(name)?, value)));
        let [(operator, operand)] = Vec::from_iter(operators)[..] else { return Err(malformed()) };
        let (before, after) = match operator {
            "alternativePath" => ("", ""),
            "inversePath" => ("^", ""),
            "zeroOrMorePath" => ("", "*"),
            "oneOrMorePath" => ("", "+"),
            "zeroOrOnePath" => ("", "?"),
            _ => return Err(malformed()),
        };
        let inner = match operator {
            "alternativePath" => Self::read_list(graph, operand, "|", parts)?,
            _ => Self::read_part(graph, operand, parts)?,
        };
        Ok(Self {
            sparql: format!("({before}{}{after})", inner.sparql),
            turtle: format!("[ sh:{operator} {} ]", inner.turtle),
            has_zero_steps: inner.has_zero_steps || matches!(after, "*" | "?"),
        })
    }

    fn read_list<'a>(
        graph: &Graph<'a>,
        list: TermRef<'a>,
        operator: &str,
        parts: &mut usize,
    ) -> Reading<Self> {
        let members = graph.list(list)?.into_iter().map(|member| Self::read_part(graph, member, parts));
        let members = members.collect::<Reading<Vec<_>>>()?;
        if members.is_empty() {
            return Err(malformed());
        }
        let spell = |of: fn(&Self) -> &str, between| {
            format!("({})", Vec::from_iter(members.iter().map(of)).join(between))
        };
        let without_steps = members.iter().filter(|it| it.has_zero_steps).count();
        Ok(Self {
            sparql: spell(|it| &it.sparql, operator),
            turtle: spell(|it| &it.turtle, " "),
            has_zero_steps: without_steps >= if operator == "|" { 1 } else { members.len() },
        })
    }
}

fn malformed() -> String {
    "its sh:path is malformed".into()
}
