# One image from a tool blocked an agent's session permanently

**Found by** a model that tested Claude Code and Codex CLI. After `Read` or `view_image` had returned an image, every later turn got 400. Claude Code's `Read` of a PDF has the same form.

**Cause.** An image became a note only after a reply, and no reply could follow it. Neither client removes a tool result.

**Fix.** The turn that ends with such a result still gets 400, so the user learns the cause. Once a user's text follows, the image, audio or file becomes the note, and the header `x-caldera-omitted-attachments` counts the notes. This replaces the [earlier rule](../request-verdicts.md#judgements).

**Rejected.** A note in the first turn too: these clients show no header, so only the model could have told the user.

**Cost.** A client that sends its own text together with such a result gets 200 and the header, without an earlier 400.

**Test.** `attachment_in_a_tool_result_is_refused_until_the_user_continues`.
