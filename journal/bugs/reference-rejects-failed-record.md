# `caldera reference` rejected a correct record that ended with `constraint_failed`

**Found by** a model that tested schemas.

**Cause.** The reference generated one token more than the record has, to detect a record that ends too early. For a failed request, that token fails in the reference too.

**Fix.** A record with `error` gets no further token.

**Test.** `the_token_at_which_a_record_failed_is_not_generated`.
