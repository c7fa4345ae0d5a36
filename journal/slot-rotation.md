# Slots for every owner, and rotation by step

## Problem

0.8.0 had `peak_sessions` slots for the whole group, and took one only from an owner with two more. These runs were on loopback, on 4 cores of a busy machine.

| Load | 0.8.0 | Cause |
|---|---|---|
| 16 owners decode long replies below `min_tokens_per_s`, and a 17th asks for one token | None in 200 s; 0.08 s beside 15 owners | No owner had two slots more |
| A burst of 256 | The last first token after 3.6 s, against 0.9 s with `peak_sessions = 256` | Slots grew by two in each step |
| 2,000 streams of 500 owners | The last first token after 50 s, and gaps of 12 s | A stream that lost its slot waited for another to end |
| The same | The leader's rank took 57 µs more for each token than a follower's; 7 µs with 256 streams | Each admission rebuilt the usage of all owners |

The large models are predicted to run below `min_tokens_per_s` at peak load, so the first row is the normal case for 140 people.

## Options

**The wrong guess was that slots should rotate by service received.** A step's time grows less than its rows. So 17 streams that rotate through 16 rows each get
16 / 17 of a step's rate, while a step with all 17 is only about 3% longer. Rotation among equal owners is worse for every one of them, in rate and in gaps.
It pays only where it protects an owner with few requests from one with many, or where a step has no more rows.

| Option | Assessment |
|---|---|
| Turns of about a second in `peak_sessions` slots | Not built. Gaps of seconds, less throughput, and a new draft context in each turn |
| A slot for every request that has memory | Not built. One owner's 100 requests would all miss the rate, and `queue_limit` would apply only once the KV memory is full |
| `peak_sessions` slots for each owner, and an equal quota of rows in each step | Chosen. A single owner sees no change, and no request waits for a slot that another owner holds |

The first version ordered an owner's streams by their last step. Ties then went to the same ones: with a quota of 12, eight of 16 streams decoded in every step and the
others in every second one. The order now includes the rank within that step.

A burst needs a further rule. With 256 decode rows in each step, 2,000 prompts of 32 tokens get only half of the rows. So the burst's own streams wait after their first
token, until its prompts are done. That moves waiting from before the first token to after it, and adds no throughput. Established streams are exempt, and 16
simultaneous follow-ups are no burst.
The first version gave each such stream a token every 2 s without a limit on their rows. On overloaded cores that made 1,000 tokens/s in all, that took the prompts' time, and the last first token came after 49 s.

**Admission** now takes all requests of equal rank in one pass over the sequences. The victims of a preemption and the blocked requests are computed once for a pass,
instead of once for each waiting request.

## Live

These are single runs of the first version, on 4 overloaded cores. The 17th owner's token came after 0.22 s. With 2,000 streams, the longest gap was 3.2 s, and the leader's rank took 18 µs more for each token
than a follower's, which took 319. The last first token still came after 49 s. The limit on a burst's rows is only simulated: its prompts then take at most 1.15 times their rows' time, or 1.5 times on a slow group.

## Not solved

The request service still reads all running requests after each step and each confirmed write. It took 35 µs for each token with 256 streams, and 60 with 2,000.

A 17th request of one owner still waits for one of that owner's own, so people who share a key should be [told apart by the gateway](../docs/api.md#gateways). A request that lacks KV
memory waits for it as before, since rotating memory would recompute contexts.

## The resulting rules

- An interactive owner gets `peak_sessions` slots. It gets a further one if the rate would hold with no owner above that count, and such slots at most double in a step.
- The quota is the greatest of: the slots of the owner with the fewest; what fills a step to `peak_sessions` rows; and what keeps the step within 72% of `1 / min_tokens_per_s`.
  An owner also gets at least an eighth of its slots.
- A step has at most 256 interactive rows, or `peak_sessions`. They go to one stream of each owner, then to a second one, and so on, and the owner that has waited longest goes first.
- A follow-up passes its owner's new requests that arrived up to 30 s earlier. An interrupted stream passes both.
- A burst is more than `peak_sessions` short prompts with more rows than a step has. Meanwhile a stream with fewer than four tokens gets at most one every 2 s, and such streams get at most 32 rows of a step.
- If draft contexts are short, rotating streams give theirs up.
