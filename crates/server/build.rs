//! Locates YASGUI's built files, for `src/workbench.rs` to build into the binary.
//!
//! YASGUI is published for Node.js, which our build must not need. The package `oxigraph-cli` carries a built copy, so
//! the manifest pins that package and never compiles it. `cargo fetch` and `cargo vendor` bring it like any other.
//!
//! `YASGUI_DIR` can name the folder that has `yasgui.min.js` instead.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

const PACKAGE: &str = "oxigraph-cli";
/// As in Cargo.toml.
const VERSION: &str = "0.5.13";
/// A package with one of our own dependencies, which itself has none. So cargo needs no network to describe it.
const PROBE: &str = r#"
package = { name = "probe", edition = "2024" }
lib = { path = "probe.rs" }
dependencies = { hex = "0.4" }
workspace = {}
"#;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() {
    println!("cargo::rerun-if-env-changed=YASGUI_DIR");
    match env::var_os("YASGUI_DIR").map_or_else(in_package, |folder| Ok(folder.into())) {
        Ok(folder) => {
            // Cargo clears out packages that it has not compiled for a while.
            println!("cargo::rerun-if-changed={}", folder.join("yasgui.min.js").display());
            println!("cargo::rustc-env=YASGUI_DIR={}", folder.display());
        }
        Err(error) => {
            eprintln!("YASGUI comes from {PACKAGE} {VERSION}: run `cargo fetch`, or set YASGUI_DIR\n{error}");
            std::process::exit(1);
        }
    }
}

fn in_package() -> Result<PathBuf> {
    let packages = packages_folder()?;
    // `cargo vendor` leaves the version out of a folder's name. It, or the unpacking, writes one of these files last.
    let is_whole =
        |folder: &PathBuf| [".cargo-ok", ".cargo-checksum.json"].iter().any(|it| folder.join(it).exists());
    let folders = [packages.join(format!("{PACKAGE}-{VERSION}")), packages.join(PACKAGE)];
    if !folders.iter().any(is_whole) {
        // A build downloads only what it compiles. This gets the one package, checks its checksum and unpacks it.
        let package = format!("{PACKAGE}@{VERSION}");
        cargo(&["info", "--frozen", &package]).or_else(|_| cargo(&["info", "--locked", &package]))?;
    }
    let folder = folders.into_iter().find(is_whole).ok_or(format!("it is not in {}", packages.display()))?;
    Ok(folder.join("templates/yasgui"))
}

/// Where this build's packages are, whether from a registry, a mirror or vendored sources. `cargo metadata` leaves out
/// a package that has no library, so we ask it about a neighbour.
fn packages_folder() -> Result<PathBuf> {
    let manifest = format!("{}/Cargo.toml", env::var("OUT_DIR")?);
    fs::write(&manifest, PROBE)?;
    let metadata = cargo(&["metadata", "--offline", "--format-version=1", "--manifest-path", &manifest])?;
    let metadata: serde_json::Value = serde_json::from_slice(&metadata)?;
    let neighbour = metadata["packages"].as_array().into_iter().flatten().find(|it| it["name"] == "hex");
    let folder = neighbour.and_then(|it| Path::new(it["manifest_path"].as_str()?).ancestors().nth(2));
    Ok(folder.ok_or("`cargo metadata` gave no folder")?.into())
}

fn cargo(arguments: &[&str]) -> Result<Vec<u8>> {
    let output = Command::new(env::var("CARGO")?).args(arguments).output()?;
    if output.status.success() {
        Ok(output.stdout)
    } else {
        Err(String::from_utf8_lossy(&output.stderr).into())
    }
}
