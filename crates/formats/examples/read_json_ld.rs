//! Reads JSON-LD for `tests/json_ld/compare.py`, which compares the outcome with other processors.
//!
//! A line of input has a document, and then the URL and the text of each remote context, with tabs between them.
//! A line of output has its quads with tabs between them, or `!` and why it was refused. With `--lenient`, each statement
//! that is left out is a `?` among the quads.

use hexad_formats::{BlankNodes, Document, RemoteContext, Sink};
use hexad_model::{Error, Result, TermParts};
use oxrdfio::{JsonLdProfileSet, RdfFormat};

struct Found<'a> {
    quads: Vec<String>,
    remote: &'a [&'a str],
}

impl Sink for Found<'_> {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        self.quads.push(triple.into_iter().chain(graph).map(|term| format!("{} ", term.to_rdf())).collect());
        Ok(())
    }

    fn reserve(&mut self, _: usize) -> Result<()> {
        Ok(())
    }

    fn is_lenient(&self) -> bool {
        std::env::args().any(|argument| argument == "--lenient")
    }

    fn left_out(&mut self, _: Error) {
        self.quads.push("?".into());
    }

    fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        let found = self.remote.chunks(2).find(|pair| pair[0] == url);
        let text = found.ok_or_else(|| Error::Invalid(format!("{url} is unknown")))?[1];
        Ok(RemoteContext { url: url.into(), text: text.into() })
    }
}

fn main() -> Result<()> {
    let format = RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() };
    let document = Document::new(format, Some("http://base/folder/document"), BlankNodes::Fresh(0))?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let fields: Vec<&str> = line.split('\t').collect();
        let mut found = Found { quads: Vec::new(), remote: &fields[1..] };
        match document.read(fields[0].as_bytes(), &mut found) {
            Ok(()) => println!("{}", found.quads.join("\t")),
            Err(error) => println!("!{}", error.to_string().escape_debug()),
        }
    }
    Ok(())
}
