//! No request body panics the parser, and no error quotes a body.

#![no_main]

use caldera_server::{Endpoint, parse_request};

const CANARY: &str = "zqxjzqxj";

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // One byte stands for the canary, so that the fuzzer can put it anywhere.
    let body = input.split(|&byte| byte == b'@').collect::<Vec<_>>().join(CANARY.as_bytes());
    for endpoint in Endpoint::ALL {
        if let Err(error) = parse_request(endpoint, &body, &Default::default()) {
            assert!(error.status == 400 && !format!("{error:?}").contains(CANARY));
        }
    }
});
