# The manual's nginx configuration saved a call twice, and logged labels

**Found by** a model that tested leads from the code. After a machine failed, 6 calls left 8 or 9 requests, so a deletion by the returned IDs left text behind.

**Cause.** `proxy_next_upstream ... non_idempotent` sent the call again without an `Idempotency-Key`. The access log and the error log record URLs, and the test's own configuration had switched the first one off.

**Fix.** nginx adds its `$request_id` as the key if the client sent none, and keeps neither log. Removing `non_idempotent` would pass the retry to the SDK, which has no key either.

**Cost.** No logs of the proxy. A deletion frees the key, so a call that nginx repeats after its deletion is saved again, like a client's own retry after a broken connection.

**Test.** `test_call_that_nginx_repeats_is_saved_once_and_no_label_is_logged`, with the blocks as printed.

**Open.** `test_known_issue_nginx_does_not_save_a_deleted_call_again` shows that cost. No setting of nginx ends it: without nginx's retry, the SDK
repeats the call, and that has the bytes of a new one. The server could refuse nginx's retry if a deleted request kept its key's hash. That changes the store, and
refuses programs that use a key again after a deletion. It was not tried.
