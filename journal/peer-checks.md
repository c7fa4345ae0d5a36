# Compatibility and absence are each decided once

## Problem

A review of 0.8.0 found five sites that compared peers, and each compared something else. A single group's relay checked only the
fingerprint, so an excluded node with another chat template could pass on calls that it had rendered differently. `caldera apply` had
its own copy of the rules for a reduced group, and one `match` in the acceptor served 20 kinds of connection.

## Decisions

- `network::compatibility` decides from two `Hello`s, by the connection's purpose. Every relay and group session needs the whole identity.
  The request service's own checks of the fingerprint and of a session version are gone, since the handshake covers both.
- Members still compare identities during formation, by a hash of the same list, because a node connects while it loads.
- `formation::absence` answers whether the others can do without a node. `apply` describes the planned group as announcements, and
  asks the function that forms epochs.
- `network::handlers` answers commands and connections to the request service. The latter get that service, and no `Membership`.

**Rejected.** A handler trait that `node` registers. No handler lives outside `cluster` yet, and enums keep each `match` exhaustive.

**Remains.** The checks of directories from before 0.6.0 keep their own state in `network::upgrade`, until old formats leave the live path.

## Draining one node of several groups

The node hands over its store, and the only store refuses. With `max_missing_nodes`, it also leaves its group. Without, the group would stop,
so the node stays a member and the group counts as draining while it announces that. Its restart therefore ends the drain.
Running `drain --group` instead was rejected: that lasts until *every* member has restarted, so a reboot would leave the group idle.
