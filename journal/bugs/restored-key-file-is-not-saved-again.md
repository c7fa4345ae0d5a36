# A running node did not repair a restored or deleted key file

**Found by** a model that tested the operator's tools.

**Symptom.** A node's files were restored from a backup while it ran. It caught up on requests and confirmed its keys as
saved. When only that disk survived, a revoked key worked again, and a later key got 401.

**Cause.** The node saved its keys only when its list changed or the file gave an error. An older or missing file does neither.

**Fix.** A reload that finds a file which differs from the merged list also triggers a save. It costs one comparison for each
change of the file. The node notices the change at its next call or poll, within 250 ms.

**Test.** `running_node_saves_its_keys_again_if_its_file_is_deleted_or_restored` failed without the fix.
