//! Servers that stand in for other people's: for downloads, for a `SERVICE`, and for a proxy.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::thread;

use super::{PATIENCE, PAUSE};

/// Where `LOAD` finds documents.
pub const DOWNLOADS: &str = "127.0.0.1:9879";
/// Where `SERVICE` finds an endpoint.
pub const SERVICE: &str = "127.0.0.1:9880";

/// For `hexad cluster up`, so that the nodes may call these.
pub fn settings() -> [String; 2] {
    [
        format!(r#"--set=http.load_from=["http://{DOWNLOADS}"]"#),
        format!(r#"--set=http.services=["http://{SERVICE}/"]"#),
    ]
}

/// Answers one connection at a time for as long as `work` runs. A connection that fails is its client's concern.
pub fn serve_during<T: Send>(
    listener: &TcpListener,
    answer: impl Fn(TcpStream) -> io::Result<()>,
    work: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    listener.set_nonblocking(true)?;
    thread::scope(|scope| {
        let work = scope.spawn(work);
        while !work.is_finished() {
            let Ok((connection, _)) = listener.accept() else {
                thread::sleep(PAUSE);
                continue;
            };
            connection.set_read_timeout(Some(PATIENCE))?;
            connection.set_write_timeout(Some(PATIENCE))?;
            answer(connection).ok();
        }
        Ok(work.join().expect("clients do not panic"))
    })
}
