//! A web server for nodes and commands to call. It writes bare HTTP, so that it can misbehave.

use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};

pub struct Visit {
    pub path: String,
    /// The request line, and the lines of the headers.
    pub head: Vec<String>,
    pub body: Vec<u8>,
    pub socket: TcpStream,
}

/// Takes one request at a time, until the process ends. Gives its URL.
pub fn web_server(reply: impl FnMut(Visit) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().filter_map(read).for_each(reply));
    url
}

fn read(socket: TcpStream) -> Option<Visit> {
    let mut reader = BufReader::new(&socket);
    let head: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    Some(Visit { path: head.first()?.split(' ').nth(1)?.to_owned(), head, body, socket })
}
