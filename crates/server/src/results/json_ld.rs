//! Triples as JSON-LD, through `oxrdfio`.

use std::io::{self, Write};
use std::sync::Arc;

use hexad_model::Result;
use oxrdf::TripleRef;
use oxrdfio::{JsonLdProfileSet, RdfFormat, RdfSerializer, WriterQuadSerializer};
use parking_lot::Mutex;

use super::inexpressible;

pub struct JsonLdWriter {
    serializer: Box<WriterQuadSerializer<SharedBuffer>>,
    written: SharedBuffer,
}

/// The serializer keeps its writer to itself until it ends, and we need its output as it goes.
#[derive(Clone, Default)]
struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl JsonLdWriter {
    pub fn new() -> Self {
        let format = RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() };
        let written = SharedBuffer::default();
        Self { serializer: Box::new(RdfSerializer::from_format(format).for_writer(written.clone())), written }
    }

    pub fn write(&mut self, triple: TripleRef<'_>, out: &mut Vec<u8>) -> Result<()> {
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

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
