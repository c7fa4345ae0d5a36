# The chat page kept a conversation that should have been gone

**Found by** a model that tested the pages in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "Delete conversation" cleared the page, and the requests stayed | A DELETE that matches nothing answers 200, and another owner's key matches nothing | Each turn records its owner, and the page compares the returned IDs with its own. It keeps the conversation and shows the operator's command if another owner's turn remains. It also names absent nodes |
| Sign out did nothing while the node was paused | The storage was cleared on `pagehide`, which waits for the reload's response | The storage, the page and all calls are cleared first |
| After a revocation, the text was readable behind the dialog, and the next key sent it as history | The page could not tell whose key it got | The dialog hides the page and has its own Sign out. `/owner.json` names a key's owner, and another owner gets an empty page |

**Rejected.** Discarding the conversation at every change of key loses it in a routine key rotation. Listing the
conversation's requests with the new key cannot tell another owner from an expired conversation.

**Cost.** One more route. The older sign-in test continued alice's conversation with bob's key, which was the bug. It now
uses a new key of alice.

**Tests.** `test_deletion_that_erased_nothing_is_reported`, `test_sign_out_needs_no_node` and
`test_next_user_gets_nothing_of_a_revoked_user` in `tests/clients/test_chat_integrity.py`.
