# Cancelling without losing delivered tokens

## Problem

Tokens reach clients before they reach a disk. That is safe for a request that continues, since they are generated again. A
cancellation froze the request at whatever had survived: the fault check saw a client with 23 tokens whose request ended with 0.
The new leader cannot ask how many were delivered, because the nodes that delivered them may have died too.

## Options

Only the last was built, so the others have no numbers.

| Option | Objection |
|---|---|
| Sync before each token | Puts the disk and a control round trip in every step |
| Ask the surviving nodes what they delivered | Knows nothing of the leader's own clients, or after a power loss |
| An implicit limit, the saved count plus a constant | Needs no new format, but cannot record that nothing was lost. Every cancellation of an interrupted request, the Stop button's case, would generate more |
| Block the call until the tokens are back | A 64,000-token prefill outlasts any client's timeout, and the intent is lost in the next fault |
| A saved release limit, and a saved `cancelling` state | Chosen. It needs store format 2 |

## Design

The limit is a lease on token indexes. It is 256 ahead, and is raised for all requests in one write when any has 64 left: a
sync every 192 steps, beside the one every 10 s. Its effect on token gaps was not measured separately. A larger headroom means
fewer syncs, and more tokens that a cancellation generates for nothing.

Three rules keep that waste rare:

- A leader that outlives its epoch knows the exact count, and writes it as the limit. So only the leader's death leaves doubt.
- An interruption writes the exact count too.
- A prompt of over 1,024 tokens gets no limit until most of it is prefilled. Otherwise cancelling a queued 64,000-token
  prompt after a restart would run its whole prefill. At first the limit came with the first token, which then waited for a
  sync behind the KV writes: in one run of `prefill-9000` it arrived together with the second. The limit is now written when
  a progress event shows at most 4,096 tokens and half of the prompt left, which includes every follow-up to a cached
  document. A prompt that passes from less than half to its end between two events, a second apart, still waits for one sync.

A request that reaches its natural end while `cancelling` ends as `cancelled`, since the client was already told so.

The limit is merged with the state, by version, and not as a maximum, because it must be able to fall. The price is one case:
an unconfirmed cancellation on a removed disk wins when that disk returns, and keeps only the saved tokens.

## Format

Rewriting every row was rejected, since the salvage of a corrupt version 1 file would need the old decoder anyway. The new
fields follow the old ones, and a row that ends early has a limit of 0. So the migration changes only the version number. A file
that 0.1.0 wrote is a test fixture. Once, 0.1.0 also served 100,000 requests over HTTP; 3,000 of them, 100 deleted, then read
the same from the new program in each of 12 starts.

## Checks

The 20,000 schedules now check the count that a cancellation keeps. Without the regeneration they fail at seed 5. The fault
checker's exemption is removed. Under only leader, all-node and disk faults, 88 faults and 46 cancellations had no violation.
