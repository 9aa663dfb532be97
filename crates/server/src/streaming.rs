//! The body of an answer that is sent as it is made. If that fails, an invalid line follows, and the connection breaks.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::Version;
use axum::http::request::Parts;
use futures::{StreamExt, stream};
use hexad_log::Warrant;
use tokio::sync::mpsc;

use crate::coding::Compressor;
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::results::{Format, invalid_line};
use crate::sink::Streamed;
use crate::{Problem, Server, guard, revocation};

/// How far a streamed query may run ahead of its client.
const STREAM_CHUNKS_AHEAD: usize = 4;

pub fn is_asked_for(parameters: &mut Parameters, head: &Parts) -> Result<bool, Problem> {
    // `stream` is off by default. With it, rows come as they are found and the answer needs no spool; the gain was
    // not measured. It is off because a failure then comes after the status 200, as a broken connection. Turn it on
    // for a very large answer, in a client that notices that. See journal/result-writers.md.
    let wants_stream = parameters.take_flag("stream")?.unwrap_or(false);
    // HTTP/1.0, which proxies often speak, has no chunks. A stream that broke off would look like a whole one.
    Ok(wants_stream && head.version >= Version::HTTP_11)
}

/// The status line waits for the first chunk, so a request that fails early still gets its proper status.
pub async fn body<F: Future<Output = Result<(), Problem>> + Send + 'static>(
    server: &Server,
    connection: Connection,
    mut compressor: Option<Compressor>,
    mut text: SentText,
    write: impl FnOnce(mpsc::Sender<Streamed>) -> F,
) -> Result<Body, Problem> {
    let (client, mut receiver) = mpsc::channel(STREAM_CHUNKS_AHEAD);
    let (busy, whole) = (connection.busy(), Box::pin(write(client.clone())));
    let task = server.node.env().tasks.spawn(Warrant::scope(Warrant::current(), async move {
        let _busy = busy;
        if let Err(problem) = guard::or_problem(whole).await.flatten() {
            let _ = client.send(Streamed::Failed(problem)).await;
        }
    }));
    let first = match receiver.recv().await {
        Some(Streamed::Failed(problem)) => return Err(problem),
        first => first.ok_or_else(Problem::panicked)?,
    };
    // The body owns the task, so a client that hangs up cancels the request.
    let rest = stream::unfold((receiver, task), async |(mut receiver, task)| {
        Some((receiver.recv().await?, (receiver, task)))
    });
    let check_rights = revocation::watch(&server.node, Warrant::current());
    let chunks = stream::iter([first]).chain(rest).flat_map(move |piece| {
        let piece = check_rights().map_or_else(|refusal| Streamed::Failed(refusal.into()), |()| piece);
        let (chunk, last, failed) = match piece {
            Streamed::Chunk(chunk) => (chunk, false, false),
            Streamed::Last(chunk) => (chunk, true, false),
            Streamed::Failed(problem) => (text.invalid_end(&problem.detail).into_bytes(), false, true),
        };
        text.follow(&chunk);
        let chunk =
            if let Some(compressor) = &mut compressor { compressor.compress(&chunk, last) } else { chunk };
        let broken = stream::iter(failed.then(|| connection.clone())).then(async |connection| {
            connection.hang_up().after_flushing();
            std::future::pending().await
        });
        stream::iter([Ok::<_, Infallible>(chunk)]).chain(broken)
    });
    Ok(Body::from_stream(chunks))
}

/// Where the text so far has stopped. A chunk may end within a cell, of which the invalid line must not become a part.
#[derive(Default)]
pub struct SentText {
    /// Only the strings of CSV can hold a line break. In the other formats, one within a string is an error itself.
    is_csv: bool,
    is_in_quotes: bool,
    is_in_line: bool,
}

impl SentText {
    pub fn of(format: Format) -> Self {
        Self { is_csv: matches!(format, Format::Csv), ..Self::default() }
    }

    fn follow(&mut self, chunk: &[u8]) {
        self.is_in_quotes ^= self.is_csv && chunk.iter().fold(false, |is_odd, byte| is_odd ^ (*byte == b'"'));
        self.is_in_line = chunk.last().map_or(self.is_in_line, |byte| *byte != b'\n');
    }

    fn invalid_end(&self, reason: &str) -> String {
        let closing = match (self.is_in_quotes, self.is_in_line) {
            (true, _) => "\"\n",
            (false, true) => "\n",
            (false, false) => "",
        };
        format!("{closing}{}", invalid_line(reason))
    }
}

#[test]
fn csv_that_is_cut_anywhere_ends_in_a_string_that_is_never_closed() {
    let whole = "a,b\r\nplain,\"two\nlines, \"\"quoted\"\"\"\r\n";
    for cut in 0..=whole.len() {
        let mut text = SentText::of(Format::Csv);
        whole.as_bytes()[..cut].chunks(3).for_each(|chunk| text.follow(chunk));
        let sent = format!("{}{}", &whole[..cut], text.invalid_end("why"));
        let rows = sent.strip_suffix(&invalid_line("why")).unwrap();
        assert!(rows.is_empty() || rows.ends_with('\n'), "{sent:?}");
        assert_eq!(rows.matches('"').count() % 2, 0, "{sent:?}");
    }
}
