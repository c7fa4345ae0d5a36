# A reconnecting `EventSource` got an event twice

**Found by** a model that tested against the HTML standard. After a break before `[DONE]` it got the last index again, and after an argument delta it got `{"x":1}{"x":1}`.

**Cause.** Only the last event of a token, or of the end, had an ID.

**Fix.** The others have the ID `INDEX:COUNT`. A resume encodes from that index, and omits that many events. Heartbeats and errors are not counted, since they differ between connections.

**Cost.** Not every ID is an integer, as `end` already was not.

**Test.** `break_after_any_event_repeats_and_omits_nothing` reconnects after each event of five endpoints, for a finished and a cancelled request.
