//! How much longer a text becomes by its escapes.

/// What `\u0001` takes inside a string of JSON.
const ESCAPE_BYTES: usize = 7;

/// The most that a `text` takes as a string of Turtle, even if that is then put into JSON.
pub fn spelt_bytes(text: &str) -> usize {
    let escaped = text.bytes().filter(|byte| byte.is_ascii_control() || b"\"\\".contains(byte)).count();
    text.len() + (ESCAPE_BYTES - 1) * escaped
}
