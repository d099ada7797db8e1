#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| viewsync_fuzz::datagrams(data));
