# The manual's nginx configuration saved a call twice, and logged labels

**Found by** a model that tested leads from the code. After a machine failed, 6 calls left 8 or 9 requests, so a deletion by the returned IDs left text behind.

**Cause.** `proxy_next_upstream ... non_idempotent` sent the call again without an `Idempotency-Key`. The access log and the error log record URLs, and the test's own configuration had switched the first one off.

**Fix.** nginx adds its `$request_id` as the key if the client sent none, and keeps neither log. Removing `non_idempotent` would pass the retry to the SDK, which has no key either.

**Cost.** No logs of the proxy. A deletion frees the key, so a call that nginx repeats after its deletion is saved again, like a client's own retry after a broken connection.

**Test.** `test_call_that_nginx_repeats_is_saved_once_and_no_label_is_logged`, with the blocks as printed.

**Fixed in 0.9.0.** No setting of nginx ended that cost: without nginx's retry, the SDK repeats the call, and that has the bytes of a new one.
A deletion now writes a `DeletedKey` object in the same transaction as its tombstone. It has only the key's hash, and expires after an
hour, the manual's `proxy_read_timeout`. Until then, a submission with that key gets 410, after an empty write has confirmed the deletion.

| Option | Why not |
|---|---|
| Refuse only an equal body | Needs the body's hash, which would confirm a guessed text for that hour |
| Derive the request's ID from its key, and use the tombstone | The hash would stay permanently, and merges rely on new random IDs |
| Answer LiteLLM with a final 4xx after 55 minutes | Its chats cannot be told from those of OpenAI's SDK, whose long calls would then fail. That case stays open |

**Cost.** A program cannot use a key again within that hour, and the object's tombstone stays. If choice 0 had already expired, the key is free at once.

**Tests.** `test_nginx_does_not_save_a_deleted_call_again` and `key_of_a_deleted_request_is_refused_for_an_hour_and_across_restarts`.
