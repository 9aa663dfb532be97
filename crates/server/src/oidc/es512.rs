//! ES512, which the JWT library lacks. Only the signature is checked here.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::{DecodingKey, EncodingKey, Header, TokenData, Validation};
use p521::ecdsa::signature::Verifier;
use p521::ecdsa::{Signature, VerifyingKey};
use serde_json::Value;

/// The header of `jwt` if that names ES512, with another algorithm of the family in its place.
pub fn header(jwt: &str) -> Option<Header> {
    let mut header: Value =
        serde_json::from_slice(&URL_SAFE_NO_PAD.decode(jwt.split('.').next()?).ok()?).ok()?;
    *header.get_mut("alg").filter(|name| **name == "ES512")? = "ES384".into();
    serde_json::from_value(header).ok()
}

pub fn key(key: &DecodingKey) -> Option<VerifyingKey> {
    VerifyingKey::from_sec1_bytes(key.try_get_as_bytes().ok()?).ok()
}

/// As [`jsonwebtoken::decode`].
pub fn decode(jwt: &str, key: &VerifyingKey, validation: &Validation) -> Result<TokenData<Value>> {
    let (message, signature) = jwt.rsplit_once('.').ok_or(ErrorKind::InvalidToken)?;
    let signature = URL_SAFE_NO_PAD.decode(signature).ok().and_then(|it| Signature::from_slice(&it).ok());
    signature.and_then(|it| key.verify(message.as_bytes(), &it).ok()).ok_or(ErrorKind::InvalidSignature)?;
    // The library checks claims only together with a signature, so they get one that it knows.
    let claims: Value = jsonwebtoken::dangerous::insecure_decode_claims(jwt)?;
    let (header, secret, mut validation) = (Header::default(), [1; 32], validation.clone());
    validation.algorithms = vec![header.alg];
    let own = jsonwebtoken::encode(&header, &claims, &EncodingKey::from_secret(&secret)?)?;
    jsonwebtoken::decode(own, &DecodingKey::from_secret(&secret)?, &validation)
}
