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
