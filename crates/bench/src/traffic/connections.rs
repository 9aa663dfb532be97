//! Kept-alive HTTP/1.1 connections to one server, each carrying one request at a time, so that a big answer
//! never stands in front of a small one.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, HOST, HeaderValue};
use hyper::{HeaderMap, Request, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::{OnceCell, Semaphore};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

type Sender = SendRequest<Full<Bytes>>;

pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub length_bytes: u64,
    /// Empty after a success, unless it was asked for. In pieces, so that nothing is copied while timing.
    pub body: Vec<Bytes>,
}

pub struct Connections {
    host: String,
    port: u16,
    authority: HeaderValue,
    tls: Option<TlsConnector>,
    /// By the address that they were opened from, where one was chosen.
    idle: Mutex<FxHashMap<Option<Ipv4Addr>, Vec<Sender>>>,
    permits: Semaphore,
    /// Set once a token may be sent.
    checked_scheme: OnceCell<()>,
}

impl Connections {
    pub fn new(url: &Uri, limit: usize, authorities: Option<&Path>) -> Result<Connections> {
        let (tls, usual_port) = match url.scheme_str() {
            Some("http") => (None, 80),
            Some("https") => (Some(tls_connector(authorities)?), 443),
            _ => bail!("{url} does not begin with http:// or https://"),
        };
        let authority = url.authority().with_context(|| format!("{url} has no host"))?;
        Ok(Connections {
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(usual_port),
            authority: authority.as_str().parse()?,
            tls,
            idle: Mutex::default(),
            permits: Semaphore::new(limit),
            checked_scheme: OnceCell::new(),
        })
    }

    /// Returns once the last byte has come. Dropping the future hangs up. The request must be safe to repeat.
    pub async fn send(
        &self,
        from: Option<Ipv4Addr>,
        request: Request<Full<Bytes>>,
        keep_body: bool,
    ) -> Result<Reply> {
        if request.headers().contains_key(AUTHORIZATION) {
            self.checked_scheme.get_or_try_init(|| Box::pin(self.check_scheme(request.uri().path()))).await?;
        }
        self.exchange(from, request, keep_body).await
    }

    async fn check_scheme(&self, path: &str) -> Result<()> {
        if self.tls.is_some()
            || self.host == "localhost"
            || self.host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        {
            return Ok(());
        }
        let probe = |path| async move {
            Ok(self.exchange(None, Request::get(path).body(Full::default())?, false).await?.status)
        };
        crate::check_plain_http(&self.host, path, probe).await
    }

    async fn exchange(
        &self,
        from: Option<Ipv4Addr>,
        mut request: Request<Full<Bytes>>,
        keep_body: bool,
    ) -> Result<Reply> {
        request.headers_mut().insert(HOST, self.authority.clone());
        let _permit = self.permits.acquire().await?;
        // A server may close an idle connection just as we use it. That is no failure of the request.
        let reused = match self.take_idle(from).await {
            Some(mut sender) => sender.send_request(request.clone()).await.ok().map(|head| (sender, head)),
            None => None,
        };
        let (sender, response) = match reused {
            Some(exchange) => exchange,
            None => {
                let mut sender = self.connect(from).await?;
                let response = sender.send_request(request).await?;
                (sender, response)
            }
        };
        let (head, mut body) = response.into_parts();
        let mut reply =
            Reply { status: head.status, headers: head.headers, length_bytes: 0, body: Vec::new() };
        let mut decoder = Decoder::for_reply(&reply.headers)?;
        while let Some(frame) = body.frame().await {
            let Ok(piece) = frame?.into_data() else { continue };
            let piece = decoder.decode(piece)?;
            reply.length_bytes += piece.len() as u64;
            if keep_body || !reply.status.is_success() {
                reply.body.push(piece);
            }
        }
        self.idle.lock().entry(from).or_default().push(sender);
        Ok(reply)
    }

    async fn take_idle(&self, from: Option<Ipv4Addr>) -> Option<Sender> {
        loop {
            let mut sender = self.idle.lock().get_mut(&from)?.pop()?;
            if sender.ready().await.is_ok() {
                return Some(sender);
            }
        }
    }

    /// The server's address, if it can be reached from any address in 127.0.0.0/8.
    pub async fn loopback_address(&self) -> Result<SocketAddr> {
        let mut addresses = lookup_host((self.host.as_str(), self.port)).await?;
        let found = addresses.find(|address| address.is_ipv4() && address.ip().is_loopback());
        found.with_context(|| format!("{} is not in 127.0.0.0/8", self.host))
    }

    async fn dial(&self, from: Option<Ipv4Addr>) -> Result<TcpStream> {
        let Some(from) = from else { return Ok(TcpStream::connect((self.host.as_str(), self.port)).await?) };
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into()).with_context(|| format!("cannot send from {from}"))?;
        Ok(socket.connect(self.loopback_address().await?).await?)
    }

    async fn connect(&self, from: Option<Ipv4Addr>) -> Result<Sender> {
        let connected = self.dial(from).await;
        let socket = connected.with_context(|| format!("cannot connect to {}:{}", self.host, self.port))?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                speak_http(tls.connect(ServerName::try_from(self.host.clone())?, QuickAck(socket)).await?)
                    .await
            }
            None => speak_http(QuickAck(socket)).await,
        }
    }
}

/// Undoes a reply's `Content-Encoding`, piece by piece.
enum Decoder {
    Plain,
    Gzip(Box<flate2::write::GzDecoder<Vec<u8>>>),
    Zstd(Box<zstd::stream::write::Decoder<'static, Vec<u8>>>),
}

impl Decoder {
    fn for_reply(headers: &HeaderMap) -> Result<Self> {
        Ok(match headers.get(CONTENT_ENCODING).map(HeaderValue::as_bytes) {
            Some(b"gzip") => Self::Gzip(Box::new(flate2::write::GzDecoder::new(Vec::new()))),
            Some(b"zstd") => Self::Zstd(Box::new(zstd::stream::write::Decoder::new(Vec::new())?)),
            _ => Self::Plain,
        })
    }

    fn decode(&mut self, piece: Bytes) -> io::Result<Bytes> {
        let decoded = match self {
            Self::Plain => return Ok(piece),
            Self::Gzip(it) => it.write_all(&piece).and_then(|()| it.flush()).map(|()| it.get_mut())?,
            Self::Zstd(it) => it.write_all(&piece).and_then(|()| it.flush()).map(|()| it.get_mut())?,
        };
        Ok(std::mem::take(decoded).into())
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Sender> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    // It ends when the sender is dropped, and its errors reach the request.
    tokio::spawn(connection);
    Ok(sender)
}

fn tls_connector(authorities: Option<&Path>) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match authorities {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read certificates from {}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without CMake")]
    let provider = Arc::new(crypto::ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(TlsConnector::from(Arc::new(config)))
}

/// Acknowledges what it reads at once. A server that leaves Nagle's algorithm on would otherwise wait 40 ms
/// for our delayed acknowledgement, between its header and its body. Linux forgets the option as the
/// conversation goes on, so it is set after every read; that also sends an acknowledgement that is pending.
struct QuickAck(TcpStream);

impl AsyncRead for QuickAck {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_read(cx, buffer))?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.0).set_tcp_quickack(true)?;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for QuickAck {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
