# Independent check of release 0.8.0

A model that wrote none of the code made this check, on the unchanged binary of e162a0ac. No recorded history had a lost request,
a wrong, repeated or missing token, an undone deletion, or a halt that took over 2 s. Upgrades from 0.7.0, and rollbacks to it, kept everything.

## Finds

Each occurred in 5 of 5 runs with default settings, and in none of 3 runs without its trigger.

| Find | In 0.7.0 |
|---|---|
| [One node's fast clock cancelled an owner's requests](wall-clocks.md) | No |
| On the leader, it also refused that owner everywhere, after its correction too | No |
| [A drain waited for background requests that nobody read](bugs/drain-waits-for-background-request.md) | Yes |
| [No group formed after a second restore](bugs/second-restore-after-move.md) | No |

## Promises that changed

The four guarantees stand. Stronger now: a token needs two synced copies, far fewer pairs of flips cancel, and several groups have procedures for backup and removal. The README's known issues grew from 13 to 31 entries. These promises are **weaker**:

| Subject | 0.7.0 | 0.8.0 |
|---|---|---|
| Expiry | Inexact only on restored disks | An expired request can also run again in a reduced group |
| Deletion | Only a rollback undoes it. No "node of the group" holds it | Older disks serve it too. Only "members" are covered. An unwritable sector keeps it |
| Quarantined file | Erased at the next deletion or expiry | At the next deletion, or after a whole retention |
| All disks but one lost | "Nothing is lost" | Tokens may be generated again, and reinstalled machines need a command |
| One slow disk | Streams wait only at the release limit | With two members, each token waits |
| Disk stall | Ends the epoch after 1.4 s | After 20 s, if no group can form without that node |
| Quota | Running requests work | They pause after 4 MiB |
| Checksums | "KV", and every change within a word | "Stored KV", and within an aligned pair of bytes. Exchanged words pass |
| Rolling restart | No stream ends | Unless it outlasts the stop timeout |
| Resuming | Needed after a node's failure or a long outage | Also if that node is cut off for 10 s |
| Structured output | An invalid number or restricted string gets a substitute | The reply fails |
| Key expiry | Ends open calls | Also cancels unfinished requests |
| Limits | 4,096 connections, and no disk share | Shares for each owner, with 429 |
| Applied settings | Outlast an older cluster file | That file undoes them |
| `failover` | No stated limit | Needs a majority. Three store nodes need it after one failure and one restart |

## Recorded histories

The recorder for 0.7.0 was extended to several groups, replaced machines and saved requests of up to 900 KB. Every seed was new. The load used all four APIs, with resumes, keyed retries, cancellations, deletions, schemas and key changes.

| Layout | `max_missing_nodes` | Histories | HTTP calls | Requests | Faults | Tokens |
|---|---|---|---|---|---|---|
| One group of 2 to 8 | 0 | 5 | 56,355 | 9,141 | 449 | 359,888 |
| One group of 3 to 8 | 1 | 8 | 99,541 | 17,169 | 525 | 551,131 |
| One group of 5 | 2 | 1 | 14,234 | 2,796 | 150 | 76,466 |
| 2 to 5 groups, 3 or 5 stores | 0 | 9 | 105,803 | 23,944 | 959 | 925,247 |
| 2 groups, 3 or 5 stores | 1 | 3 | 37,252 | 9,723 | 249 | 361,838 |
| **All** | | **26** | **313,185** | **62,773** | **2,332** | **2,274,570** |

| Faults | Count |
|---|---|
| Pauses | 502 |
| Cut, delayed, stalled or reset connections, and partitions | 616 |
| Kills, also after a partial broadcast | 519 |
| Power losses that discard unsynced data | 86 |
| Empty, old or damaged disks | 249 |
| New machines, fresh bundles and moved directories | 130 |
| Full, slow or frozen disks | 48 |
| SIGTERM, drains, `failover`, `apply` and clock jumps | 182 |

| Promise that held | Evidence |
|---|---|
| Indexes once, in order and never revised | Every stream. 4,690 errors named the right index |
| Output equals one machine | 2,215,175 tokens on one node, and 4,859 requests in `caldera reference` |
| Acknowledged requests and delivered tokens stay | Every listing, and 62,150 reads |
| Halt within 2 s, and retryable refusal | 101 outages, 23 of them with several groups, and 5,220 calls |
| Cancellation keeps tokens | 1,459 requests |
| Deletion and expiry erase and hold | 2,982 searches of all stores, and 19,085 requests with a short retention |
| Idempotency, revocation, ownership and usage | Every applicable call |

The checker detected 29 of 29 planted defects. Its rule against failed requests was relaxed for schemas, whose failures it then compared with one machine. Two other alarms were documented behaviour: a failover without standby copies, and a cache miss with several groups. One history ended early on an error of the recorder.

Two directed checks ran too. 21 sequences of the manual's procedures had 801 steps, such as replacements, rotations, restores and changes of groups, and gave only the last find. 1,478 scripted replies with tool calls and stop strings gave the same result for two tokenizations, streamed and unstreamed.

**Not checked:** speed, memory errors, `memory_limit`, long contexts, real networks, systemd, nginx, LiteLLM, SDKs, web pages, `store import`, and releases before 0.7.0. With several groups, the halt was checked only when no group or no store remained.

## Compatibility with 0.7.0

**The upgrade holds.** Twelve installations of 0.7.0 were upgraded by the changelog, and ten were rolled back and upgraded again. They had 1 to 6 nodes and up to 3 groups. Among them were applied settings, added, removed and replaced machines, rotations, edited files and absent nodes. Some had read-only bundles, a draft model, or slices whose source was deleted. One ran SmolLM2-135M. Seven were killed instead of drained.

Keys, grants, labels, usage, cursors, idempotency keys and response chains survived. Counting the rollbacks, 578 continuations of unfinished requests, with 92,306 tokens, equalled 0.7.0's own events, also under schemas. So did 298 replays. The old `api-ca.crt`, an `hf:` cache without a hub, and a directory of `caldera up` kept working.

**Commands and calls hold.** No option, metric or sampled JSON member was removed, and 34 of the old manual's command lines exited with 0. Of 1,174 calls sent to both releases, 45 changed from 200 to 400, and the changelog covers 39. It lacks two small notes:

- Labels of over 512 characters now count towards the 16 KiB, so 250 of them get 400.
- A new seeded request with a schema can *complete* with other tokens. `system_fingerprint` changes, so no promise is broken.

## Triage

This section rests on reading. "Default" means default settings, with plain use or one ordinary fault. The entries are those of that release's README.
A number names a rule of [one-history.md](one-history.md). The other three proposals were:

- **Calls.** After one malformed call, the rest of the reply is content.
- **Repetitions.** A deleted call's idempotency key stays refused for an hour, and follow-ups inherit labels.
- **Hardware.** State that ECC memory and two stores are required, and let `caldera doctor` warn without them.

| README entry | Default | Inherent or fixable | Rule |
|---|---|---|---|
| 1a. nginx or LiteLLM repeats a deleted call | Yes, behind them | Fixable | Repetitions |
| 1b. LiteLLM drops labels, `seed` and `cache_salt` | Yes, behind it | Inherent: the body equals a valid one without them. It belongs in the manual | None |
| 2. An overwritten source changes the model | Yes, one wrong copy | Fixable. The journal's proof assumes that overwriting must remain a way to change it | 4 |
| 3. Flipped bits | Yes, without ECC | Inherent: each value is unprotected after its last check | Hardware |
| 4a. Second group by replacement, restore, upgrade or `failover` | No | Fixable. The proofs assume that first starts and replacements need no command | 3 |
| 4b. Second group of clones | No | Inherent for exact copies: they have all inputs of the originals | None |
| 5. A deletion by label misses an expired request | No, needs a restore | Fixable: it needs an expiry that can be undone | 1, 2 |
| 6. An unacknowledged resume undoes an expiry | No, needs two reduced starts | Fixable | 2 |
| 7. Early expiry on restored disks | No | Fixable | 1 |
| 8. `store: false` returns | No, needs two reduced starts | Fixable | 2 |
| 9. Restored disks or a rollback lack later writes | No | The loss is inherent: no disk has the writes. Serving without consent is fixable, unless the bundles are restored too | 1 |
| 10a. Damage to the only store | Only with one store | Inherent: no other copy exists | Hardware |
| 10b. Unreadable first sectors and a power failure | No, two faults | Fixable: the code must guess whether the file has format 4 | 6 |
| 11a. Markup under `tool_choice: "none"` | Yes | Fixable only by omitting the tools. No call is delivered | None |
| 11b. An end tag splits an unquoted argument | Yes, rarely | Inherent: both readings have the same text | None |
| 11c. A `custom` tool's grammar | Yes | A documented omission, not a defect | None |
| 12. A quoted call is delivered | Yes, rarely | Fixable: the proof assumes that a call after a malformed one must count | Calls |
| 13. A foreign directory from before 0.5.0 | No | Fixable | 6 |

| Caveat or option in the manual | Default | Inherent or fixable | Rule |
|---|---|---|---|
| "The wall clock jumps: Nothing" is false | Yes, with `--expires` | Fixable | 5 |
| `--accept-stale-stores` on `failover`, `apply` and `init` | No | One override is inherent after the loss of a majority. Merging afterwards is not | 1 |
| Cancelled becomes completed; a raised retention revives; one key has two requests | No | Fixable | 1, 2 |
| Replacement without `apply`; read-only bundles count as clones | No | Fixable | 3 |
| Several groups serve an empty store after a misplaced restore | No | Fixable: an empty store must not start by itself | 3 |
| An older cluster file undoes `apply`; the confirming header line | Yes, with a deployment tool | Fixable: version each file, and refuse an older one | 3 |
| `model_sha256`, `slices/source-files`, exits after `quantize` | Opt-in, or no | Fixable | 4 |
| `store import` of old directories; the changelog's limits by release | No | Fixable | 6 |
| `max_missing_nodes` and `failover`: 503 for unknown IDs | No | Inherent while one disk may be restored, and safe | None |
| A call that got 503 may take effect; a retry without a key is saved twice | Yes | Inherent: a reply can be lost | None |
| Absent disks, backups and SSD remnants keep text | Yes | Inherent for unreachable media. Full-disk encryption limits it | None |
| A follow-up keeps a deleted response's text | Yes | Fixable: inherit labels, as compactions do | Repetitions |
| A changed model or two lost disks lose tokens | No | Inherent, and reported | None |
| `enum`, `maxLength` and dropped units change a value | Yes | Fixable: fail, as numbers do. More replies would fail | None |
| Cache scopes, or a gateway without `--identity-header`, reveal equal text | No | Inherent in a shared cache | None |
| A revoked key streams for up to 1.6 s | No, several groups | Inherent: the node must first learn of it | None |
| `request_crashed_group` for an unrelated request | No, needs 7 crashes | Inherent in any bounded test | None |
| `drain --skip-unattended` before a model change | No | Explicit, and reported | None |
