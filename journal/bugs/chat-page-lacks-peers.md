# A chat page that was loaded in an outage never used another node

**Found by** a model that tested the clients.

**Symptom.** The page was reloaded while its node reached no other. When that node later failed, the page retried it for
ever, although two others served.

**Cause.** The page read `/peers.json` once, and ignored a failure. An isolated node now
[refuses ordinary keys](revoked-key-keeps-working.md), so that read got 503.

**Fix.** The page repeats the read each second until it succeeds, and likewise those of the group's ID and the model's
name. Retries alone would not help while the node stays isolated, so the tab also saves the list for a reload. It still
compares the group's ID before it sends a key to a saved address.

**Cost and limit.** Up to four small calls a second during such an outage. A new tab on an isolated node has no list and
cannot sign in, so its user must open another node.

**Test.** Both cases of `test_page_that_got_503_at_its_start_uses_another_node` failed without the fix.
