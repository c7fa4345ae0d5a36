# A retry generated an erased choice again, with other text

**Found by** a model that tested the API. After choice 1 of an unseeded call had expired, a retry returned the same
completion ID with other tokens.

**Cause.** Each choice was a submission with its own idempotency key, and an unknown key creates a request, with a new
seed.

**Fix.** If the key of choice 0 is known, the leader saves nothing, and the server finds the later choices with
`Operation::Join`, which cannot create one. A missing choice gives 409 `choice_not_found`. That also covers a call of
which 0.5.0 saved only a part. Deriving the seeds from choice 0 was rejected, because it would bring deleted text back.

**Wrong guess.** The first version freed the key when choice 0 expired. A model that tested it got a second call beside
the running choices of the first. Later choices now also have a lookup entry for the client's key. The upgrade of
format 3 adds it to those that 0.5.0 saved, at one sync for each. It rewrites their bodies, since a node that catches up
derives its entries from those. A file of format 3 that is salvaged instead of upgraded does not get the entries.
Neither does a call whose choice 0 was erased before the upgrade, so its key is free, as it was in 0.5.0. Only choice 0 held
the client's key: that of a later choice derives from the first ID and its index. See [the later verdict](../upgrade-completion.md).

**Tests.** `retry_does_not_create_an_erased_choice_again` and
`retry_saves_no_second_call_while_a_later_choice_outlives_choice_0`, in `crates/server/tests/http/call_atomicity.rs`,
and `key_of_a_call_of_format_3_stays_taken_until_its_last_choice_is_erased`.
