//! A cluster's own certificate authority, and TLS from what it issues.
//!
//! ```text
//! ca.pem              for every machine and every client
//! ca.key              for nobody: it is needed only to add machines
//! HOST.pem, HOST.key  for that machine
//! ```
//!
//! A machine shows the same certificate to clients and to peers. Peers must show one too, so only machines
//! that this authority has named can reach the peer port.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hexad_runtime::PeerTls;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};

use crate::config::Config;
use crate::durable;

const DAY: Duration = Duration::from_secs(86_400);
const AUTHORITY_DAYS: u32 = 7300;
/// The longest that Apple's systems accept.
const MACHINE_DAYS: u32 = 825;

#[derive(clap::Args)]
#[command(
    after_help = "Run it again for new machines, or after deleting a certificate that is about to expire."
)]
pub struct Args {
    /// Where the certificates are kept; an authority is made there if there is none
    #[arg(long)]
    dir: PathBuf,
    /// Make one for each machine in this cluster's file
    #[arg(long, value_name = "FILE", required_unless_present = "hosts")]
    config: Option<PathBuf>,
    /// Make one for each of these hosts. Further names for one machine follow it after commas
    #[arg(value_name = "HOST[,NAME…]")]
    hosts: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let mut machines: Vec<Vec<String>> =
        args.hosts.iter().map(|names| names.split(',').map(String::from).collect()).collect();
    if let Some(path) = &args.config {
        machines.extend(names_in(&Config::read(path)?));
    }
    let made = issue(&args.dir, machines)?;
    println!("Made {made} certificates in {}, good for {MACHINE_DAYS} days.", args.dir.display());
    println!(
        "Give each machine ca.pem and its own two files, and each client ca.pem. Keep ca.key to yourself."
    );
    Ok(())
}

pub fn names_in(config: &Config) -> Vec<Vec<String>> {
    config.machines.iter().map(|machine| vec![machine.host.clone(), machine.http_host().into()]).collect()
}

/// Makes the certificates that are missing, and says how many. Each machine's first name names its files.
pub fn issue(folder: &Path, mut machines: Vec<Vec<String>>) -> Result<usize> {
    machines.iter().try_for_each(|names| check_file_name(&names[0]))?;
    // A certificate that cannot be looked for is not replaced.
    machines.retain(|names| matches!(folder.join(format!("{}.pem", names[0])).try_exists(), Ok(false)));
    if machines.is_empty() {
        return Ok(0);
    }
    let (authority, subject) = authority(folder)?;
    let roots = roots_of(read_all(&folder.join("ca.pem"))?)?;
    let peer = WebPkiClientVerifier::builder_with_provider(roots, cryptography()).build()?;
    for names in &machines {
        let mut params = valid_for(MACHINE_DAYS, &names[0], CertificateParams::new(names.clone())?);
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = with_issuer(params.signed_by(&key, &authority)?.der(), &subject, authority.key())?;
        peer.verify_client_cert(&certificate, &[], UnixTime::now())
            .with_context(|| format!("the authority in ca.pem cannot vouch for {}", names[0]))?;
        save(folder, &names[0], &key, &certificate)?;
    }
    Ok(machines.len())
}

/// Refuses a name whose files would be the authority's, or lie outside the folder. Some file systems ignore case.
fn check_file_name(host: &str) -> Result<()> {
    ensure!(
        !host.eq_ignore_ascii_case("ca"),
        "a machine cannot be called {host}, because ca.pem and ca.key are the authority's. Use its address or its full name"
    );
    ensure!(!host.is_empty() && !host.contains(['/', '\\']), "{host:?} is not the name of a host");
    Ok(())
}

/// Signs `certificate` anew, with `name` as its issuer. The library keeps only one of each attribute, such as `DC`.
fn with_issuer(certificate: &[u8], name: &[u8], key: &KeyPair) -> Result<CertificateDer<'static>> {
    const ISSUER_FIELD: usize = 3;
    let split = |der: &[u8]| yasna::parse_der(der, |it| it.collect_sequence_of(|field| field.read_der()));
    let join =
        |contents: &[u8]| yasna::construct_der(|it| it.write_sequence(|it| it.next().write_der(contents)));
    let mut parts = split(certificate)?;
    let mut fields = split(&parts[0])?;
    fields[ISSUER_FIELD] = join(name);
    parts[0] = join(&fields.concat());
    let signature = rcgen::SigningKey::sign(key, &parts[0])?;
    parts[2] = yasna::construct_der(|it| it.write_bitvec_bytes(&signature, 8 * signature.len()));
    Ok(join(&parts.concat()).into())
}

/// With the contents of its subject, in DER.
type Authority = (Issuer<'static, KeyPair>, Vec<u8>);

fn authority(folder: &Path) -> Result<Authority> {
    let mut params = valid_for(AUTHORITY_DAYS, "hexad cluster authority", CertificateParams::default());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    if folder.join("ca.pem").try_exists()? {
        let key = fs::read_to_string(folder.join("ca.key")).context("new certificates need ca.key")?;
        return issuer_among(&read_all(&folder.join("ca.pem"))?, &key);
    }
    ensure!(!folder.join("ca.key").try_exists()?, "{} has a ca.key but no ca.pem", folder.display());
    fs::create_dir_all(folder)?;
    let key = new_key()?;
    save(folder, "ca", &key, params.self_signed(&key)?.der())?;
    issuer_among(&read_all(&folder.join("ca.pem"))?, &key.serialize_pem())
}

/// The one of the `authorities` whose key this is. A rotation lists several.
fn issuer_among(authorities: &[CertificateDer<'_>], key: &str) -> Result<Authority> {
    let key = KeyPair::from_pem(key).context("ca.key must be in PKCS #8, which `openssl pkey` writes")?;
    let public = rcgen::PublicKeyData::der_bytes(&key);
    let own = authorities.iter().find(|it| it.windows(public.len()).any(|bytes| bytes == public));
    let own = own.context("ca.key is not the key of any authority in ca.pem")?;
    // The library takes an authority on trust, but OpenSSL, and so most clients, look at its dates.
    let validity = x509_parser::parse_x509_certificate(own)?.1.validity().clone();
    let (begins, ends) = (validity.not_before, validity.not_after);
    let Some(left) = validity.time_to_expiration() else {
        anyhow::bail!(
            "the authority in ca.pem has expired or is not valid yet: it runs from {begins} to {ends}. Renew it first"
        );
    };
    if left.whole_days() < MACHINE_DAYS as i64 {
        eprintln!(
            "warning: the authority in ca.pem expires on {ends}, and its certificates are no good after that."
        );
    }
    Ok((
        Issuer::from_ca_cert_der(own, key)?,
        roots_of(vec![own.clone().into_owned()])?.roots[0].subject.to_vec(),
    ))
}

/// The library's default is P-384, whose handshakes are so slow that hundreds of nodes can starve each other with them
/// (journal/runs/thousand-nodes-again.md).
pub fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// From yesterday, because clocks differ.
fn valid_for(days: u32, name: &str, mut params: CertificateParams) -> CertificateParams {
    let start = SystemTime::now() - DAY;
    (params.not_before, params.not_after) = (start.into(), (start + DAY * days).into());
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

fn save(folder: &Path, name: &str, key: &KeyPair, certificate: &[u8]) -> Result<()> {
    // Renaming never writes through a link, which could lead to another key. The file is private from the start.
    let (private, path) = (durable::draft(folder, &key.serialize_pem())?, folder.join(format!("{name}.key")));
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let public =
        durable::draft(folder, &pem::encode_config(&pem::Pem::new("CERTIFICATE", certificate), lines))?;
    public.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
    // A machine's key is of no use once its certificate has been deleted. The authority's cannot be made again.
    if name == "ca" { private.persist_noclobber(path) } else { private.persist(path) }?;
    durable::persist(public, &folder.join(format!("{name}.pem")))
}

/// One machine's TLS: for clients, and for peers.
pub fn load(folder: &Path, host: &str) -> Result<(Arc<ServerConfig>, PeerTls)> {
    fn read<T: PemObject>(path: PathBuf) -> Result<T> {
        T::from_pem_file(&path).with_context(|| format!("cannot read {}", path.display()))
    }
    check_file_name(host)?;
    let authorities = read_all(&folder.join("ca.pem"))?;
    let own = read_all(&folder.join(format!("{host}.pem")))?;
    let key: PrivateKeyDer<'_> = read(folder.join(format!("{host}.key")))?;
    let server = ServerConfig::builder_with_provider(cryptography()).with_safe_default_protocol_versions()?;
    let for_clients = server.with_no_client_auth().with_single_cert(own.clone(), key.clone_key())?;
    Ok((for_clients.into(), mutual_tls(authorities, own, key)?))
}

/// Fails unless the machine's peers would accept its certificate, both when they dial it and when it dials them.
/// If only one of those worked, it would take sound peers for lost.
pub fn check_as_peers_do(folder: &Path, host: &str) -> Result<()> {
    let path = folder.join(format!("{host}.pem"));
    let (roots, chain) = (roots_of(read_all(&folder.join("ca.pem"))?)?, read_all(&path)?);
    let (own, intermediates, now) = (&chain[0], &chain[1..], UnixTime::now());
    let refusal = |role: &str| {
        format!(
            "the other nodes would refuse {}, which must be valid for {role} under ca.pem",
            path.display()
        )
    };
    WebPkiServerVerifier::builder_with_provider(roots.clone(), cryptography())
        .build()?
        .verify_server_cert(
            own,
            intermediates,
            &ServerName::try_from(host.trim_matches(['[', ']']))?,
            &[],
            now,
        )
        .with_context(|| refusal(&format!("a server called {host}")))?;
    WebPkiClientVerifier::builder_with_provider(roots, cryptography())
        .build()?
        .verify_client_cert(own, intermediates, now)
        .with_context(|| refusal("a client (clientAuth)"))?;
    Ok(())
}

fn read_all(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!all.is_empty(), "{} holds no certificate", path.display());
    Ok(all)
}

fn roots_of(authorities: Vec<CertificateDer<'static>>) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
    Ok(roots.into())
}

/// Shows the chain `own`, and accepts only peers whose chains lead to one of the `authorities`.
pub fn mutual_tls(
    authorities: Vec<CertificateDer<'static>>,
    own: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<PeerTls> {
    let roots = roots_of(authorities)?;
    let peers_only = WebPkiClientVerifier::builder_with_provider(roots.clone(), cryptography()).build()?;
    let server = ServerConfig::builder_with_provider(cryptography()).with_safe_default_protocol_versions()?;
    let server =
        server.with_client_cert_verifier(peers_only).with_single_cert(own.clone(), key.clone_key())?;
    // A server takes P-384 whenever it is offered, and that is then most of a handshake's cost. See `new_key`.
    let mut offer = Arc::unwrap_or_clone(cryptography());
    offer.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    let client = ClientConfig::builder_with_provider(offer.into()).with_safe_default_protocol_versions()?;
    let client = client.with_root_certificates(roots).with_client_auth_cert(own, key)?;
    Ok(PeerTls { server: server.into(), client: client.into(), name: None, is_only_for_tokens: false })
}

/// Also makes it the process's default, which the HTTP client needs.
pub fn cryptography() -> Arc<CryptoProvider> {
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, but needs no more than a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    CryptoProvider::get_default().expect("one has just been installed").clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn organisation(name: &str) -> (CertificateParams, KeyPair) {
        let mut params = valid_for(10, name, CertificateParams::default());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (params, new_key().unwrap())
    }

    /// Has the machine `host` dial itself, in memory.
    fn shake_hands(folder: &Path) -> Result<()> {
        let (_, tls) = load(folder, "host")?;
        let mut ends: [rustls::Connection; 2] = [
            rustls::ClientConnection::new(tls.client, "host".try_into()?)?.into(),
            rustls::ServerConnection::new(tls.server)?.into(),
        ];
        while ends.iter().any(|end| end.is_handshaking()) {
            let mut bytes = Vec::new();
            ends[0].write_tls(&mut bytes)?;
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                ends[1].read_tls(&mut rest)?;
                ends[1].process_new_packets()?;
            }
            ends.reverse();
        }
        Ok(())
    }

    #[test]
    fn an_organisations_intermediate_authority_issues_a_chain_that_peers_accept() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, host) = (folder.path(), || vec![vec!["host".to_owned()]]);
        let [(former, former_key), (root, root_key), (middle, key)] =
            ["former", "root", "middle"].map(organisation);
        let roots =
            former.self_signed(&former_key).unwrap().pem() + &root.self_signed(&root_key).unwrap().pem();
        let middle = middle.signed_by(&key, &Issuer::new(root, root_key)).unwrap();
        save(folder, "ca", &former_key, middle.der()).unwrap();
        assert!(issue(folder, host()).is_err(), "the key is another authority's");
        fs::write(folder.join("ca.key"), key.serialize_pem()).unwrap();
        issue(folder, host()).unwrap();
        shake_hands(folder).unwrap();

        fs::write(folder.join("ca.pem"), roots).unwrap();
        assert!(shake_hands(folder).is_err());
        let own = fs::read_to_string(folder.join("host.pem")).unwrap();
        fs::write(folder.join("host.pem"), own + &middle.pem()).unwrap();
        shake_hands(folder).unwrap();
        check_as_peers_do(folder, "host").unwrap();
    }

    #[test]
    fn an_authority_that_has_expired_issues_nothing() {
        let (folder, (mut params, key)) = (tempfile::tempdir().unwrap(), organisation("old"));
        (params.not_before, params.not_after) =
            (rcgen::date_time_ymd(2001, 1, 1), rcgen::date_time_ymd(2002, 1, 1));
        save(folder.path(), "ca", &key, params.self_signed(&key).unwrap().der()).unwrap();
        let refusal = issue(folder.path(), vec![vec!["host".to_owned()]]).unwrap_err();
        assert!(refusal.to_string().contains("expired") && !folder.path().join("host.pem").exists());
    }

    #[test]
    fn a_node_refuses_a_certificate_of_its_own_that_its_peers_would() {
        let folder = tempfile::tempdir().unwrap();
        let (authority, _) = authority(folder.path()).unwrap();
        let check = |name: &str, days, uses: &[_]| {
            let mut params = valid_for(days, name, CertificateParams::new([name.to_owned()]).unwrap());
            params.extended_key_usages = uses.to_vec();
            let key = new_key().unwrap();
            save(folder.path(), "host", &key, params.signed_by(&key, &authority).unwrap().der()).unwrap();
            check_as_peers_do(folder.path(), "host").map_err(|error| format!("{error:#}"))
        };
        let both = [ServerAuth, ClientAuth];
        assert_eq!((check("host", 9, &both), check("host", 9, &[])), (Ok(()), Ok(())));
        for (refusal, cause) in [
            (check("host", 9, &[ServerAuth]), "clientAuth"),
            (check("host", 9, &[ClientAuth]), "a server called host"),
            (check("another", 9, &both), "a server called host"),
            (check("host", 0, &both), "expired"),
        ] {
            let refusal = refusal.unwrap_err();
            assert!(refusal.contains("host.pem") && refusal.contains(cause), "{refusal}");
        }
    }

    #[test]
    fn a_node_offers_its_peers_no_key_exchange_on_the_slow_curve() {
        let folder = tempfile::tempdir().unwrap();
        issue(folder.path(), vec![vec!["a".into()]]).unwrap();
        let offered = load(folder.path(), "a").unwrap().1.client.crypto_provider().kx_groups.clone();
        assert_eq!(
            Vec::from_iter(offered.iter().map(|it| it.name())),
            [NamedGroup::X25519, NamedGroup::secp256r1]
        );
    }
}
