//! [JSON-LD](https://www.w3.org/TR/json-ld11/), parsed by `oxjsonld`.
//!
//! That library holds a whole JSON object, and all the quads in it, before it gives any out, and it counts nothing.
//! So a document is cut into pieces, each a few members of its top array or of its `@graph`, and each piece is given
//! to the library as a document of its own. The [`cost`] of a piece is worked out and reserved first.
//!
//! The specification drops a triple with an invalid IRI without a word. Here that is an error, as in the other syntaxes.

mod cost;
mod departures;
mod pieces;
mod unmapped;

use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};

use hexad_model::{Error, Result, TermParts};
use oxiri::Iri;
use oxjsonld::{JsonLdParser, JsonLdRemoteDocument};
use oxrdf::{BlankNodeRef, Quad};

use self::cost::RemoteContexts;
use self::departures::Departures;
use self::pieces::Piece;
use crate::document::{check_quad, parts_of};
use crate::meter::Meter;

pub(crate) fn read(text: impl Read, base: Option<Iri<String>>, mut meter: Meter<'_>) -> Result<()> {
    let mut remote = RemoteContexts::default();
    let (mut has_quads, mut is_plain_json) = (false, false);
    pieces::cut(text, &mut meter, |piece, meter| {
        let mut departures = Departures::default();
        base.iter().for_each(|base| departures.note_base(base));
        let cost = cost::of(piece, base.as_ref(), &mut remote, &mut departures, meter)?;
        meter.work(cost.work_bytes)?;
        meter.hold_briefly(cost.memory_bytes)?;
        is_plain_json |= cost.is_plain_json;
        has_quads |= parse(piece, base.as_ref(), &remote, &departures, meter)?;
        Ok(cost.context_bytes)
    })?;
    if is_plain_json && !has_quads {
        // Taking it for an empty document would let any JSON at all empty a graph.
        return Err(Error::Invalid(
            "this JSON gives no triple, since it has no @context that maps its keys to IRIs".into(),
        ));
    }
    Ok(())
}

/// Gives whether the piece has any quad.
fn parse(
    piece: &Piece,
    base: Option<&Iri<String>>,
    remote: &RemoteContexts,
    departures: &Departures,
    meter: &mut Meter<'_>,
) -> Result<bool> {
    // The library's lenient mode shows the invalid terms. But it also gives what is under a key that no context maps,
    // which is not part of the graph. So it only finds the problems, and the strict mode then gives the quads.
    let mut has_left_out = false;
    for_each_quad(JsonLdParser::new().lenient(), piece, base, remote, |quad| match check_written(quad) {
        _ if !quad.predicate.as_str().contains(':') => {
            departures
                .keys
                .check_unmapped(quad.predicate.as_str())
                .map_err(|problem| piece.error(problem))?;
            meter.work(quad.predicate.as_str().len())
        }
        // The strict mode would also drop the valid triples of a node under such a property.
        Err(_) if quad.predicate.as_str().starts_with("_:") && !quad.object.is_literal() => {
            Err(piece.error("hexad cannot read a node under a property that is a blank node"))
        }
        Err(problem) => {
            has_left_out = true;
            meter.leave_out(piece.error(problem))
        }
        Ok(()) => meter.work(quad.predicate.as_str().len()),
    })?;
    let mut has_quads = has_left_out;
    for_each_quad(JsonLdParser::new(), piece, base, remote, |quad| {
        let (triple, graph) = parts_of(quad);
        has_quads = true;
        departures.check_quad(quad).map_err(|problem| piece.error(problem))?;
        match check_quad(triple, graph) {
            Ok(()) => meter.emit(triple, graph),
            Err(_) if has_left_out => Ok(()),
            Err(problem) => meter.leave_out(piece.error(problem)),
        }
    })?;
    Ok(has_quads)
}

/// Fails for a quad that is invalid, or that the library's strict mode would drop.
fn check_written(quad: &Quad) -> Result<()> {
    let (mut triple, graph) = parts_of(quad);
    let language;
    if let TermParts::Tagged { value, language: written } = triple[2] {
        language = written.to_ascii_lowercase();
        triple[2] = TermParts::Tagged { value, language: &language };
    }
    for term in triple.into_iter().chain(graph) {
        if let TermParts::Blank(label) = term {
            BlankNodeRef::new(label)
                .map_err(|_| Error::Invalid(format!("_:{label:.200} is not a blank node label")))?;
        }
    }
    check_quad(triple, graph)
}

fn for_each_quad(
    parser: JsonLdParser,
    piece: &Piece,
    base: Option<&Iri<String>>,
    remote: &RemoteContexts,
    mut take: impl FnMut(&Quad) -> Result<()>,
) -> Result<()> {
    let parser = base.into_iter().try_fold(parser, |parser, base| parser.with_base_iri(base.as_str()));
    let parser = parser.map_err(|error| Error::Invalid(format!("the base is not an IRI: {error}")))?;
    let contexts = remote.documents.clone();
    let mut quads = parser.for_slice(&piece.text).with_load_document_callback(move |url, _| {
        let context = contexts.get(url).ok_or("it is named in a way that hexad cannot follow")?;
        Ok(JsonLdRemoteDocument { document: context.text.clone(), document_url: context.url.clone() })
    });
    // The library asserts much about the order of its own events, and a document must not be able to crash a node.
    let mut next = || {
        catch_unwind(AssertUnwindSafe(|| quads.next())).map_err(|_| piece.error("it is not valid JSON-LD"))
    };
    while let Some(quad) = next()? {
        take(&quad.map_err(|error| piece.error(error))?)?;
    }
    Ok(())
}
