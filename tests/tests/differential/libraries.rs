//! The second opinions: spareval, in this process, and Apache Jena, which has a parser of its own.

use std::io::{BufRead, BufReader, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail};
use hexad_tests::answers::{Answer, data_block};
use oxrdf::{Dataset, GraphName};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::Query;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Library {
    Spareval,
    Jena,
}

pub struct Libraries {
    jena: Option<Jena>,
}

impl Libraries {
    pub fn start() -> Result<Self> {
        Ok(Self {
            jena: std::env::var("HEXAD_JENA").ok().map(|class_path| Jena::start(&class_path)).transpose()?,
        })
    }

    pub fn present(&self) -> Vec<Library> {
        [Library::Spareval].into_iter().chain(self.jena.as_ref().map(|_| Library::Jena)).collect()
    }

    /// `None` if Jena throws, as it does on `TZ` of an IRI, and on `(?a + 1 AS ?a)` where `?a` is not in scope;
    /// or if spareval panics, as its sort can on terms that its own order does not rank consistently.
    pub fn answer(
        &mut self,
        library: Library,
        text: &str,
        query: &Query,
        store: &Dataset,
    ) -> Result<Option<Answer>> {
        match library {
            Library::Spareval => catch_unwind(AssertUnwindSafe(|| spareval(query, store))).ok().transpose(),
            Library::Jena => self.jena.as_mut().context("Jena is not running")?.query(text, store),
        }
    }
}

fn spareval(query: &Query, store: &Dataset) -> Result<Answer> {
    Ok(match QueryEvaluator::new().without_optimizations().prepare(query).execute(store)? {
        QueryResults::Boolean(value) => Answer::of_boolean(value),
        QueryResults::Solutions(rows) => {
            Answer(rows.map(|row| Ok(Answer::solution(&row?))).collect::<Result<_>>()?)
        }
        QueryResults::Graph(triples) => {
            let quads = triples.map(|triple| Ok(triple?.in_graph(GraphName::DefaultGraph)));
            Answer::of_quads(quads.collect::<Result<std::collections::HashSet<_>>>()?)
        }
    })
}

/// `Jena.java`, running. It ends when its input is closed.
struct Jena {
    process: Child,
    output: BufReader<ChildStdout>,
    store: Dataset,
    _folder: tempfile::TempDir,
}

impl Jena {
    fn start(class_path: &str) -> Result<Self> {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/differential/Jena.java");
        let mut command = Command::new("java");
        let folder = tempfile::tempdir()?;
        let class_path = format!("{}:{class_path}", folder.path().display());
        command.args(["-XX:ActiveProcessorCount=2", "-Xmx1g", "-cp", &class_path, source]).arg(folder.path());
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("starting java")?;
        let output = BufReader::new(process.stdout.take().context("no output")?);
        Ok(Self { process, output, store: Dataset::new(), _folder: folder })
    }

    fn query(&mut self, query: &str, store: &Dataset) -> Result<Option<Answer>> {
        let input = self.process.stdin.as_mut().context("no input")?;
        if self.store != *store {
            self.store = store.clone();
            writeln!(input, "data {}", data_block(store).replace('\n', " "))?;
        }
        writeln!(input, "query {query}")?;
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        match line.split_once(' ') {
            Some(("error", _)) => Ok(None),
            Some((media_type, body)) => Answer::parse(media_type, body.as_bytes()).map(Some),
            None => bail!("Jena has stopped"),
        }
    }
}

impl Drop for Jena {
    fn drop(&mut self) {
        // Waiting closes its input first.
        self.process.wait().ok();
    }
}
