# Valid replies that fail, and the forced terminator

**Found by** a model that [checked structured output](../structured-output-check.md). The second stays open. Neither gives a wrong answer with a normal end.

**Numbers beyond binary64.** One attempt validated such a number as the largest finite one. `a_random_walk_through_the_masks_ends_valid_or_fails` then ended a reply with `-3291e987`, which `serde_json` cannot parse, and which Python and JavaScript read as infinity. That replaces an explicit error by a changed value, so the attempt was undone. [Such numbers](number-beyond-binary64-fails.md) and [rounded multiples](rounded-multiple-fails.md) were fixed later.

**The form feed.** A mask depends only on the tokens, so a substitute must be a token that no valid reply has at that position. Every character of the trained layout is valid there. [One alternative](../structured-output-rule.md#the-end-of-an-unquoted-string), the start of the allowed terminator, was measured and was worse. Forbidding the format's own tags was rejected by argument alone, and no further one was tried. The test is `known_issue_substitute_of_a_forbidden_terminator_is_in_the_trained_layout`.
