//! Printing that cannot change the outcome of a command.
//!
//! The standard `println!` panics if its stream is a full disk or a closed pipe. A command that has just committed
//! would then exit with 101, and a script would take the write for lost. The crates of the command line import
//! these macros with `#[macro_use]`, in place of the standard ones, so that no message can have that effect.
//!
//! They are for messages only. Output that is the purpose of a command, such as an answer or a token, is written
//! with `writeln!`, and it is an error if that fails.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write, stderr, stdout};

/// As the standard macro, but a message that standard output does not take goes to standard error.
#[macro_export]
macro_rules! println {
    () => { $crate::to_standard_output(format_args!("")) };
    ($($argument:tt)*) => { $crate::to_standard_output(format_args!($($argument)*)) };
}

/// As the standard macro, but a message that cannot be written is dropped.
#[macro_export]
macro_rules! eprintln {
    () => { $crate::to_standard_error(format_args!("")) };
    ($($argument:tt)*) => { $crate::to_standard_error(format_args!($($argument)*)) };
}

/// The body of [`println!`].
pub fn to_standard_output(line: Arguments<'_>) {
    match writeln!(stdout(), "{line}") {
        Ok(()) => {}
        // The reader has seen enough, as `head` does.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        Err(error) => to_standard_error(format_args!("warning: cannot print ({error}): {line}")),
    }
}

/// The body of [`eprintln!`].
pub fn to_standard_error(line: Arguments<'_>) {
    // There is nowhere left to report this failure.
    let _ = writeln!(stderr(), "{line}");
}
