//! The keys that a provider listed at one time, and checking a JWT with them.

use hexad_model::OidcProvider;
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, KeyAlgorithm, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use ring::signature::ED25519_PUBLIC_KEY_LEN;
use tokio::time::Instant;

use super::{claims, es512, invalid};
use crate::Problem;
use crate::access::Subject;

/// How far the provider's clock may be ahead of ours, for `nbf`.
const CLOCK_SKEW_SECONDS: u64 = 30;
/// A hash, a subject, and what the cache spends on them.
const ENTRY_BYTES: usize = 768;
/// 114 bytes in Base64. The header does not name the curve.
const ED448_SIGNATURE_CHARACTERS: usize = 152;

/// The key with which a JWT claims to be signed.
pub struct Signer {
    id: Option<String>,
    algorithm: Algorithm,
    is_es512: bool,
}

impl Signer {
    pub fn of(jwt: &str) -> Result<Self, Problem> {
        let (header, is_es512) = match jsonwebtoken::decode_header(jwt) {
            Ok(header) => (header, false),
            Err(error) => (es512::header(jwt).ok_or_else(|| invalid(error))?, true),
        };
        // Its secret would be a key that the provider publishes.
        if header.alg.family() == AlgorithmFamily::Hmac {
            return Err(invalid("it must be signed with RSA, ECDSA or EdDSA"));
        }
        if header.alg == Algorithm::EdDSA
            && jwt.rsplit('.').next().is_some_and(|it| it.len() == ED448_SIGNATURE_CHARACTERS)
        {
            return Err(invalid(
                "it is signed on the curve Ed448, which is not supported; have the provider use Ed25519, ECDSA or RSA",
            ));
        }
        if header.crit.is_some() {
            return Err(invalid("it has extensions that are marked as critical"));
        }
        Ok(Self { id: header.kid, algorithm: header.alg, is_es512 })
    }
}

struct Key {
    id: Option<String>,
    algorithm: Option<KeyAlgorithm>,
    public: DecodingKey,
    for_es512: Option<p521::ecdsa::VerifyingKey>,
}

impl Key {
    /// `None` unless it is sound, and for signatures.
    fn of(jwk: &Jwk) -> Option<Self> {
        let common = &jwk.common;
        let signs = common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature)
            && common.key_operations.as_ref().is_none_or(|it| it.contains(&KeyOperations::Verify));
        let public = DecodingKey::from_jwk(jwk).ok().filter(|_| signs)?;
        // The library panics at a shorter one.
        if public.family() == AlgorithmFamily::Ed
            && public.try_get_as_bytes().ok()?.len() != ED25519_PUBLIC_KEY_LEN
        {
            return None;
        }
        Some(Self {
            id: common.key_id.clone(),
            algorithm: common.key_algorithm,
            for_es512: es512::key(&public),
            public,
        })
    }

    fn suits(&self, signer: &Signer) -> bool {
        let wanted = if signer.is_es512 { KeyAlgorithm::UNKNOWN_ALGORITHM } else { signer.algorithm.into() };
        (signer.id.is_none() || signer.id == self.id)
            && self.public.family() == signer.algorithm.family()
            && self.algorithm.is_none_or(|algorithm| algorithm == wanted)
            && self.for_es512.is_some() == signer.is_es512
    }
}

#[derive(Clone)]
struct Bytes;

impl Weighter<String, Subject> for Bytes {
    fn weight(&self, _: &String, subject: &Subject) -> u64 {
        (ENTRY_BYTES + subject.token.graphs.size_bytes()) as u64
    }
}

pub struct KeySet {
    pub provider: OidcProvider,
    /// When the provider was asked for them.
    pub listed_at: Instant,
    keys: Vec<Key>,
    /// By their hash, the JWTs that these keys have passed. Checking a signature costs as much as a short query.
    verified: Cache<String, Subject, Bytes>,
    _memory: Reservation,
}

impl KeySet {
    pub fn new(provider: OidcProvider, listed: &[Jwk], listed_at: Instant, memory: &Memory) -> Self {
        let (bytes, mut reservation) = (CacheShare::CheckedJwts.bytes_max(memory), memory.empty(Pool::Cache));
        reservation.force_grow(bytes);
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / ENTRY_BYTES)
            .build()
            .expect("both capacities are set");
        Self {
            provider,
            listed_at,
            keys: listed.iter().filter_map(Key::of).collect(),
            verified: Cache::with_options(
                options,
                Bytes,
                DefaultHashBuilder::default(),
                DefaultLifecycle::default(),
            ),
            _memory: reservation,
        }
    }

    pub fn has(&self, signer: &Signer) -> bool {
        self.keys.iter().any(|key| key.suits(signer))
    }

    /// Checks all but the JWT's expiry.
    pub fn verify(&self, signer: &Signer, jwt: &str, sha256: &str) -> Result<Subject, Problem> {
        if let Some(subject) = self.verified.get(sha256) {
            return Ok(subject);
        }
        let OidcProvider { issuer, audience, .. } = &self.provider;
        let mut validation = Validation::new(signer.algorithm);
        validation.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
        validation.set_issuer(&[issuer]);
        validation.set_audience(&[audience]);
        (validation.validate_exp, validation.validate_nbf, validation.leeway) =
            (false, true, CLOCK_SKEW_SECONDS);
        let decode = |key: &Key| match &key.for_es512 {
            Some(key) => es512::decode(jwt, key, &validation),
            None => jsonwebtoken::decode(jwt, &key.public, &validation),
        };
        // Without a `kid`, it may be of any key of its kind. Its claims are looked at only once its signature has passed.
        let tries = self.keys.iter().filter(|key| key.suits(signer)).map(decode);
        let best = tries
            .min_by_key(|it| it.as_ref().err().map(|error| *error.kind() == ErrorKind::InvalidSignature));
        let decoded = best.ok_or_else(|| invalid("the provider does not list its key; log in again"))?;
        let decoded = decoded.map_err(|error| match error.kind() {
            ErrorKind::InvalidIssuer => invalid(format_args!("its issuer must be {issuer}")),
            ErrorKind::InvalidAudience => invalid(format_args!("its audience must be {audience}")),
            ErrorKind::ImmatureSignature => invalid("it is not valid yet"),
            ErrorKind::InvalidSignature => invalid("its signature is wrong"),
            _ => invalid(error),
        })?;
        let subject = claims::subject(&self.provider, &decoded.claims)?;
        self.verified.insert(sha256.into(), subject.clone());
        Ok(subject)
    }
}

#[test]
fn a_jwt_on_ed448_is_told_that_the_curve_is_at_fault() {
    let refusal = |len| Signer::of(&format!("eyJhbGciOiJFZERTQSJ9.e30.{}", "A".repeat(len))).err();
    assert!(refusal(152).unwrap().detail.contains("Ed448") && refusal(86).is_none());
}
