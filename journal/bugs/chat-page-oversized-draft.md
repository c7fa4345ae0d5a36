# An oversized draft discarded the conversation

**Found by** a model that tested the pages in Chromium.

**Symptom.** With 6 MB in the message box, a reload lost the whole conversation.

**Cause.** When the session storage's quota was exceeded, the page saved neither the turns nor the draft.

**Fix.** It omits the draft first, then only the turns, and then both, and says after the reload what is missing.

**Cost.** None.

**Test.** `test_oversized_draft_keeps_the_conversation` in `tests/clients/test_chat_integrity.py`.
