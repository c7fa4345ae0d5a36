# A damaged state of a quarantined file kept or returned deleted text

**Found by** models that tested the documented limits and read the store's code.

**Symptoms.**

1. A node restarted while the `.partial` of a quarantined file was unreadable. It rejoined, and kept the deleted text.
2. By reading, a damaged `.partial` let a node import a file of 0.6.0 that deletions had bypassed. So did a removed or empty one.

**Cause.** An unreadable or damaged state counted as the default: no due erasure, no age, and no `skips_salvage`.

**Fix.** A due erasure is an empty file, `*.erase`, which has no block to lose. A state that stays unreadable for 60 s is
overwritten, so that the age grows across restarts. A file of format 4 or earlier with a damaged state is imported only if the
state still shows `"skips_salvage":false`. Each state follows a salvage, so the store already has that file's readable records.

**Rejected.** Erasing each file whose state is unreadable. It may hold the only copy of a request, and no deletion may have occurred.

A missing or empty state is right only until the file's first merge, and the file may then be the only copy of every request. Every version
saves the state before its store serves. So such a file is not imported if the store has served since the quarantine. `is_merged` shows
that, and for a store of 0.6.0, a later epoch counter and an epoch in `requests.epoch` that the store has and the file lacks.

**Regression.** That check first took a file with an unreadable header for one of 0.6.0, and never imported it. `test_up_keeps_a_node_whose_store_has_an_unreadable_block`
showed that. Such a file is now retried like any other, so the check misses a lost state beside a header that becomes readable later.
A model that tested this found the same mistake for a damaged state: a power failure zeroed the first one, the header was unreadable for 3 s after the
restart, and 10 of 10 requests got 404 permanently. Such a state now counts as unreadable until the header has been read. The test is
`damaged_state_beside_an_unreadable_header_is_evaluated_when_the_header_is_readable`. The next model kept the header unreadable: the requests
stayed lost, and each start now waited 60 s. The page with the metadata then shows the format:
`damaged_state_beside_a_header_that_stays_unreadable_hides_no_record_and_gets_an_age`. The wait remains for a file of format 4.

**Open.** Both effects remain if that page stays unreadable too, or if 0.7.0 wrote the store in one run without a checkpoint, so that only its log shows the format.
A third model showed the second case. Scanning the whole file at each retry would stall the store's thread on a failing disk, and a single scan was not built.
`known_issue_damaged_state_hides_no_record_of_a_file_whose_first_pages_show_no_format` shows the first.

**Wrong guess.** That the two directories are equal. The overwritten frames of copied records differ too, but a file may have had none.

**Tests.** `due_erasure_survives_a_restart_with_an_unreadable_state`, `state_that_stays_unreadable_is_overwritten_with_the_age`
and `damaged_state_of_a_file_of_version_0_6_0_permits_an_import_only_if_it_shows_that_no_deletion_has_bypassed_it`,
`bypassed_file_of_version_0_6_0_is_not_imported_after_the_loss_of_its_state` and
`file_without_a_state_is_imported_at_the_upgrade_unless_version_0_6_0_has_merged_since_its_quarantine`.

**Cost.** None in speed. A block of an old file that becomes readable is not imported beside a damaged or lost state.
Nor is such a file that an operator copies back without its state, which the log reports.
