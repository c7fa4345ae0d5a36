# A lower retention setting erased requests with `store: false` at once

**Found by.** A model that tested the store.

**Symptom.** After a change of `request_retention_s` from 86,400 to 3,600, such a request was 404 after 3 s instead of
900 s.

**Cause.** The leader expressed the 900 s by an initial age of the setting minus 900 s.

**Fix.** A row of format 4 has `max_retention_s` and a true age. The upgrade from format 3 works in place, and copies
that value from the body. It cannot know the old setting, so it starts the 900 s of those requests again.

**Rejected designs, cost and limits.** A lookup key could have carried the value in format 3, but the provisional flag
and the forced token count needed fields too. Version 0.5.0 refuses format 4.

**Tests.** `own_retention_does_not_depend_on_a_change_of_the_setting`, and the upgrade test in
`crates/requests/src/store/tests/formats.rs`.

**Second attempt.** Starting the 900 s again kept text for longer than 0.5.0 did. The upgrade and the salvage now subtract
the initial age that the node's present setting implies, which is exact if the setting is unchanged. Two bounds cover a
lower setting. An age at which 0.5.0 would already have erased the request shows another setting, and gives 0. No age
exceeds the wall time since the submission, so a wrong clock can only delay the expiry. The old setting is in no file, so a
change together with the upgrade cannot be exact. The test is
`upgrade_and_salvage_of_format_3_keep_the_age_of_a_request_with_its_own_retention`, which was an expected failure.
