# `failover` on stale stores denied acknowledged requests

**Found by** a model that reproduced the documented limits.

**Symptom.** After a power failure and a replaced disk, `failover` succeeded without a warning. The group answered a
permanent 404 for an acknowledged request, and served a deleted one.

**Cause.** The waiver replaced the caught-up rule with no check at all, and the resulting group could not be told from
any other.

**Fix.** Formation refuses a member list with fewer than two intact stores, or with too few stores of the latest epoch,
unless the waiver has `--accept-stale-stores`. Independently, a reduced epoch without two caught-up members has
`may_lack_writes`, and its leader answers 503 for an ID without a record. A tombstone still gives 404. Members remember
whose disk they have not merged, so that the next reduced group does not count them as proof.

**Rejected.** Equal epoch counters as proof: disks that were restored from one snapshot have them too. Refusing unknown
idempotency keys in such a group would refuse every new request of a careful client.

**Cost.** After a power failure and a failover, expired and mistyped IDs get 503 until the absent node returns or is
removed. A new installation that lacks a machine needs the option.

**Tests.** `failover_refuses_an_empty_store_and_never_denies_a_request_that_the_absent_machine_may_hold` in
`crates/caldera/tests/operations/failover.rs`, and `crates/cluster/tests/formation/replacement.rs`.

**Second round.** A model that tested this fix found two gaps. A deletion by label took the incomplete listing for
complete, and was confirmed. It now erases what it finds, and gets 503. And the store's epoch counter rises before a
merge, so an empty store looked current after an interrupted one. The file `merged-epoch` now holds the counter of the
last completed merge, which costs two syncs in each formation and needs no new store format. Its test is
`failover_refuses_an_empty_store_that_has_only_begun_a_merge`.

**A retry with an unknown key has no fix.** Take two histories. In one, a group with the absent node acknowledged key K,
and the other disks were then emptied or restored. In the other, nobody has ever sent K. The members' disks and the
call's bytes are the same in both, so the group must answer both alike. It cannot join the first request, whose ID, seed
and prompt it lacks. That leaves these choices:

| Answer | Effect |
|---|---|
| Accept (chosen) | A second request in the first history. It has another `x-request-id`, so no request's tokens are revised |
| Refuse | No new call with a key until the absent node returns. Restored disks look like those after a power failure, so that includes each failover after one, and stops `examples/resume.py` and every client that follows the manual |
| Refuse only after `--accept-stale-stores` | The same for the operator who has explicitly chosen to serve, and for a new installation that lacks a machine. Restored disks stay undetected |
| Derive the ID and the seed from the key | The template's date or a setting may give the retry another prompt, and a merge would then mix the tokens of two requests under one ID. A tombstone would keep a hash of a deleted key for ever |

The SDKs' retry counter does not separate the histories either: it is 0 when an application repeats its call, and above 0
for a new call that met the outage.

The expected failures are `known_issue_retry_after_failover_on_stale_stores_joins_the_first_request` and
`known_issue_retry_on_disks_from_one_backup_joins_the_first_request`.
