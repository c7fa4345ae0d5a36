# The chat page waited for a paused node

**Found by** a model that tested the pages in Chromium.

**Symptom.** While the page's own node was paused, a deletion left the page inert without a bound, and a reply said
"Writing" for 30 s.

**Cause.** A paused process keeps its connections open. The deletion had no timeout, and the stream's had to exceed the
largest `keep_alive_s`.

**Fix.** After 2.5 s of silence, both calls probe their node, and end if it gives no answer within 2 s. A shorter fixed
timeout would have broken healthy streams with `keep_alive_s = 20`, and slow deletions.

**Cost.** One small request for each 2.5 s of silence.

**Tests.** `test_deletion_ends_while_the_node_is_paused` and `test_status_reports_a_paused_node` in
`tests/clients/test_chat_integrity.py`.
