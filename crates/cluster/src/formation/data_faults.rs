//! Finds a cable that carries heartbeats but no data, as one with an MTU mismatch does.

use std::collections::BTreeMap;

use caldera_system::NodeId;

use super::readmission::STABLE_MEMBERSHIP_NS;

/// Long enough for a group to form without one end of the cable. `Readmission` then spaces the further attempts.
const SUSPENSION_NS: u64 = 2_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct DataFault {
    time_ns: u64,
    suspends_cable: bool,
}

/// By peer, the latest fault of the data connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DataFaults(BTreeMap<NodeId, DataFault>);

impl DataFaults {
    /// A repeated fault suspends the cable, if `is_cable_optional`.
    pub fn record_fault(&mut self, peer: NodeId, is_cable_optional: bool, now_ns: u64) {
        let is_repeated = self.0.get(&peer).is_some_and(|fault| now_ns - fault.time_ns < STABLE_MEMBERSHIP_NS);
        self.0.insert(peer, DataFault { time_ns: now_ns, suspends_cable: is_repeated && is_cable_optional });
    }

    pub fn is_suspended(&self, peer: NodeId, now_ns: u64) -> bool {
        self.0.get(&peer).is_some_and(|fault| fault.suspends_cable && now_ns - fault.time_ns < SUSPENSION_NS)
    }
}
