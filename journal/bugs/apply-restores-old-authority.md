# `apply` from an old backup of the administrator's directory undid a rotation

**Found by** a model that tested the operator's tools.

**Symptom.** The command printed only "load new certificates", and the lost disk's bundle worked again.

**Cause.** A node accepted any authority that its installation had ever had.

**Fix.** It refuses to prepare for an authority that precedes its current one. A new rotation of the backup is accepted.

**Test.** `apply_refuses_the_certificates_of_a_backup_from_before_a_rotation`.

**Cost.** None.
