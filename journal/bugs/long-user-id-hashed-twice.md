# A long `user_id` was hashed twice

**Found by** a model that tested the fix of long labels. A deletion by `metadata[user_id]` got 200 and missed a Messages request whose
value had over 512 characters.

**Cause.** The label parser hashed the long value, and the parser of Messages hashed that hash, as it does every `user_id`.

**Fix.** The label parser alone decides whether a value is hashed. It costs nothing. **Test:** `filter_matches_a_user_id_of_any_length`.
