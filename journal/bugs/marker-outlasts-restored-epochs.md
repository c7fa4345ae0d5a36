# A machine's marker outlasted the epochs of a restored backup

**Found by** a model that tested [the recognition of replaced machines](emptied-machines-form-second-group.md), whose marker had caused it.
**Symptom:** after all nodes had restored an older backup, machines that were replaced in two steps formed a second group without consent.

**Cause.** A marker had the counter of its machine's first epoch, and was written once. The restore lowered the counters of later epochs below it, so each
predecessor counted as the later machine.

**Fix.** A node that joins an epoch with a lower counter saves that one. **Cost.** One write of the marker after such a restore.

**Test.** `markers_from_before_a_restored_backup_let_no_predecessors_serve`.

**Open.** The same model restored disk images from before a fresh installation of the bundles. Those machines count as replaced, since they look like the predecessors of
machines with an equal `/etc/machine-id`. No group forms until `caldera failover --accept-stale-stores`, and nothing is lost.
The test is `known_issue_disk_images_from_before_a_fresh_bundle_form_a_group`.

**Failed attempt.** In the simulation, a peer with the known hash of `/etc/machine-id` never counted as replaced. The restored images then served, but
`predecessors_do_not_serve_beside_successors_with_their_stores_and_locations` got a second group. In that test, machines from one disk image take over
the stores with fresh bundles and are cut off, and their predecessors return. The three nodes then have the same files and messages as after the
restore, so no rule that reads only those can serve in one case and wait in the other. Hardware addresses would separate the cases on physical machines,
but not on virtual ones with equal addresses, where the second group would return.
