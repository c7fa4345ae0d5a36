//! Tokens leave without waiting for every disk.

use super::engine::{compute_reference, create_request};
use super::group::Group;
use crate::api::{NewRequest, StreamEvent};

#[test]
fn first_token_of_a_long_prompt_waits_for_no_write() {
    let (mut group, request) = (Group::start(3), NewRequest { prompt: vec![1; 2000], ..create_request(1, 10) });
    let (_, call) = group.submit_request(1, request.clone()).unwrap();
    group.run_steps(1990);
    for _ in 0..12 {
        group.run_engine_step();
        group.deliver_engine_events();
        group.deliver_all_except(2);
    }
    let tokens = std::iter::from_fn(|| group.poll_event(call)).filter_map(|event| match event {
        StreamEvent::Token { token, .. } => Some(token),
        _ => None,
    });
    assert!(tokens.eq(compute_reference(&request).into_iter().take(3)));
}
