//! Finds the commit that `hexad --version` names.

use std::path::Path;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Unlike `HEAD` itself, its log changes with every commit. To Cargo, a missing file would always have changed.
    if let Some(log) = git(&["rev-parse", "--git-path", "logs/HEAD"]).filter(|log| Path::new(log).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
    // Sources that were unpacked inside another repository must not take its commit.
    let commit =
        git(&["ls-files", "--error-unmatch", "build.rs"]).and(git(&["rev-parse", "--short=10", "HEAD"]));
    println!("cargo::rustc-env=HEXAD_COMMIT={}", commit.as_deref().unwrap_or("unknown commit"));
}
