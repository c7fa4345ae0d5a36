//! A machine that pauses, and calls to it when it has just woken.

use rustix::process::Signal;

use crate::failover::{start_site, wait_until_covered, wait_until_reduced};
use crate::site::{Site, TIMEOUT, wait_until};

#[test]
fn machine_that_wakes_from_a_pause_refuses_no_call() {
    let mut site = start_site(3, "mesh", 1);
    // The first return is immediate. The second is delayed by 2 s, which exceeds the time for which calls can wait.
    for is_return_delayed in [false, true] {
        wait_until_covered(&site);
        site.send_signal(0, Signal::STOP);
        wait_until_reduced(&site, 0);
        std::thread::sleep(std::time::Duration::from_millis(500));
        site.send_signal(0, Signal::CONT);
        let mut relayed_deletion_count = 0;
        loop {
            let mut stream = site.open_stream(0, 10, 20_000);
            stream.read_tokens(1).unwrap();
            site.resume_stream(0, &mut stream);
            let url = site.get_url(0, &format!("/v1/requests/{}", stream.id));
            let calls = [site.http.get(&url), site.http.post(format!("{url}/cancel")), site.http.delete(&url)];
            let [.., deletion] = calls.map(|call| call.send().unwrap().error_for_status().unwrap().text().unwrap());
            relayed_deletion_count += usize::from(deletion.contains("ws0"));
            let stream = site.open_stream(0, 10, 3);
            site.finish_stream(stream);
            if site.is_healthy(0) {
                break;
            }
        }
        assert!(relayed_deletion_count > 0 || !is_return_delayed, "no deletion named ws0 as absent");
    }
    site.verify_outputs();
}

#[test]
fn leader_that_keeps_pausing_loses_its_role_also_after_a_slow_formation() {
    let pause = std::time::Duration::from_millis(250);
    let mut site = Site::start(3, "mesh", "standby_copies = true\nlink_latency_us = 20000");
    // The duration of the first formation is disregarded.
    site.stop_node(2, Signal::KILL);
    site.start_node(2);
    site.wait_until_serving();
    wait_until_covered(&site);
    let status = site.get_status(1);
    assert!(status.last_formation_ms.unwrap() > 250.0, "{:?} ms", status.last_formation_ms);
    let (leader, _stream) = (status.leader_rank.unwrap(), site.open_stream(1, 10, 20_000));
    wait_until(TIMEOUT, "another node leads", || {
        site.send_signal(leader, Signal::STOP);
        std::thread::sleep(pause);
        site.send_signal(leader, Signal::CONT);
        std::thread::sleep(2 * pause);
        site.get_status(1).leader_rank.is_some_and(|rank| rank != leader)
    });
}
