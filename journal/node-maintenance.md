# Restarting one node without ending a stream

**Problem.** With `max_missing_nodes = 1`, a rolling restart ended all 16 streams of 16, although the group never stopped. A stream is a connection to one node, and
the stock SDKs do not resume. An excluded node ended its streams after 10 s, and a hung request thread blocked every call of its node. With 133 batch requests
pending, a group's drain refused everybody for as long as they ran.

## The relay

A node's clients have their own lock, and their calls leave through a queue. Its other end is the local epoch, or a connection to a member. To the clients, a relay
session is one more epoch, so the existing reattachment keeps streams gapless and compares the last 256 tokens. The member puts a session index in the top 16 bits
of each call ID. The leader therefore needs one new message, which removes a closed session's subscribers without interrupting their requests.

| Option | Why not |
|---|---|
| Proxy HTTP to a member | An open stream has decoder state, and would need a resume in each of four APIs |
| Stay a member until the streams end | The exit is then an unplanned failure for the others. It is the fallback without `max_missing_nodes` |
| Use the control channel | A node of another group has none |

These were not built. The relay carries every kind of call, but the HTTP server of a node outside an epoch still answers 503.

## The handover

A node announces its departure, and withdraws once each member has echoed that, the others can form a group, and no member lacks KV pages. Of two departing
members, the lower ID goes first. A planned absence does not count for the readmission delay. A withdrawn node returns after 1 s in which the others cannot form a group.

Each handover and return is a new epoch. New calls wait up to 1.5 s for it, and calls in flight are repeated. A submission is looked up by its ID instead, and gets
503 if it was not saved, since an absent node may hold a provisional record under that ID. A deletion is not repeated, since it would get 404.

SIGTERM cannot tell a rolling restart from a shutdown of the site. It waits for a peer that is connected, or was within 5 s, and not at all if every connected node
is stopping. `caldera drain --node` waits without that bound. Without `max_missing_nodes` the default stop timeout stays 0, as in 0.6.0, and the systemd unit sets it.

## Measurements

`tests/clients/test_rolling_restart.py`: 8 nodes with `generated:tiny`, nginx and 16 SDK clients on 3 shared cores. A gap includes the wait for the first chunk.

| Restarts | Replies | Errors or wrong texts | Longest gap |
|---|---|---|---|
| 8 | 147 | 0 | 0.33 s |
| 40, with bodies of up to 300 kB, beside a build | 683 | 0 | 0.67 s |

A formation took 110 to 140 ms at the end of the first run. No large model was measured.

## What failed

- A separate lock alone left a call waiting for 5 s behind a hung thread, until the epoch ended. A queued call is now refused when the lease ends.
- That check's timer first woke the caller, and then its task's end did. The tests that block a thread in a waker failed each time. It now only sets the reply.
- `caldera drain --node --cancel` failed at once for a restarting node, 3 times in one history. It now retries for 3 s.
- The manual's `proxy_request_buffering off` keeps nginx from retrying a body that it has begun to send. The recipe now buffers in memory.
