# A repeated `apply` left the previous authority in later bundles

**Found by** a model that read the operator's tools.

**Cause.** Only a command that had committed a rotation removed `cluster-ca.previous.crt`. If it was killed after its commit, the
next one found nothing to change.

**Fix.** That one removes the file too, once it has compared the members' certificates with the bundles.

**Test.** `repeated_command_completes_a_rotation_that_was_interrupted_after_its_commit`.

**Cost.** None.
