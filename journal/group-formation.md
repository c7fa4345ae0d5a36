# Group formation

## Problem

A group needs every node, must halt within 2 s of any loss, and must form again fast enough that streams resume within 3 s of
a crash. Old processes, old disks and duplicates must never get into an epoch.

## Options

| Option | Outcome |
|---|---|
| Raft or a membership service | Not built. An epoch needs all nodes, so elections buy nothing |
| Request and reply messages (join, propose, accept, abort) | Not built. Every lost message needs a retry rule and a timeout |
| Each node announces its whole state; rank 0 proposes by announcing its epoch | Chosen. The latest message supersedes all others, so a reconnection needs no special case |
| Cable heartbeat connections for each epoch | Not built. A cut cable would give a loop of failing epochs and no cable state during an outage |
| Heartbeat connections that outlive epochs | Chosen. A node is not ready while a cable is down, and the status names the cable |

Any member can deliver the proposal. Otherwise a follower could get another follower's first message before the leader's
proposal, and would need a buffer for epochs that it does not know.

## What each rule is for

Each rule was removed in turn, and the two-node stateright models and the simulation were run.

| Rule removed | Model checker | Simulation (4,000 seeds) |
|---|---|---|
| A ready follower must have heard the leader's current nonce | Fails: repeated proposals with stale nonces | Fails (seed 1344) |
| A node that declines a proposal takes a new nonce | Fails: deadlock after 37 events | **Passes** |
| The epoch counter is the maximum over all nodes, not the leader's | Fails | Fails |
| An epoch with another incarnation of a member is obsolete | Passes | Passes |
| Timeouts are checked before a queued heartbeat is read | Passes | Passes |

The second row is why both methods are kept. No test shows a need for the last two rules: the closed connection and the
echo-based lease cover the same cases. They remain as second checks.

The models have 323,050 states (2 nodes, a cable, 2 faults), 121,362 (2 nodes, 3 faults) and 3,551,481 (3 nodes, 1 fault).
Liveness is stated as two invariants, bounded attempts and no deadlock, because stateright's `eventually` misses cycles.

A bug that only the socket test found: a node that was shutting down announced that it was ready, and joined a new epoch in
the 20 ms before its connections closed.

## Leaving TLS on a data connection

rustls reads ahead. If the acceptor sent a collective frame right after its last TLS record, the dialer's TLS layer could
consume it. So session tickets are off, and the acceptor is silent until the dialer's first bare byte.

## Measurements

8 processes on 32 Zen 5 vCPUs, narrow-96, 3 threads each, 50 us links, 16 streams with 64-token prompts, one run:

| Quantity | Values (ms) |
|---|---|
| From the proposal to serving, with 28 TLS handshakes, calibration and the store merge | 24 to 29 (6 formations) |
| The same with 1 parked thread on 16 shared cores | 114, 116 |
| From SIGKILL of rank 0, 3, 7, 0, 5 until all 16 streams continue, with the restart | 685, 503, 939, 531, 500 |
| From SIGSTOP of rank 0, 4, 6 until another node refuses requests | 894, 1004, 994 |
| From SIGCONT until all nodes serve | 46, 67, 66 |

## The resulting protocol

| Connection | Between | Lifetime | Carries |
|---|---|---|---|
| Control | Every pair of nodes | Until it fails | Heartbeats with each node's state, saved requests, tokens |
| Cable heartbeat | The ends of each cable | Until it fails | Heartbeats |
| Data | The ends of each cable | One epoch | Collectives |

Each starts with mutual TLS 1.3, and each side checks that the other's certificate has the expected node name. A peer
without such a certificate gets nothing but the handshake, and has 2 s to finish it. The data connection then exports
one key for each direction and leaves TLS, so that compute threads encrypt in place. Certificates do not expire, and no
timeout uses the wall clock.

1. A node is available when it has loaded. It is connected to a peer when their control and cable heartbeats are echoed,
   and the peer has the same model hash, tokenizer, KV type and numerics version. The protocol version and the cluster
   file are compared at connection.
2. Each node announces the largest valid member list that contains it. When all nodes of a list announce it, the first
   proposes an epoch made of one nonce from each. A nonce is a random number drawn at process start and a counter, and
   is used once. An old disk or a woken process therefore cannot be in an old epoch.
3. The members open data connections, agree on the API keys, and merge their request stores. Then they serve, and copy
   missing KV between steps.

A second process with a member's name is refused for as long as the first is connected.
