//! The text of a query or an update: where it comes from, and showing a place in it.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use hexad_load::Stream;

/// How much of a long line is shown on either side of a syntax error.
const CONTEXT_CHARS: usize = 60;

#[derive(clap::Args)]
pub struct Text {
    /// The text itself, or a file that holds it. With `-` or nothing, standard input
    #[arg(value_name = "TEXT|FILE")]
    text: Option<String>,
    /// A file that holds the text
    #[arg(long, short, conflicts_with = "text")]
    file: Option<PathBuf>,
    /// How long it may take [default: the node's setting, 60]
    #[arg(long, value_name = "SECONDS")]
    pub timeout: Option<f64>,
}

#[derive(PartialEq)]
pub enum Origin {
    Argument,
    File,
    /// Standard input, if that is a terminal or a file.
    Input,
    /// Such as a pipe.
    Stream,
}

impl Text {
    pub fn read(&self) -> Result<(String, Origin)> {
        let named = self.text.as_ref().map(PathBuf::from).filter(|path| path.exists());
        if let Some(path) = self.file.clone().or(named) {
            let text = File::open(&path)
                .and_then(read_whole)
                .with_context(|| format!("cannot read {}", path.display()))?;
            return Ok((text, if path.is_file() { Origin::File } else { Origin::Stream }));
        }
        match self.text.as_deref() {
            None | Some("-") => {
                let stdin = File::from(io::stdin().as_fd().try_clone_to_owned()?);
                let has_producer = !stdin.is_terminal() && !stdin.metadata()?.is_file();
                let text = read_whole(stdin).context("cannot read standard input")?;
                Ok((text, if has_producer { Origin::Stream } else { Origin::Input }))
            }
            Some(word) if !word.contains([' ', '\n', '\t', '{', '<']) => bail!("there is no file {word}"),
            Some(text) => Ok((text.into(), Origin::Argument)),
        }
    }
}

fn read_whole(file: File) -> io::Result<String> {
    let text = if file.metadata()?.is_file() {
        io::read_to_string(file)
    } else {
        io::read_to_string(Stream::new(file))
    }?;
    if text.is_empty() { Err(io::Error::other("it is empty")) } else { Ok(text) }
}

pub fn point_at(text: &str, line: usize, column: usize) -> String {
    let skipped = column.saturating_sub(CONTEXT_CHARS + 1);
    let whole = text.lines().nth(line.saturating_sub(1)).unwrap_or_default().replace('\t', " ");
    let shown: String = whole.chars().skip(skipped).take(2 * CONTEXT_CHARS).collect();
    format!("{line:>5} | {shown}\n      | {:>width$}", "^", width = column - skipped)
}
