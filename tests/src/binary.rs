//! Finding the `hexad` under test. Cargo cannot be told that these tests need another package's binary, so
//! they ask it to build one, which takes a moment if it is current.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

/// `HEXAD_BINARY` if that is set, and otherwise a build in the profile of the tests.
pub fn binary() -> &'static Path {
    static BINARY: LazyLock<PathBuf> =
        LazyLock::new(|| std::env::var_os("HEXAD_BINARY").map_or_else(build, PathBuf::from));
    &BINARY
}

/// A command that does not depend on the developer's own settings.
pub fn hexad() -> Command {
    let mut command = Command::new(binary());
    command.env_remove("HEXAD_ENDPOINT").env_remove("HEXAD_TOKEN").env_remove("HEXAD_CA");
    command
}

fn build() -> PathBuf {
    let mut cargo = Command::new(env!("CARGO"));
    // The whole workspace with its tests' features, as `cargo test --workspace` has just compiled it.
    cargo.args(["build", "--quiet", "--workspace", "--bin", "hexad", "--test", "interface"]);
    cargo.args(["--message-format", "json-render-diagnostics"]);
    cargo.args((!cfg!(debug_assertions)).then_some("--release"));
    // Cargo sets these for a test, and build scripts that watch them would all run again.
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG_")) {
        cargo.env_remove(name);
    }
    cargo.env_remove("CARGO_MANIFEST_DIR").env_remove("CARGO_MANIFEST_PATH");
    let output = cargo.current_dir(env!("CARGO_MANIFEST_DIR")).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "hexad does not build");
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    (messages.flatten())
        .filter(|message| message["target"]["name"] == "hexad")
        .find_map(|message| message["executable"].as_str().map(PathBuf::from))
        .expect("cargo names the binary")
}

/// Compiles C into a library in `folder`. With `LD_PRELOAD`, its functions take the place of the system's.
pub fn preloadable(folder: &Path, source: &str) -> PathBuf {
    let (source_path, library) = (folder.join("preloaded.c"), folder.join("preloaded.so"));
    std::fs::write(&source_path, source).unwrap();
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source_path]).arg("-ldl");
    assert!(compile.status().unwrap().success(), "the library does not compile");
    library
}
