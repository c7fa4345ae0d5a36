# An independent check of upgrades, API keys and dropped input

It covers [confirmed keys](confirmed-keys.md), [the completion of an upgrade](upgrade-completion.md),
[the verdicts on request members](request-verdicts.md), [slow links](link-quality.md) and
[two refusals](errors-without-a-position.md). All nodes ran on loopback, with generated models.

## Upgrades

Builds of 9467c48, 0.4.0, 0.5.0 and 0.6.0 wrote formats 1 to 4, and were killed.

| Case | Result |
|---|---|
| Three nodes with running, interrupted, cancelled, completed, deleted and expired requests, and active and revoked keys. Each format was upgraded through 25 kills, from one disk, and without the leader | In all 12 runs, every node replayed the same events, two requests ended with the old build's 1,500 tokens, and retries found their requests. The usage of formats 3 and 4 stayed exact |
| `caldera up` through 12 kills, with the ranks 4, 2, 4, 1, 3, then 2, 4, 1, then 3, 1, 3 | No difference in 12 runs |
| The import of another installation's directory, with a deletion of the same label or a retention of 1 s | The group's own request stayed |
| A legacy directory with a flipped header bit, a zeroed header or only a key list | **Its keys became valid. Fixed:** either copy of the format version counts, and so does a list without checksums. A missing `authority-id` was rejected as evidence, since `caldera up` removes it at each start |
| The printed import command for a renamed cluster file | **It named only the directory. Fixed,** with quoted paths |
| Two legacy directories fail over without the upgraded node | They merge, with their keys. Their files equal those of a first upgrade, and a later refusal would come after acknowledged requests. The manual states it |
| A revoked gateway of 0.4.0 | Each restart interrupts the other gateway's resumed request again, unless it has a stream. Nothing is lost, and its user's next request ends that |
| A request of 0.5.0 under its owner's new key | It ran through the upgrade and two restarts |

By reading, two legacy stores still count as newer, and can bring back an unacknowledged submission: one with neither a
header nor a key list, and one that 0.6.0 opened but never merged. Both were [later reproduced and
fixed](upgrade-completion.md#stores-whose-header-hides-their-origin), as was the repeated interruption.

## Keys under faults

Clients called four routes on every node for 60 s, while commands created and revoked keys. The faults were drawn from
kills, pauses, emptied directories, and old or corrupt lists. No active key got 401.

| Group | Calls | Successes with a revoked key or none |
|---|---|---|
| Three nodes, where no pause or emptied directory was drawn | 18,916 | 0 |
| Two nodes, in two runs | 14,011 and 13,687 | **10 and 20** |
| The same seed with `allowed_hosts`, which always requires a key | 13,882 | 0 |

All 20 read the status or the metrics of the emptied node, within 0.6 s. It equals a new node of a group without keys
until a peer's list arrives. Answering 503 until then closed that, but also hid the status of every starting group without
keys, and 5 of 30 tests of operations failed. That change was reverted, and [another rule](confirmed-keys.md#an-emptied-node-on-loopback)
replaced it.

## Input

168 cases returned replies as input through the OpenAI and Anthropic SDKs, LiteLLM, LangChain, LlamaIndex, Pydantic AI,
smolagents and the Agents SDK. None gets 400 now, and one ended early at the random model's token limit. Single members
were compared with 0.6.0 by their effect on seeded output.

| Finding | Now |
|---|---|
| A whole Messages reply got 400, because of members that Caldera adds. 0.6.0 accepted it | Accepted |
| LiteLLM's `reasoning_items` got 400, and `reasoning.content` was dropped | Both reach the prompt |
| `random_seed`, `sampling_seed`, `safe_prompt` and three providers' search options were dropped | 400 |
| An escaped quote in `Prefer` hid or invented `respond-async` | Fixed |
| Other unknown top-level names, such as `repeat_last_n` and `nvext`, are dropped | Unchanged, as the manual says |
| Reasoning switches have no effect on `/v1/completions`, nor `name` if the template omits it | Unchanged, since only a template reads them |

Four nodes and six busy loops on one core showed no slow cable in 120 reads across 8 restarts. An emulated 2 Mbit/s was
reported in 15 of 15.

## Verdicts and tests

| Limit | Confirmed because |
|---|---|
| Replaced machines that keep running | Neither side receives anything from the other |
| A free key after choice 0 was erased by 0.5.0 | That version hashed a later choice from the random ID and an empty body |
| Go and GnuTLS after a rotation | A certificate that the old key signs directly needs a new file that trusts the lost machine's too |
| A foreign directory at the first upgrade | Disjoint epochs of format 3 could show two installations, but not which is the site's |
| A rotation from an outdated backup of 0.5.0 | The removed test that accepted it had the same steps as the one that now demands a refusal |
| No token index for a sequence number, and no ID for a retry, in an outage | An isolated node's store can be old or lack the tokens |

The changed assertions follow the changed behaviour, and lost no other strictness: 503 for unconfirmed lists, replaced
corrupt lists, the unreadable key file, old disks and unanswered images. The first reproduction of the oversized list needs
`keys create` on a stopped node, which is now refused. Its replacement passes the same 4 MiB, and finds no violation.
