//! What a cluster remembers of its clients' tokens. They are part of the [`Layout`](crate::Layout), and so
//! reach every node by the commit log.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Each role may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Write,
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["read", "write", "admin"][*self as usize])
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// In hexadecimal. The token itself is stored nowhere.
    pub sha256: String,
    pub role: Role,
}

/// By name.
pub type Tokens = BTreeMap<String, Token>;

/// Every node holds them all, and looks through them for each request.
pub const TOKENS_MAX: usize = 1000;
