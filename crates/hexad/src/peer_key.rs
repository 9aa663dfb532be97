//! `peers.key`, by which the nodes of a cluster with tokens and no certificates know each other.
//!
//! It lies beside the cluster's file, and the first node that misses it makes it. That happens without tokens too, so that
//! they can be turned on while nodes run. Each node makes itself a certificate from it, and trusts no other key.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hexad_runtime::PeerTls;
use rcgen::{CertificateParams, KeyPair};
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::certificates;

const FILE: &str = "peers.key";
const NAME_IN_CERTIFICATE: &str = "hexad-peer";

pub struct PeerKey(PathBuf);

impl PeerKey {
    pub fn beside(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?.with_file_name(FILE)))
    }

    /// Makes it if it is missing.
    pub fn read(&self) -> Result<KeyPair> {
        let read = || {
            if !self.0.try_exists()? {
                self.create(&certificates::new_key()?)?;
            }
            let file = File::open(&self.0)?;
            let (metadata, me) = (file.metadata()?, rustix::process::geteuid().as_raw());
            ensure!([0, me].contains(&metadata.uid()), "it belongs to another user");
            ensure!(metadata.mode() & 0o007 == 0, "it is open to every user; run `chmod 600` on it");
            Ok(KeyPair::from_pem(&io::read_to_string(file)?)?)
        };
        read().with_context(|| format!("cannot use {}", self.0.display()))
    }

    /// Gives a launcher's folder the key of the file that it is started from, so that all folders of that file agree. If only
    /// the folder has a key, it keeps that. So it does while that `is_in_use`, or its running nodes would shut the others out.
    pub fn take_from(&self, source: &Self, is_in_use: bool) -> Result<()> {
        let key = match (source.0.try_exists()?, self.0.try_exists()?) {
            (true, _) => source.read()?,
            (false, true) => return Ok(()),
            // The file may be in a place that cannot be written to.
            (false, false) => source.read().or_else(|_| certificates::new_key())?,
        };
        match fs::read_to_string(&self.0) {
            Ok(own) if own == key.serialize_pem() => {}
            Ok(_) if is_in_use => eprintln!(
                "warning: {} differs from {}, and is kept because nodes are running with it. To change it, copy the \
                 other over it, and restart them all.",
                self.0.display(),
                source.0.display()
            ),
            _ => drop(self.draft(&key)?.persist(&self.0)?),
        }
        Ok(())
    }

    /// Of the nodes that do this at once, the first wins.
    fn create(&self, key: &KeyPair) -> io::Result<()> {
        match self.draft(key)?.persist_noclobber(&self.0) {
            Err(failed) if failed.error.kind() != io::ErrorKind::AlreadyExists => Err(failed.error),
            _ => File::open(self.0.with_file_name(""))?.sync_all(),
        }
    }

    /// The file is private from the start.
    fn draft(&self, key: &KeyPair) -> io::Result<tempfile::NamedTempFile> {
        let mut file = tempfile::NamedTempFile::new_in(self.0.with_file_name(""))?;
        file.write_all(key.serialize_pem().as_bytes())?;
        file.as_file().sync_all()?;
        Ok(file)
    }
}

/// A node that has no key draws one. It can then prove nothing, and no stranger can prove anything to it.
pub fn tls(key: Option<KeyPair>) -> Result<PeerTls> {
    let key = key.map_or_else(certificates::new_key, Ok)?;
    let own = CertificateParams::new([NAME_IN_CERTIFICATE.into()])?.self_signed(&key)?.der().clone();
    let tls =
        certificates::mutual_tls(own.clone(), own, PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
    Ok(PeerTls { name: Some(NAME_IN_CERTIFICATE.try_into()?), is_only_for_tokens: true, ..tls })
}
