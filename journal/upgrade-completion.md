# The first full group completes an upgrade

**Problem.** A data directory from before 0.6.0, a legacy directory, could return at any time and merge automatically. That
caused three open bugs:

- Its format does not say whether a submission was acknowledged, so it could
  [bring back](bugs/old-disk-erases-requests.md) one that a deletion by label or owner had selected.
- To erase such a submission when its retry was deleted, an upgraded installation kept a hash of every deleted request
  with an idempotency key, permanently.
- It has no ID, so [another installation's](bugs/wrong-data-directory.md) made its API keys valid.

The earlier proofs that these have no fix all assume that such a directory must merge without an operator.

**Rule.** The first full epoch of store format 5 saves `Marker::UpgradeComplete`. A store with that marker saves no retry
hash, and removes the existing ones after each merge, since a disk of format 4 can bring them back. It removes the rows
themselves, because their IDs are the hashes. A node with the marker refuses a legacy directory that has completed no
merge. The operator empties it, or confirms its requests with `caldera store import`, which disables its keys. A reduced
group saves no marker, so a node that is absent during the upgrade joins as before.

**Decisions.**

| Question | Chosen | Rejected |
|---|---|---|
| Where the origin of a store is saved | An empty file, synced before the format changes, and removed on every member before the marker is written | In the store, it would be known only after the model is hashed, when the node has long sent its keys. An image would also replace it |
| When a legacy node sends its keys | In an epoch whose members all report no marker. The merge waits for the keys | Deciding for each connection lets the keys reach a node with the marker through an empty one |
| What a refused node does | It runs, and every node's status has its message | An exit would show it as `missing`, in a restart loop |
| When the hashes are removed | After a merge | On the marker's arrival, a merge could miss a row that it had just listed |

**Mistakes.** The refusal first named the paths of the refusing machine, which a run with separate directories showed. The
legacy node now sends its own text. The first `store import` also accepted a healthy directory, and would only have disabled
its keys.

**Evidence.** Groups of three were killed under the released 0.4.0, 0.5.0 and 0.6.0, and under 0.6.0 after an upgrade from
0.5.0. Each was upgraded once with all nodes and once without one. In all 8 runs, 10 completed requests replayed unchanged,
a request that was submitted 0.3 s before the kill gave the old version's 600 tokens, and no store file had a hash after
the full group. In the 6 runs with a legacy copy, the others refused it and kept their epoch. After its import, the deleted
requests stayed deleted.

**Cost.** During an upgrade from before 0.6.0, no key reads the status until the group forms. The ID that accepted a
rotation from an outdated backup of 0.5.0 is gone, since it also accepted another installation with the same API authority.

## Stores whose header hides their origin

Two legacy stores still joined an upgraded group. Both were reproduced on two nodes, and are now refused.

| Store | Evidence of its origin |
|---|---|
| 0.6.0 upgraded it, and was killed in its first merge | It has the marker of that upgrade, and no `requests.epoch`, which 0.6.0 wrote after each merge |
| It has neither a readable header nor a key list | It is not empty, and has neither that file nor `merged-epoch`, which each start since 0.6.0 writes |

A request that 0.6.0 or later accepted, or a merge in format 5, overrides both. A scan of the frames finds these before
the node connects, and runs only without a conclusive header, or for format 4 without `requests.epoch`. Beside a store without a
header, that file counts only if the store has its epoch, since it may be another store's. It now stays until the header has
format 5, since an ordinary store would otherwise look unmerged after a kill before its first epoch. The recorded store of
0.6.0 is accepted with and without its header and its `requests.epoch`.

**Wrong guesses.** Starting 0.6.0 alone did not reproduce the first case: its header stays in the write-ahead log until an
epoch begins. And `merged-epoch` cannot show a merge, so the first rule missed a store with both defects.

**Limit.** The evidence is partly beside the store. A store that is copied without it, and has only requests from before
0.6.0, needs the import. The first of these stores, with its header, is accepted beside another's `requests.epoch`: 0.6.0 wrote that file
before the epoch's first write, so a store that has merged can have the same bytes.

## Migrations for old versions

| Saved by | What it lacks | Migration |
|---|---|---|
| 0.4.0 | The name of a request's gateway | While one of several gateways is revoked, each running request of an unknown gateway is interrupted unless it has a stream. Only an active key can resume it. Interrupting all of them at the upgrade was rejected, since most sites revoke nothing |
| 0.5.0 | A request's key generation | It belongs to the owner's new key if it is not older than that key. In the same second, it is kept, because a cancellation is final. Newer requests still need no common clock |
| A chat tab of 0.5.0 | Its key's owner | At the next sign-in, the node compares the owners of the saved key and the new one |

With the released binaries, the upgrade to 0.6.0 left the revoked gateway's request running and cancelled that of the new
key. This version interrupted the first and continued the second.

The first migration ran again at each node's start, and interrupted a request that its gateway had resumed. A resume or
retry now saves the gateway's key name and generation in the request's state, so only that gateway's revocation stops it.
A flag for "already interrupted" was rejected, since a later revocation would miss the request. The run count cannot show
a resume, since each formation raises it. With a store of the released 0.4.0, the resumed request stopped at the first
restart before, and now ran through three, and was cancelled with its own gateway.

## Limits without a fix

| Limit | Why | Behaviour |
|---|---|---|
| Until the first full group, a foreign legacy directory is accepted, unless [its keys or epochs differ](bugs/foreign-legacy-directory.md) | The site's own have no ID either | The manual says to check them |
| A call whose choice 0 was erased before 0.6.0 has a free idempotency key | Only choice 0 held the key's hash. That of a later choice derives from a random ID, which a retry does not send | The retry is a new call, as in 0.5.0, and the other choices stay readable |
| After a rotation, Go and GnuTLS clients need the new `api-ca.crt` if theirs is from before 0.6.0 | With its path length of 0, they accept only a certificate that the old key has signed directly, like the lost machine's | They refuse the connection, and the new file signs the server's certificate directly |
| After a rotation from a backup that predates one by 0.5.0, nodes refuse their directories | The files equal those of another installation | The error names the file to delete, and the import |
