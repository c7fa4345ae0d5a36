# Four statements of the manual are narrower than in 0.5.0

Two models compared the manual with that of 0.5.0, by reading. They found these gaps, for which no impossibility is shown.
All are open and in the README's known issues.

| Gap | Cause | Expected failure |
|---|---|---|
| A `duration` can be outside RFC 3339 | The exact grammar [changed the model's values](constraint-changes-escapes.md) | `known_issue_duration_has_no_fraction` |
| There can be fewer slots than `peak_sessions` | The row limit of a step bounds the slots | `known_issue_small_steps_leave_a_slot_for_each_peak_session` |
| Nothing expires while no group serves | Expiry is a write of the group | `known_issue_request_expires_while_no_group_serves` |
| An early refusal of a retry lacks the request's ID | The refusal precedes the lookup of the key | [No fix](../errors-without-a-position.md) |

No fix was attempted for the last three. One of the two models also counts the limit of 48 MiB for a call, and SmolLM3's
[switch inside a URL](template-switch-in-url.md). The other accepts the reasons that the journal gives for those.
