# A flipped bit or a rollback undid a certificate rotation

**Found by** a model that tested open leads.

**Symptom.** The node used its installed certificates again. The lost machine joined, and got a later request.

**Cause.** `apply` left the compromised certificates installed, and only `configuration` said that they were superseded.

**Fix.** A node installs the new certificates in its bundle. A saved flag repeats that after a crash between two files. It
refuses to start with an authority that a rotation has replaced, or if a read-only bundle is superseded and the record or the
new certificates are lost. `apply` refuses a rotation that a member could not install.

**Regression.** The first version changed the certificates' directory between preparation and adoption. The node then
discarded its prepared rank, and loaded it again while no group served. `run_reconfigurations.py` showed gaps of 2.3 and 3.6 s.
The comparison now ignores that directory, and the test of a joining machine counts the loads.

On a saturated disk, the further writes then spread the adoptions over 3.6 s, and the first one ended the epoch: a gap of 4.9 s.
The leader now ends the epoch after the last adoption. With 150 ms added to each sync of one node in three, `/health` failed for
0.7 s instead of 3.4 s, in one run each. That has no test here. A repeated `apply` then met the longer commit of a
killed one and failed, so a node that is committing now makes the command wait.

**Test.** `rotation_outlasts_a_damaged_record_and_an_older_bundle`.

**Cost.** A rotation writes up to ten more files on each node. With a read-only bundle, the operator first installs the new one.
