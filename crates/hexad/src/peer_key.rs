//! `peers.key`, by which the nodes of a cluster with tokens and no certificates know each other.
//!
//! It lies beside the cluster's file, and the first node that misses it makes it. That happens without tokens too, so that
//! they can be turned on while nodes run. Each node makes itself a certificate from it, and trusts no other key.
//!
//! If that place is read-only and has none, it lies beside the node's folder. `hexad cluster upgrade` makes the keys of
//! several machines agree.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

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
            Ok(_) if fs::read_to_string(self.replaced()).is_ok_and(|old| old == key.serialize_pem()) => {}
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

    /// Where the key from before the upgrade is kept, so that the launcher does not put it back.
    fn replaced(&self) -> PathBuf {
        self.0.with_added_extension("replaced")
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

/// The key that a node runs with, and its file.
pub struct KeyInUse {
    file: PeerKey,
    pem: Mutex<String>,
}

impl KeyInUse {
    /// Reads the key beside `config`, or else the one beside `dir`. With neither, it makes the first that it can.
    pub fn find(config: Option<&Path>, dir: &Path) -> Result<Self> {
        let (usual, spare) = (PeerKey::beside(config.unwrap_or(dir))?, PeerKey::beside(dir)?);
        let is_usual = usual.0.try_exists()? || (!spare.0.try_exists()? && usual.read().is_ok());
        let file = if is_usual { usual } else { spare };
        Ok(Self { pem: file.read()?.serialize_pem().into(), file })
    }

    pub fn pem(&self) -> String {
        self.pem.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn replace(&self, pem: &str) -> Result<PeerTls> {
        let (file, mut own) = (&self.file, self.pem.lock().unwrap_or_else(PoisonError::into_inner));
        let new_tls = tls(Some(pem))?;
        let write = || -> Result<()> {
            PeerKey(file.replaced()).create(&KeyPair::from_pem(&own)?)?;
            crate::durable::persist(file.draft(&KeyPair::from_pem(pem)?)?, &file.0)
        };
        write().with_context(|| format!("cannot replace {}", file.0.display()))?;
        *own = pem.into();
        Ok(new_tls)
    }
}

/// A node that has no key draws one. It can then prove nothing, and no stranger can prove anything to it.
pub fn tls(pem: Option<&str>) -> Result<PeerTls> {
    let key = pem.map_or_else(certificates::new_key, |pem| Ok(KeyPair::from_pem(pem)?))?;
    let own = CertificateParams::new([NAME_IN_CERTIFICATE.into()])?.self_signed(&key)?.der().clone();
    let tls = certificates::mutual_tls(
        vec![own.clone()],
        vec![own],
        PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
    )?;
    Ok(PeerTls { name: Some(NAME_IN_CERTIFICATE.try_into()?), is_only_for_tokens: true, ..tls })
}

#[test]
fn a_key_that_cannot_be_made_beside_the_file_is_kept_beside_the_folder() {
    let state = tempfile::tempdir().unwrap();
    // Not even root can write there.
    let find = || KeyInUse::find(Some(Path::new("/proc/cluster.toml")), &state.path().join("node")).unwrap();
    assert_eq!(find().pem(), find().pem());
    let shared = certificates::new_key().unwrap().serialize_pem();
    find().replace(&shared).unwrap();
    assert_eq!(find().pem(), shared);
}
