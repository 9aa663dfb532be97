//! Adds a request's documents to the fingerprint of its [key](crate::idempotency).

use std::io::{self, BufRead, BufReader, Read};

use hexad_model::Error;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Server;
use crate::documents::{UntilAbandoned, WINDOW_BYTES_MAX};
use crate::long_documents::text_bytes_max;
use crate::spool::Contents;

const READ_BYTES_AT_ONCE: usize = 64 << 10;

/// Hashes each of the `parts` with its length. One that is a compressed file counts as its text, if it `may_decompress`.
pub async fn with_parts(
    server: &Server,
    mut hasher: Box<Xxh3Default>,
    parts: Vec<Contents>,
    may_decompress: bool,
) -> Result<u64, Error> {
    let (env, abandoned) = (server.node.env(), CancellationToken::new());
    let _abandon = abandoned.clone().drop_guard();
    let turn = server.document_threads.clone().acquire_owned().await;
    let hash = move || {
        let _turn = turn;
        for stored in parts {
            let bytes_max = text_bytes_max(stored.len_bytes());
            let bytes = || BufReader::with_capacity(READ_BYTES_AT_ONCE, stored.clone());
            let text = || {
                let stored = UntilAbandoned { rest: bytes(), abandoned: abandoned.clone() };
                hexad_formats::decompress("", stored, WINDOW_BYTES_MAX).map(|text| text.take(bytes_max))
            };
            // A file that is damaged, or expands too much, is refused when it is parsed.
            let text_bytes = (may_decompress && hexad_formats::is_compressed(bytes().fill_buf()?))
                .then(|| io::copy(&mut text().ok()?, &mut io::sink()).ok())
                .flatten()
                .filter(|&len| len < bytes_max);
            hasher.update(&text_bytes.unwrap_or(stored.len_bytes()).to_le_bytes());
            let mut source = if text_bytes.is_some() { text()?.into_inner() } else { Box::new(bytes()) };
            let mut buffer = vec![0; READ_BYTES_AT_ONCE];
            while let len @ 1.. = source.read(&mut buffer)? {
                hasher.update(&buffer[..len]);
            }
        }
        Ok(hasher.digest())
    };
    env.tasks.blocking(hash).await.map_err(|error: io::Error| Error::Exhausted(error.to_string()))
}
