# A key rotation discarded the conversation of a tab from 0.5.0

**Found by** a model that tested the clients across an upgrade.

**Symptom.** A tab had signed in under 0.5.0, and was reloaded after the upgrade. A new key of the same owner then cleared
its conversation.

**Cause.** The page [forgets a conversation](chat-page-keeps-conversation.md) when the owner changes. Version 0.5.0
saved no owner, so every owner counted as another one.

**Fix.** A page that has a key without an owner asks the node for it.

**Limit.** If the key is revoked before that reload, the node no longer names its owner. The page then still discards the
conversation, since it could be another user's. The README lists this, and a strict expected failure shows it.

**Test.** `test_tab_of_version_0_5_0_keeps_its_conversation_in_a_key_rotation` failed without the fix.
