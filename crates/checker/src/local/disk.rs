//! Each node's folder is a file system of its own, in memory, so that it can be filled without harm to others.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rand::prelude::*;

use super::run;

const ROOM: &str = "size=4g";
const DAMAGE_BYTES: usize = 8;

pub fn mount(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir)?;
    run(Command::new("mount").args(["-t", "tmpfs", "-o", ROOM, "checker"]).arg(dir)).map(drop)
}

/// For copies of many nodes' folders.
pub fn mount_large(dir: &Path) -> Result<()> {
    mount(dir)?;
    resize(dir, "size=75%")
}

pub fn unmount(dir: &Path) -> Result<()> {
    run(Command::new("umount").arg(dir)).map(drop)
}

pub fn wipe(dir: &Path) -> Result<()> {
    unmount(dir)?;
    mount(dir)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-aT").arg(from).arg(to)).map(drop)
}

/// Makes a folder somebody else's. A node would take the change for damage, and undo it, if its copy of the file stayed.
pub fn forge_identity(dir: &Path, identity: &str) -> Result<()> {
    fs::remove_file(dir.join("identity.copy")).ok();
    // The last field is a checksum of all the text before it.
    let mut fields: serde_json::Map<String, serde_json::Value> = serde_json::from_str(identity)?;
    fields.remove("checksum");
    let text = serde_json::to_string_pretty(&fields)?;
    let body = text.trim_end_matches('}').trim_end();
    let checksum = xxhash_rust::xxh3::xxh3_64(body.as_bytes());
    Ok(fs::write(dir.join("identity.json"), format!("{body},\n  \"checksum\": \"{checksum:016x}\"\n}}\n"))?)
}

/// Shrinks the file system to what is in use, which changes meanwhile.
pub fn fill(dir: &Path) -> Result<()> {
    let shrink = || {
        let used = run(Command::new("df").args(["--output=used", "-k"]).arg(dir))?;
        let used_kib: u64 = used.split_whitespace().last().context("df says nothing")?.parse()?;
        // A size of 0 would mean no limit, and for good.
        resize(dir, &format!("size={}k", used_kib.max(1)))
    };
    (0..100).find_map(|_| shrink().ok()).map_or_else(shrink, Ok)
}

pub fn make_room(dir: &Path) -> Result<()> {
    resize(dir, ROOM)
}

fn resize(dir: &Path, size: &str) -> Result<()> {
    run(Command::new("mount").args(["-o", &format!("remount,{size}")]).arg(dir)).map(drop)
}

/// An ext4 in a sparse file. Once the file system under that file is full, writes still succeed, into the page
/// cache, and it is `fsync` that fails: as on a thin volume or a dying disk.
pub struct ThinDisk {
    under: PathBuf,
    dir: PathBuf,
}

impl ThinDisk {
    /// Takes the place of `dir`, with the same contents. `under` is a new folder.
    pub fn replace(dir: &Path, under: PathBuf) -> Result<Self> {
        let disk = Self { under, dir: dir.into() };
        mount(&disk.under)?;
        // The journal and the tables are written out in full, so that it is the data that fails.
        run(Command::new("mkfs.ext4")
            .env("UNIX_IO_NOZEROOUT", "1")
            .args([
                "-q",
                "-b4096",
                "-N8192",
                "-Jsize=16",
                "-Enodiscard,lazy_itable_init=0,lazy_journal_init=0",
                "-d",
            ])
            .args([dir, &disk.file(), Path::new("3g")]))?;
        wipe(dir)?;
        disk.mount_on(dir)?;
        fs::remove_dir(dir.join("lost+found"))?;
        Ok(disk)
    }

    pub fn fail(&self) -> Result<()> {
        fill(&self.under)
    }

    /// Puts back an ordinary folder, with only what reached the disk.
    pub fn remove(self) -> Result<()> {
        unmount(&self.dir)?;
        make_room(&self.under)?;
        let survivor = self.under.join("survivor");
        fs::create_dir(&survivor)?;
        self.mount_on(&survivor)?;
        copy(&survivor, &self.dir)?;
        unmount(&survivor)?;
        run(Command::new("umount").arg("--lazy").arg(&self.under)).map(drop)
    }

    fn file(&self) -> PathBuf {
        self.under.join("ext4")
    }

    fn mount_on(&self, dir: &Path) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop"]).args([&self.file(), dir])).map(drop)
    }
}

/// Files come and go while we look, and those that have gone are left out.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut found: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    found.sort();
    found
}

/// Damages up to half of the files in some of a node's folders.
pub fn damage(dir: &Path, folders: &[&str], random: &mut StdRng) -> Vec<Damage> {
    let files: Vec<_> = folders.iter().flat_map(|name| files(&dir.join(name))).collect();
    let count = random.random_range(1..=files.len().div_ceil(2).max(1));
    let chosen: Vec<_> = files.choose_multiple(random, count).collect();
    chosen.into_iter().filter_map(|path| Damage::inflict(path, random)).collect()
}

#[derive(Debug)]
pub struct Damage {
    path: PathBuf,
    offset: u64,
    bytes: [u8; DAMAGE_BYTES],
}

impl Damage {
    /// Inverts a few bytes, anywhere. None if the file has gone or is too short.
    pub fn inflict(path: &Path, random: &mut StdRng) -> Option<Self> {
        let last = fs::metadata(path).ok()?.len().checked_sub(DAMAGE_BYTES as u64)?;
        Self::inflict_at(path, random.random_range(0..=last))
    }

    /// The same, where the file first holds `text`. None if it does not.
    pub fn inflict_on_text(path: &Path, text: &str) -> Option<Self> {
        let offset = fs::read(path).ok()?.windows(text.len()).position(|bytes| bytes == text.as_bytes())?;
        Self::inflict_at(path, offset as u64)
    }

    /// The same, at a given place.
    pub fn inflict_at(path: &Path, offset: u64) -> Option<Self> {
        let file = fs::File::options().read(true).write(true).open(path).ok()?;
        let mut bytes = [0; DAMAGE_BYTES];
        file.read_exact_at(&mut bytes, offset).ok()?;
        bytes = bytes.map(|byte| !byte);
        file.write_all_at(&bytes, offset).ok()?;
        Some(Self { path: path.into(), offset, bytes })
    }

    pub fn remains(&self) -> bool {
        let mut bytes = [0; DAMAGE_BYTES];
        fs::File::open(&self.path).and_then(|file| file.read_exact_at(&mut bytes, self.offset)).is_ok()
            && bytes == self.bytes
    }
}
