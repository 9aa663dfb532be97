//! Gives the commands of `hexad_load` their endpoint.

use anyhow::Result;
use hexad_load::{Connection, DumpArgs};
use hexad_model::Error;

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
        Ok(command(self.connection()?, self.args))
    }

    fn connection(&self) -> Result<Connection> {
        Ok(Connection {
            http: self.endpoint.client_builder()?.build()?,
            endpoint: self.endpoint.base_url().into(),
        })
    }
}

impl Bulk<DumpArgs> {
    /// A dump is run even without a connection, since it has to mark its output as incomplete.
    pub async fn dump(self) -> Result<()> {
        let connection = self.connection().map_err(|error| Error::Invalid(format!("{error:#}")));
        Ok(hexad_load::dump(connection, self.args).await?)
    }
}
