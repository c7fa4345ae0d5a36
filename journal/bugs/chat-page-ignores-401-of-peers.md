# The chat page never asked for a new key while its node was down

**Found by** a model that tested key rotations in the chat page.

**Symptom.** The page's node was down and its key was revoked. The page retried indefinitely, although the group served.

**Cause.** `selectNode` accepted a 401 only from the page's own node. When that rule was written, only the body of
`/v1/cluster` identified a peer, so a 401 could come from another program behind a tunnel. The page has since compared the
group's ID first, but the rule stayed.

**Fix.** If no node accepts the key, the page activates a peer that refused it, and the next request opens the dialog. It
selects a node again with the entered key, so a stale peer cannot refuse a key that a serving node accepts. Entering the
saved key again never counts as a change of owner, even in a tab that has saved no owner.

**Rejected.** Accepting the first 401 of any peer lets a stale peer win against a serving one. Its dialog would refuse the
valid key and leave only "Sign out", which discards the conversation.

**Cost.** The dialog, and a key check on a peer, can each wait for two probe timeouts of 2 s.

**Test.** `test_page_asks_for_a_rotated_key_while_its_node_is_down` and `test_401_of_a_stale_peer_keeps_the_conversation`
failed without the fix. `test_page_ignores_401_of_a_peer_while_another_accepts_the_key` passes with and without it. A first
version of the tests used `send_prompt`, whose route overrode the routes that inject the faults.
