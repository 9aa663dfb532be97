//! Fetches the JSON-LD contexts that documents refer to, from the places that the user has allowed.
//!
//! A document may come from anybody, and must not make this command read other files or call other servers.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hexad_formats::{CONTEXT_MEDIA_TYPES, RemoteContext, alternate_context, is_within};
use hexad_model::{Error, Result};
use parking_lot::Mutex;
use reqwest::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, LINK, LOCATION};
use reqwest::{Client, StatusCode, Url, redirect};
use rustc_hash::FxHashMap;

use crate::settings::Settings;

const CONTEXT_BYTES_MAX: usize = 8 << 20;
/// Thousands of files may name the same context, which is then fetched once.
const CACHED_BYTES_MAX: usize = 16 << 20;
const REDIRECTS_MAX: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Reads a URL, or the path of a file or a folder.
pub(crate) fn parse_place(place: &str) -> Result<Url, String> {
    match Url::parse(place) {
        Ok(url) if ["file", "http", "https"].contains(&url.scheme()) => Ok(url),
        _ => {
            // Like a document's own URL, it has `..` removed, and links are not followed.
            let url = std::path::absolute(place).ok().and_then(|path| Url::from_file_path(path).ok());
            url.and_then(|url| Url::parse(url.as_str()).ok())
                .ok_or_else(|| "it is neither a URL nor a path".into())
        }
    }
}

/// Reads `URL=FILE`. A URL may have a `=` of its own.
pub(crate) fn parse_copy(text: &str) -> Result<(Url, PathBuf), String> {
    let (url, file) = text.rsplit_once('=').ok_or("it must be URL=FILE")?;
    let url = Url::parse(url).map_err(|error| format!("{url} is not a URL: {error}"))?;
    std::fs::metadata(file).map_err(|error| format!("{file}: {error}"))?;
    Ok((url, file.into()))
}

pub(crate) struct Contexts<'a> {
    places: &'a [Url],
    /// The files that stand for some URLs.
    copies: &'a [(Url, PathBuf)],
    runtime: &'a tokio::runtime::Handle,
    cache: Mutex<FxHashMap<String, RemoteContext>>,
}

impl<'a> Contexts<'a> {
    pub fn new(settings: &'a Settings, runtime: &'a tokio::runtime::Handle) -> Self {
        Self {
            places: &settings.context_places,
            copies: &settings.context_copies,
            runtime,
            cache: Mutex::default(),
        }
    }

    pub fn get(&self, iri: &str) -> Result<RemoteContext> {
        // The lock is held meanwhile, so that threads which want the same context do not each fetch it.
        let mut cache = self.cache.lock();
        if let Some(context) = cache.get(iri) {
            return Ok(context.clone());
        }
        let fetched = self.runtime.block_on(self.fetch(iri));
        let context =
            fetched.map_err(|problem| Error::Invalid(format!("cannot get the context {iri}: {problem}")))?;
        if cache.values().map(|cached| cached.text.len()).sum::<usize>() + context.text.len()
            > CACHED_BYTES_MAX
        {
            cache.clear();
        }
        cache.insert(iri.to_owned(), context.clone());
        Ok(context)
    }

    async fn fetch(&self, iri: &str) -> Result<RemoteContext, Box<dyn std::error::Error>> {
        let mut url = Url::parse(iri)?;
        for redirects in 0..=REDIRECTS_MAX {
            if let Some((_, file)) = self.copies.iter().rfind(|(copied, _)| *copied == url) {
                return Ok(RemoteContext { text: read_whole(file)?, url: url.into() });
            }
            // A server may not send us to a file, even to one that is allowed.
            let is_file = url.scheme() == "file";
            if !self.places.iter().any(|place| is_within(&url, place)) || is_file && redirects > 0 {
                return Err(format!("{url} is not in a place that --contexts-from allows; allow it, or name a copy with --context URL=FILE").into());
            }
            if is_file {
                return Ok(RemoteContext { text: self.read_file(&url)?, url: url.into() });
            }
            // Not the cluster's client, which would send its token along.
            let client = Client::builder().redirect(redirect::Policy::none()).timeout(TIMEOUT);
            let client = if url.scheme() == "https" { client } else { client.tls_certs_only([]) }.build()?;
            let request = client.get(url.clone()).header(ACCEPT, CONTEXT_MEDIA_TYPES);
            let mut response = request.header(ACCEPT_ENCODING, "identity").send().await?;
            let values =
                |name| response.headers().get_all(name).iter().filter_map(|value| value.to_str().ok());
            let next = match response.status() {
                StatusCode::OK => {
                    alternate_context(&url, values(CONTENT_TYPE).next().unwrap_or_default(), values(LINK))
                }
                status if status.is_redirection() => {
                    Some(url.join(values(LOCATION).next().unwrap_or_default())?)
                }
                status => return Err(format!("its server answered {status}").into()),
            };
            if let Some(next) = next {
                url = next;
                continue;
            }
            if let Some(coding) = values(CONTENT_ENCODING).find(|it| !it.eq_ignore_ascii_case("identity")) {
                return Err(format!("it has the content coding {coding:.40}, which was not asked for").into());
            }
            let mut text = Vec::new();
            while let Some(chunk) = response.chunk().await? {
                text.extend_from_slice(&chunk);
                check_length(&text)?;
            }
            return Ok(RemoteContext { url: url.into(), text });
        }
        Err("it redirects too often".into())
    }

    fn read_file(&self, url: &Url) -> Result<Vec<u8>, Box<dyn std::error::Error>> {
        let real_path = |url: &Url| -> Option<PathBuf> { url.to_file_path().ok()?.canonicalize().ok() };
        let path = real_path(url).ok_or("there is no such file")?;
        let mut folders = self.places.iter().filter(|place| place.scheme() == "file").filter_map(real_path);
        if !folders.any(|folder| path.starts_with(folder)) {
            return Err("it is a link to a place that --contexts-from does not allow".into());
        }
        read_whole(&path)
    }
}

fn read_whole(path: &Path) -> Result<Vec<u8>, Box<dyn std::error::Error>> {
    let mut text = Vec::new();
    std::fs::File::open(path)?.take(CONTEXT_BYTES_MAX as u64 + 1).read_to_end(&mut text)?;
    check_length(&text)?;
    Ok(text)
}

fn check_length(text: &[u8]) -> Result<(), String> {
    if text.len() > CONTEXT_BYTES_MAX {
        Err(format!("it has over {} MiB", CONTEXT_BYTES_MAX >> 20))
    } else {
        Ok(())
    }
}
