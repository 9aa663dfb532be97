//! Finds YASGUI's built files, for `src/workbench.rs` to build into the binary.
//!
//! YASGUI is published for Node.js, which our build must not need. The package `oxigraph-cli` carries a
//! built copy, so the manifest pins that package and never compiles it. Cargo neither downloads nor locates
//! a package that it does not compile, so we ask for it, and look where cargo unpacks packages.
//!
//! A build from vendored sources sets `YASGUI_DIR` to the folder that has `yasgui.min.js`.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

const PACKAGE: &str = "oxigraph-cli";
/// As in Cargo.toml.
const VERSION: &str = "0.5.13";

fn main() {
    println!("cargo::rerun-if-env-changed=YASGUI_DIR");
    let folder = env::var_os("YASGUI_DIR").map(PathBuf::from).or_else(unpacked).or_else(downloaded);
    let Some(folder) = folder else {
        println!("cargo::error=YASGUI comes from {PACKAGE} {VERSION}: run `cargo fetch`, or set YASGUI_DIR");
        return;
    };
    // Cargo clears out packages that it has not compiled for a while.
    println!("cargo::rerun-if-changed={}", folder.join("yasgui.min.js").display());
    println!("cargo::rustc-env=YASGUI_DIR={}", folder.display());
}

fn unpacked() -> Option<PathBuf> {
    let home = env::var_os("CARGO_HOME").map(PathBuf::from).or(env::home_dir().map(|it| it.join(".cargo")))?;
    let registries = fs::read_dir(home.join("registry/src")).ok()?;
    let mut packages = registries.flatten().map(|it| it.path().join(format!("{PACKAGE}-{VERSION}")));
    // Cargo writes this file last.
    Some(packages.find(|package| package.join(".cargo-ok").exists())?.join("templates/yasgui"))
}

/// `cargo info` downloads the one package and checks its checksum. `cargo fetch` would also download what
/// every other platform needs.
fn downloaded() -> Option<PathBuf> {
    let package = format!("{PACKAGE}@{VERSION}");
    let output = Command::new(env::var_os("CARGO")?).args(["info", "--locked", &package]).output().ok()?;
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    unpacked()
}
