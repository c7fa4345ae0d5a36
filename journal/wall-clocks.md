# No wall clock causes an irreversible step

## Problem

Release 0.8.0 cancelled an owner's requests when its last key expired, and any one store node could decide that. A model that
checked the release restarted one node with a clock 8 hours ahead, beside a key with 6 hours left. That cancelled the owner's
running and interrupted requests on all nodes, in 5 of 5 runs. If that node led, it also cached the verdict, so the owner got 503
everywhere for over 30 s after the clock's correction. Release 0.7.0 did neither.

The [earlier fix](bugs/expired-key-counts-as-active.md) had ignored a forward jump within a process, and listed a wrong clock at
the start as its cost. That was the wrong guess: machines mostly get a wrong clock when they boot.

## Options

| Option | Verdict |
|---|---|
| Cancel when all members' clocks agree | One bad time server, or the single clock of `caldera up`, still cancels without anyone's action |
| Interrupt instead of cancelling | Reversible only if someone resumes. An overnight batch would stop, and expire unfinished |
| Prove the expiry by monotonic uptime | Needs a saved clock for each key, for a rare and harmless case |
| **An expiry only refuses calls** | Chosen. An expired owner's background requests run to their `max_tokens` |

## The rule

Generations, cancellations, the leader's check of a new request and changes of cache scopes read only `is_revoked`.

That alone would bring back the earlier bug: revoking an owner's current key by its ID would cancel nothing while an expired key
is unrevoked. So that command also revokes the owner's other keys, if all have expired by the clock of **every** node. The
operator's revocation is the cause, and one right clock or one absent node prevents it. The command then says so.

## Every use of the wall clock

| Use | Effect of a wrong clock |
|---|---|
| A key's expiry | That node refuses or accepts calls. An ended stream is resumable |
| A new key's generation | **Was irreversible:** the next revocation of a key that only seemed expired cancelled the owner's requests |
| `keys withdraw` | **Was silent:** it skipped a key that only seemed expired, which kept the scope |
| The check that an owner's keys are all a gateway's, or none | Permits a key, which can be revoked |
| `GenerationLimit::started_unix_s` | Narrows a revocation, for requests of 0.5.0 or earlier only |
| The age of a request of store format 3 | Only lowers the age, which delays expiry |
| The order of drain commands | The next command uses a higher number |
| Certificates | Those of the cluster do not expire, and the clock has a lower bound |
| The cache of file hashes | Trusts an entry earlier or later. A mismatch refuses a node |
| `created`, the day of usage, a template's date | Recorded as read |

Timeouts, leases, request expiry, quarantine and the KV cache use monotonic time.

**Wrong guess.** An open call read the clock at each poll, and its comment gave the cancellation as the reason. A plain timer then
let the generic 401 overtake the one that names the request, so that read stays.

**Tests.** `crates/caldera/tests/operations/clocks.rs`.
