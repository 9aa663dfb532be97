//! Triples through `oxrdfio`, for the syntaxes that are not line after line.

use std::io::{self, Write};
use std::sync::Arc;

use hexad_model::{Error, Result, TermRef};
use oxrdf::{NamedOrBlankNodeRef, TermRef as Rdf, TripleRef};
use oxrdfio::{RdfFormat, RdfSerializer, WriterQuadSerializer};
use parking_lot::Mutex;

pub struct LibraryWriter {
    serializer: Box<WriterQuadSerializer<SharedBuffer>>,
    written: SharedBuffer,
}

/// The serializer keeps its writer to itself until it ends, and we need its output as it goes.
#[derive(Clone, Default)]
struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl LibraryWriter {
    pub fn new(format: RdfFormat) -> Self {
        let written = SharedBuffer::default();
        Self { serializer: Box::new(RdfSerializer::from_format(format).for_writer(written.clone())), written }
    }

    pub fn write<'a>(
        &mut self,
        row: impl Iterator<Item = Option<TermRef<'a>>>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let triple =
            triple(row).ok_or_else(|| Error::Internal("a constructed row is not a triple".into()))?;
        self.serializer.serialize_triple(triple).map_err(inexpressible)?;
        out.append(&mut self.written.0.lock());
        Ok(())
    }

    pub fn end(self, out: &mut Vec<u8>) -> Result<()> {
        self.serializer.finish().map_err(inexpressible)?;
        out.append(&mut self.written.0.lock());
        Ok(())
    }
}

fn triple<'a>(row: impl Iterator<Item = Option<TermRef<'a>>>) -> Option<TripleRef<'a>> {
    let mut terms = row.flatten().map(TermRef::to_rdf);
    let subject: NamedOrBlankNodeRef<'_> = match terms.next()? {
        Rdf::NamedNode(iri) => iri.into(),
        Rdf::BlankNode(blank) => blank.into(),
        Rdf::Literal(_) => return None,
    };
    let Rdf::NamedNode(predicate) = terms.next()? else { return None };
    Some(TripleRef::new(subject, predicate, terms.next()?))
}

fn inexpressible(error: io::Error) -> Error {
    Error::Invalid(format!("the format asked for cannot hold this answer ({error}); Turtle can"))
}

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
