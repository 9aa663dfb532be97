//! `hexad tag`.

use std::io::{Write, stdout};

use anyhow::Result;
use hexad_model::{CommitNumber, SnapshotName};
use reqwest::Method;
use serde::Deserialize;

use super::{Endpoint, confirmed, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep a snapshot until the tag is deleted. Queries read it with `at=NAME`
    Create {
        /// Letters, digits and -_. but not only digits
        name: SnapshotName,
        /// A commit whose snapshot is still kept, or another tag [default: the latest commit]
        #[arg(long, value_name = "COMMIT")]
        at: Option<SnapshotName>,
        #[command(flatten)]
        endpoint: Endpoint,
    },
    /// Show the tags and their commits, oldest first
    List(Endpoint),
    /// Give a snapshot up, unless it is recent or has another tag
    Delete {
        /// As `hexad tag list` shows it
        name: SnapshotName,
        #[command(flatten)]
        endpoint: Endpoint,
    },
}

#[derive(Deserialize)]
struct Tag {
    name: String,
    commit: CommitNumber,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Create { name, at, endpoint } => {
                let at = at.map(|at| format!("?at={at}")).unwrap_or_default();
                let tag: Tag =
                    endpoint.order(Method::POST, &format!("/tags/{name}{at}")).await?.json().await?;
                println!("Tagged commit {} as {}.", tag.commit, tag.name);
            }
            Self::List(endpoint) => {
                let tags: Vec<Tag> = endpoint.call(Method::GET, "/tags").await?.json().await?;
                let rows = tags.into_iter().map(|tag| [tag.name, tag.commit.to_string()]);
                writeln!(stdout(), "{}", table(["name", "commit"]).add_rows(rows))?;
            }
            Self::Delete { name, endpoint } => {
                confirmed(&endpoint.order(Method::DELETE, &format!("/tags/{name}")).await?)?;
            }
        }
        Ok(())
    }
}
