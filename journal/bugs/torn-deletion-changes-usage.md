# A torn deletion dropped its request from the usage

**Found by** a model that tested the store. After a power loss during a deletion, the group counted 299 of 300 requests.

**Cause.** One commit has the tombstone and the account's usage marker. A salvage copied each intact frame, also of a
commit that was torn, so it could import one without the other. A tombstone alone drops the request from the usage, and
a marker alone counts it twice.

**Fix.** Only the log's last transaction can be torn. If its checksums fail, the salvage omits its usage markers, and the
tombstone of each request whose first deletion write is intact. The leader then writes both again. Damage to a confirmed
commit looks the same, but a deletion is confirmed only after its checkpoint, so the database file has both frames.

**Rejected design.** Adding the request's counts whenever a salvage imports a tombstone would count it twice if the
marker has survived. A marker does not say which requests it includes.

**Test.** `deletion_that_a_power_loss_tears_counts_its_request_once` zeroes each sector of a real commit in turn.
It also requires a salvage both with and without an intact tombstone. With the check of the log disabled, SQLite dropped the torn
commit, and only that assertion failed.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
