//! Reads [JSON-LD 1.1](https://www.w3.org/TR/json-ld11/), by the specification's own algorithms. Unlike the libraries, it
//! counts its memory and work, so that no document can take more than it is given.
//!
//! ```text
//! pieces       cuts a long document into short ones, since an object's keys can come in any order
//! json         the tree of one piece
//! context      the active context, and the expansion of IRIs
//! definition   what one entry of a context says of its term
//! expansion    from that tree to one of nodes, lists and literals, which needs no context
//! to_rdf       the quads of those
//! literals     the lexical forms of numbers and of JSON literals
//! ```
//!
//! The specification drops a triple with an invalid IRI without a word. Here that is an error, as in the other syntaxes.

mod context;
mod definition;
mod expansion;
mod json;
mod literals;
mod pieces;
mod to_rdf;

use std::io::Read;
use std::rc::Rc;

use hexad_model::{Error, Result};
use oxiri::Iri;

use self::context::{ActiveContext, RemoteContexts};
use self::expansion::{Expander, Keys};
use self::json::Json;
use self::to_rdf::{Tally, Walk};
use crate::meter::Meter;

/// JSON may be nested this deep. Reading it recurses, on a thread's ordinary stack.
const DEPTH_MAX: usize = 100;

pub(crate) fn read(text: impl Read, base: Option<Iri<String>>, mut meter: Meter<'_>) -> Result<()> {
    let (base, mut remote, mut tally) = (base.map(Rc::new), RemoteContexts::default(), Tally::default());
    let mut keys = Keys::default();
    pieces::cut(text, &mut meter, |piece, meter| {
        let (tree, tree_bytes) = Json::parse(&piece.text, meter, &|problem| piece.lines.error(problem))?;
        let mut context = ActiveContext::new(base.clone(), piece.lines, &mut remote, meter);
        let items = Expander { context: &mut context, keys: &mut keys }.document(&tree)?;
        Walk { context: &mut context, tally: &mut tally }.graph(&items, None)?;
        let context_bytes = context.finish();
        meter.release(tree_bytes);
        Ok(context_bytes)
    })?;
    let is_plain_json = keys.has_unknown && !keys.has_known;
    if !tally.has_statements
        && (is_plain_json || (keys.has_unknown || keys.has_known) && meter.replaces_graph())
    {
        // Taking it for an empty document would let any JSON at all, such as a server's error, empty a graph.
        return Err(Error::Invalid(
            "this JSON gives no triple; check that it is the right file, and that a @context maps its keys to IRIs"
                .into(),
        ));
    }
    Ok(())
}
