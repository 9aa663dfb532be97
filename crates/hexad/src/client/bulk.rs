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
    pub async fn run<T>(self, command: impl AsyncFnOnce(Connection, A) -> T) -> Result<T> {
        Ok(command(self.connection().await?, self.args).await)
    }

    async fn connection(&self) -> Result<Connection> {
        self.endpoint.check_scheme().await?;
        Ok(Connection {
            http: self.endpoint.client_builder()?.build()?,
            endpoint: self.endpoint.base_url().into(),
        })
    }
}

impl Bulk<DumpArgs> {
    /// A dump is run even without a connection, since it has to mark its output as incomplete.
    pub async fn dump(self) -> Result<()> {
        let connection = self.connection().await.map_err(|error| Error::Invalid(format!("{error:#}")));
        Ok(hexad_load::dump(connection, self.args).await?)
    }
}
