//! A server may close a connection that it has kept just as the next request arrives on it.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use hexad_tests::Cluster;

/// Each connection has a thread, since a pool may open one that it does not use for a while.
fn forgetful_server(read_bytes: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            std::thread::spawn(move || answer_once(&socket, read_bytes));
        }
    });
    url
}

/// Closes the connection once it has read up to `read_bytes` of the second request. If some are left, that is a reset.
fn answer_once(mut socket: &TcpStream, read_bytes: usize) -> io::Result<usize> {
    let (mut reader, mut request) = (BufReader::new(socket), String::new());
    while reader.read_line(&mut request)? > "\r\n".len() {}
    let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
    let path = request.split(' ').nth(1).ok_or(io::ErrorKind::UnexpectedEof)?;
    let (head, body) = match path {
        "/sparql" => (
            "200 OK\r\nContent-Type: application/sparql-results+json".to_owned(),
            r#"{"head":{},"results":{"bindings":[{"o":{"type":"literal","value":"remote"}}]}}"#,
        ),
        "/data.jsonld" => {
            ("200 OK".to_owned(), r#"{"@context":"/moved/context","@id":"urn:s","p":"loaded"}"#)
        }
        "/context" => {
            ("200 OK\r\nContent-Type: application/ld+json".to_owned(), r#"{"@context":{"p":"urn:p"}}"#)
        }
        _ => (format!("302 Found\r\nLocation: {}", path.strip_prefix("/moved").unwrap()), ""),
    };

    write!(socket, "HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())?;
    socket.read(&mut vec![0; read_bytes])
}

#[test]
fn a_service_is_asked_again_on_a_new_connection() {
    let endpoints = [1, 1 << 16].map(|read_bytes| format!("{}/sparql", forgetful_server(read_bytes)));
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    let ask_often = |endpoint: &str| {
        for silent in ["", "SILENT"].repeat(5) {
            let query = format!("SELECT ?o {{ SERVICE {silent} <{endpoint}> {{ <a> <p> ?o }} }}");
            assert_eq!(cluster.select(1, &query), [["\"remote\""]]);
        }
    };
    // With several at once, the next connection in the pool is as stale as the first.
    std::thread::scope(|scope| {
        for endpoint in endpoints.iter().cycle().take(6) {
            scope.spawn(|| ask_often(endpoint));
        }
    });
}

#[test]
fn a_redirect_of_a_document_or_its_context_takes_a_new_connection() {
    let web = forgetful_server(1 << 16);
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}/']")).start();
    for silent in ["SILENT", ""].repeat(5) {
        cluster.update(1, &format!("CLEAR DEFAULT; LOAD {silent} <{web}/moved/data.jsonld>")).ok();
        assert_eq!(cluster.select(1, "SELECT ?o { ?s ?p ?o }"), [["\"loaded\""]]);
    }
}
