//! Groups of `Membership`s in one process, on real sockets, with a scripted rank.

mod faults;
mod forming;
mod group;
#[path = "../support/proxy.rs"]
mod proxy;
mod refusals;
