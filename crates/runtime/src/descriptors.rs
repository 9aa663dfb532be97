//! How a node shares out the files and sockets that it may have open.
//!
//! Like memory, they are cut into fixed parts, so that no flood of clients or queries can keep the log or a flush from
//! opening a file. What the parts leave, a quarter, is for the log and for peers, whose number no client decides.

/// A kind of open file whose number grows with the load.
#[derive(Debug, Clone, Copy)]
pub enum Descriptors {
    /// Clients' connections. Beyond their part, idle and slow ones are closed.
    Clients,
    /// Connections to the peer port that have yet to show a certificate. The oldest are closed.
    Handshakes,
    /// [Spills and spools](crate::ScratchFile). Further ones are opened for each call.
    Scratch,
    /// The runs of all replicas. Loads wait for them to be merged.
    Runs,
    /// The second sockets of connections to peers. Those that get none do without.
    Datagrams,
}

impl Descriptors {
    /// Its part, in a process that may open `open_files_max`.
    pub fn limit(self, open_files_max: u64) -> u64 {
        match self {
            Self::Clients | Self::Runs => open_files_max / 4,
            Self::Handshakes => open_files_max / 8,
            Self::Scratch | Self::Datagrams => open_files_max / 16,
        }
    }
}
