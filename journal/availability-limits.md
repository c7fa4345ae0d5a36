# Availability limits: which were fixed, and why the others stay

[Maintenance](node-maintenance.md) and [memory](request-memory.md) have their own entries. The slow disk, the pauses, the slow node and packet loss have `known_issue_*` tests.

## Fixed

- **Slots.** A slot needed a row of the step, so 32 rows gave 24 slots. The first `peak_sessions` of a class now share the rows in rotation, and a short prompt keeps a
  quarter of them. 600 sessions decode in the simulation. The cost: with 221 rows and 200 interactive sessions, the batch class keeps 21 slots instead of 56.
- **A drain ended while its last holder was absent.** Each member now saves the incarnations that it has seen draining, and the drain lasts until each is seen replaced.
  A member that dies meanwhile needs `--cancel`. Saving the end as a cancellation was rejected, because a restart of all nodes would then supersede a waiting command.
- **A node left although all disks were equally slow.** It now leaves only for a stall above three times the peers' median of their longest one in a minute.
- **Packet loss before Linux 6.15.** The unit runs `caldera tune-routes` as root, which sets `rto_min 50ms` on the directly connected routes to the peers. It was run with
  `--force` in a network namespace on a newer kernel, and neither under systemd nor with packet loss. A route that is created again loses the value until the next start.

## No fix

- **A disk that stays full.** Every member must sync each write, so no write can be confirmed. Generation now pauses when a store has released its reserve on a nearly
  full disk, which leaves those 8 MiB to reads and deletions. Only a simulation tests the pause. A quota does not show in the free space, so it pauses nothing.
  That case stays a known issue, because the same pause could preserve reads and deletions under a quota.
- **A slow disk delays calls for up to 30 s.** That disk may be the only one that survives. An earlier 503 would not undo the write, and its retry would add another.
- **Pauses without a round trip between them.** The other nodes see no echo, exactly as after a cut, which demands a refusal within 2 s. Service returns by itself.
- **A slow node in a reduced group.** It is the only holder of some slices, so no step can omit it.
- **MiMo-V2-Flash with FP8 scales for each KV head.** Several layouts fit the shapes, and a wrong one gives wrong tokens silently. It stays refused until reference logits exist.
