# A matter's name stayed in the key file

**Found by** a model that tested the documented limits. After a withdrawal, a deletion and a revocation, `api-keys.json` still had the scope's name.

**Cause.** The counter that orders grants and withdrawals was keyed by that name.

**Fix.** A scope that is not granted is keyed by its hash, and a revoked key has no scopes. Lists of earlier versions are converted when they are read. A salt would be in the same file, so the hash has none, and whoever reads the file can confirm a guess.

**Cost.** `caldera keys list` shows no scopes of a revoked key. A scope that is granted again after a rollback to 0.7.0 may be withdrawn by the next upgrade.

**Tests.** `name_of_a_scope_leaves_every_key_file_with_its_withdrawal_or_revocation` and `withdrawn_scope_of_version_0_7_0_loses_its_name_and_keeps_its_count`.
