# SmolLM3's template deleted `/think` from a URL

**Found by** a model that tested clients. In a system message, `https://example.com/thinkpad/x` became
`https://example.compad/x`, and switched reasoning on despite `enable_thinking: false`.

**Cause.** The published template searches the whole message for `/think`, `/no_think` and `/system_override`. Jinja2
renders the same prompt. The reply was parsed correctly, since its options come from the rendered prompt.

**Fix.** The escape for control tokens also breaks such a switch if it follows `://` in one word, or if a letter, a digit,
`_`, `-` or `>` follows it.

**Alternatives and costs.** Breaking every switch would remove the publisher's way to select the mode. Requiring
whitespace around one would miss "Be brief./no_think". So `docs/think` is still a switch. The prompt differs from that of
Transformers only where a switch is broken.

**Test.** `template_switch_inside_a_url_word_or_tag_stays_text` failed before the fix.

**Second attempt.** A model that tested the fix found URLs without a scheme or with a non-ASCII letter. A URL now also
starts at a host, and ends only at whitespace or at typographic or CJK punctuation. A further path segment or a file
extension also makes a switch text. `Node.js/think` therefore counts as a URL. The extended test failed without the fix.

**Third attempt.** A model that tested that found ignored switches after a time, an e-mail address, and Chinese text that
follows a host. None counts as a URL now. Chinese text after a path looks like a path segment, so that case remains an
expected failure.

No rule can fix it. `https://a.example/docs的内容回答/think` is also one valid IRI, of the same form as
`https://a.example/中文/think`, which must stay whole. Only the meaning of the words tells them apart. Taking it for a switch
would delete a part of such URLs, whereas ignoring it keeps the user's text.
