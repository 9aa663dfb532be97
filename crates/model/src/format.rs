//! The version of all that a cluster stores and sends.
//!
//! A build of hexad knows a range of formats, and a cluster is in one of them, which its [`Layout`](crate::Layout)
//! names. A node that knows a later one uses nothing of it until the cluster has been upgraded, so until then the
//! earlier build can come back. A build reads every earlier format, but serves only from [`Format::OLDEST_SERVED`] on.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One version of the files, log entries, messages and runs, taken together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// The first that was recorded. What is from before it is read as this one.
    pub const FIRST: Self = Self(13);
    pub const V14: Self = Self(14);
    pub const V15: Self = Self(15);
    pub const V16: Self = Self(16);
    pub const V17: Self = Self(17);
    pub const V18: Self = Self(18);
    /// The latest that this build knows, in which it founds a cluster.
    pub const NEWEST: Self = Self::V18;

    /// In an earlier format the nodes only hold their data and wait for `hexad cluster upgrade`. The commit log takes no
    /// other record, no request reaches the data, and no node of an earlier build is let in. So code that serves a
    /// request never asks whether the cluster has this format. Code that reads or writes a folder still does.
    pub const OLDEST_SERVED: Self = Self::V16;

    /// Fails unless a cluster in this format serves requests.
    pub fn check_is_served(self) -> Result<()> {
        if self >= Self::OLDEST_SERVED {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "the cluster is in format {self}, in which this version of hexad serves nothing. Start every node with this \
             version, and run `hexad cluster upgrade`. Until then, the earlier version can come back"
        )))
    }

    /// Fails unless a cluster in this format can do `what`, which came with the format `needed`.
    pub fn require(self, needed: Self, what: &str) -> Result<()> {
        if self >= needed {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "{what} needs format {needed}, and the cluster is in format {self}. Start every node with this version of \
             hexad, and then run `hexad cluster upgrade`"
        )))
    }

    /// Fails unless this build can work with `what`, which is in this format.
    pub fn check_is_known(self, what: &str) -> Result<()> {
        if Formats::KNOWN.contains(self) {
            return Ok(());
        }
        Err(Error::UnknownFormat(format!(
            "{what} is in format {self}, and this version of hexad works in {}",
            Formats::KNOWN
        )))
    }
}

impl Default for Format {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The formats that a node or a loader can work in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Formats {
    pub oldest: Format,
    pub newest: Format,
}

impl Formats {
    /// Those of this build.
    pub const KNOWN: Self = Self { oldest: Format::FIRST, newest: Format::NEWEST };

    pub fn contains(self, format: Format) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest {
            write!(f, "format {oldest}")
        } else {
            write!(f, "formats {oldest} to {newest}")
        }
    }
}
