//! Reads RDF documents. `hexad load`, `hexad restore`, the Graph Store Protocol and `LOAD` all come here, so
//! they accept the same documents and take them to mean the same.
//!
//! Whatever the document, a reader keeps three rules:
//!
//! - Every term that it gives out is valid, as [`hexad_model::TermParts::check`] defines it.
//! - It leaves nothing out. What it cannot read is an error, and so is a document that is cut off, wherever
//!   the syntax lets that be seen. Only a lenient sink has invalid statements left out, and it is told of each.
//! - It asks its [`Sink`] before it takes memory, and its work is at most a fixed multiple of the text's length.
//!
//! ```text
//! compression    gzip, zstd, xz and bzip2, found from the first bytes; `windows` tells what they will allocate
//! lines, plain   N-Triples and N-Quads, in blocks that can be parsed in parallel
//!                `broken_statements` tells when a lenient reader would take a piece of one for a statement
//! turtle         Turtle and TriG
//! xml, rdf_xml   XML with its encodings, entities and namespaces; and the grammar of RDF/XML on top of it
//! xml_results    the answers of `SERVICE` endpoints in XML, whose terms are left to the caller to check
//! dump_marks     the first and last lines of hexad's own dumps, without which they are refused
//! json_ld        JSON-LD 1.1, in pieces; `places` limits where its contexts come from
//! file_version   tells whether a file has changed while it was read
//! foreign        names the formats that cannot be read
//! holes          refuses the zero bytes of an unfinished download
//! meter          counts memory and work for all of them
//! ```

mod broken_statements;
mod compression;
mod document;
mod dump_marks;
mod file_version;
mod foreign;
mod holes;
mod json_ld;
mod lines;
mod meter;
mod places;
mod plain;
mod rdf_xml;
mod turtle;
mod unmapped_keys;
mod windows;
mod xml;
mod xml_results;

pub use compression::{decompress, decompress_reserving, extension, format_of_name, is_compressed};
pub use document::{BlankNodes, Document, RemoteContext, Sink, table_text};
pub use dump_marks::{
    DUMP_BEGINS, DUMP_CONTINUES, DumpHead, dump_checksum, dump_ends, dump_of_backup, dump_of_commit,
    with_dump_line,
};
pub use file_version::FileVersion;
pub use foreign::refuse_by_name;
pub use holes::refuse_hole_in_update;
pub use lines::{Block, Blocks};
pub use places::{CONTEXT_MEDIA_TYPES, alternate_context, is_within};
pub use unmapped_keys::UnmappedKeys;
pub use xml::{encoding_named, in_declared_charset, is_latin1};
pub use xml_results::read_xml_solutions;
