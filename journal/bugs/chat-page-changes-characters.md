# The chat page removed characters from replies

**Found by** a model that tested the pages in Chromium.

**Symptom.** `- >99% purity` was shown and copied as "99% purity", and `sin(x)*cos(x)*(x+1)` without its operators.
Backslashes, list signs, leading zeros and the text on a fence's line vanished too. Pasted HTML lost its line breaks.

**Cause.** The renderer removed whatever could be Markdown, and the copied HTML relied on the page's style sheet.

**Fix.** A character is removed only where it is unambiguous markup: `**` around whole words, backticks, heading marks,
`---`, and the bars of a table row that has the heading's shape. List markers, `>`, backslashes and single asterisks
always stay. The copied HTML has `<br>` elements, and its list numbers are text that no editor renumbers.

**Rejected.** A CommonMark library removes the same characters, as its specification demands. Stricter rules for `>` and
`*` still lose `> 5 mm` and the search pattern `*phone*`. Inline styles in the copied HTML violate the page's content
security policy when Chromium parses the clipboard item.

**Cost.** Italic text shows its asterisks, a quotation its `>`, and an escape its backslash. Lists are no longer `ol` and
`ul` elements. The older Markdown test expected the removals, and now expects these characters.

**Tests.** The first two in `tests/clients/test_chat_integrity.py`. With 0.5.0, 32 of the first one's replies changed.

**Second round.** A model that tested this fix found that a fence inside a docstring closed the code block, and that
copied HTML lost the indentation after a blank line. Both are fixed, and are cases of those tests.
