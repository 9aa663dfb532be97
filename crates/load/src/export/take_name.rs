//! Giving a file a name without destroying whatever has that name, even if it got it a moment ago.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempPath;

/// Moves `file` to `path`, and gives the new names of the files that were in its way.
pub(super) fn take_name(mut file: TempPath, path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut displaced = Vec::new();
    loop {
        file = match file.persist_noclobber(path) {
            Ok(()) => return Ok(displaced),
            Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => failure.path,
            Err(failure) => return Err(failure.error),
        };
        // The old file never has the temporary name, under which it would be cleaned up.
        let aside = path.with_added_extension(format!("replaced-{:08x}", rand::random::<u32>()));
        std::fs::rename(&file, &aside)?;
        if renameat_with(CWD, &aside, CWD, path, RenameFlags::EXCHANGE).is_ok() {
            displaced.push(aside);
            return Ok(displaced);
        }
        // A file system that cannot swap leaves the name free for a moment.
        std::fs::rename(&aside, &file)?;
        match std::fs::rename(path, &aside) {
            Ok(()) => displaced.push(aside),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
}

#[test]
fn of_many_files_that_take_one_name_at_once_none_is_lost() {
    let folder = tempfile::tempdir().unwrap();
    let (path, barrier) = (folder.path().join("all.nq"), std::sync::Barrier::new(8));
    let write = |thread: usize| {
        let take = |round: usize| {
            let file = tempfile::NamedTempFile::new_in(&folder).unwrap().into_temp_path();
            std::fs::write(&file, (50 * thread + round).to_string()).unwrap();
            barrier.wait();
            take_name(file, &path).unwrap()
        };
        Vec::from_iter((0..50).flat_map(take))
    };
    let mut files = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..8).map(|thread| scope.spawn(move || write(thread))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    files.push(path);
    let mut found =
        Vec::from_iter(files.iter().map(|it| std::fs::read_to_string(it).unwrap().parse::<usize>().unwrap()));
    found.sort_unstable();
    assert_eq!((found, folder.path().read_dir().unwrap().count()), (Vec::from_iter(0..400), 400));
}
