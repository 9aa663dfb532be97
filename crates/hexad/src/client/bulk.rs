//! Gives the commands of `hexad_load` their endpoint.

use anyhow::Result;
use hexad_load::Connection;

use super::Endpoint;

#[derive(clap::Args)]
pub struct Bulk<A: clap::Args> {
    #[command(flatten)]
    args: A,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl<A: clap::Args> Bulk<A> {
    pub fn run<F>(self, command: impl FnOnce(Connection, A) -> F) -> Result<F> {
        let connection = Connection {
            http: self.endpoint.client_builder()?.build()?,
            endpoint: self.endpoint.base_url().into(),
        };
        Ok(command(connection, self.args))
    }
}
