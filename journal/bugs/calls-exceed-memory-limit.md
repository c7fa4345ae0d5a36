# Ordinary calls exceeded `memory_limit`

**Found by** models that tested connectors, disks and stress. **Symptom:** unread streams, open chats, listings, follow-ups,
tokenizing, grammars, expiries and deletions each took a node above its limit, by up to gigabytes.

**Cause.** Only received bodies and rendered results had a budget. Every other copy of client data was bounded by the 4,096
connections, or by a count of records of any size.

**Fix.** `CallMemoryLimits` gives each of four parts an eighth of the planned memory above 24 MiB, and the leader keeps the rest.

| Part | Covers | Beyond it |
|---|---|---|
| Buffers | Bodies with their parsed form, open streams, unread results, and chats that wait for the prefill of their next turn | 429 or 503. A chat only loses that prefill |
| Work | Tokenizing, saving, listing and rendering | The call waits, and drops a snapshot meanwhile. A text that needs over twice the part gets 413 |
| Two compilers | The heap of the child process | 413. `TOO_COMPLEX` could select another grammar, so the output would depend on the limit |

A listing keeps one page while it scans. The leader keeps labels up to an eighth of its memory and hashes of the others, and reads
those for a page. It loads requests with one outstanding read, and pauses while 8 MiB of them wait for a write.
A deletion had also kept a copy of the body, only to know its owner.

The tokenizer's factor of 48 is from a peak of 647 MiB for 15 MiB of text. An unread stream held three copies of its settings, and is charged four.

**Tests.** `crates/caldera/tests/operations/memory/calls.rs`, and the unit tests in `crates/server/src/memory`.

**Wrong guess.** One waiting budget for everything deadlocks, since a follow-up holds its body before it knows the size of its
conversation. It would also let a client that does not read block the others.

**Cost.** Under a tight limit, the leader queues as few as half as many requests, and large calls run one at a time. Texts and schemas that
exceeded the limit are refused. A load can wait for one further batch of the store. The messages between nodes have changed.

**Not covered.** One oversized body, conversation or result, the lower bounds of the parts, a parser's caches, and the directory's fixed
size for each request. [Results and connections](results-and-connections-exceed-memory-limit.md) have the attempt at the first.
