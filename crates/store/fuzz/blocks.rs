//! No bytes may make a block decoder panic, hang or read out of bounds, even if their checksum is right.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| hexad_store::exercise_decoders(bytes));
