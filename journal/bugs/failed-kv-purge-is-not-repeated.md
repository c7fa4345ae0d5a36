# A disk error during a deletion left the request's KV files

**Found by** reading, and reproduced by a model that tested the core, with `EIO` for one second.

**How it showed.** All page files of a deleted request and their secrets stayed, also in later epochs. Decrypting a file
needs the request's tokens too, but the manual promises that the files go.

**Cause.** The writer took the changed slots and the obsolete secrets out of the index, and dropped them after an error.

**Fix.** It keeps what failed, and attempts it again about once a second. After a failed sync it repeats the writes too,
since Linux may have discarded them. If the process ends first, the next start removes the files that the index does not
name, and the leader releases the requests that the index still names.

**Test.** `removal_that_fails_is_repeated` fails without the fix.

**Cost.** None on a healthy disk.
