//! Has the kernel tell a peer that is slow from one that is cut off, while there is no connection yet to send pings on.

use std::os::fd::{AsFd, OwnedFd};

use nix::sys::socket::{setsockopt, sockopt};

const GAP_SECONDS: u32 = 1;

/// TCP's keep-alive, for as long as this lasts. On all the idle connections of a large cluster it would be most of the traffic.
pub(super) struct Probing(OwnedFd);

impl Probing {
    pub fn start(socket: impl AsFd) -> std::io::Result<Self> {
        #[cfg(target_os = "linux")]
        setsockopt(&socket, sockopt::TcpKeepIdle, &GAP_SECONDS)?;
        setsockopt(&socket, sockopt::TcpKeepInterval, &GAP_SECONDS)?;
        setsockopt(&socket, sockopt::KeepAlive, &true)?;
        Ok(Self(socket.as_fd().try_clone_to_owned()?))
    }
}

impl Drop for Probing {
    fn drop(&mut self) {
        let _ = setsockopt(&self.0, sockopt::KeepAlive, &false);
    }
}
