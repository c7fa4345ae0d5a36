# A salvage without the store's metadata restarted every retention

**Found by** a model that tested the operator's tools.

**Symptom.** After the metadata page of the only store was zeroed, a request expired 90 s late with a retention of 100 s.

**Cause.** A request's age is the store's clock minus its end time. Without the metadata, that clock counted as 0.

**Fix.** The highest end time of any readable row is a lower bound of the clock, so no request expires early. A salvage now
decodes each row twice.

**Open.** The uptime since the last request ended was only in the destroyed metadata, and expiry is late by that time. So the
case that showed the bug, an idle store, is still 90 s late. A request's creation time cannot replace the clock, since it may
have been resumed much later. A copy of the clock in another file was rejected: beside a restored store, it would erase
requests early. The expected failure is
`known_issue_latest_request_keeps_its_age_if_the_metadata_is_destroyed`.

**Test.** `request_keeps_its_age_if_the_metadata_is_destroyed` failed without the fix.

A model that tested the fix found that it missed formats 1 and 2. Without their metadata, the rows are now read twice too.
`upgrade_of_format_1_without_metadata_keeps_the_age_of_an_earlier_request` failed without that.

**Later.** The open case is a [stated limit](../damaged-files.md#two-limits-of-damage-to-the-only-store) with an ordinary test.
