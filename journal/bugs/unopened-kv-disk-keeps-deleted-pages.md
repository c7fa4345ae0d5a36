# A KV cache that could not be opened was out of reach of deletions

**Found by** reading, and reproduced by a model that tested the core.

**How it showed.** After one `EIO` on `kv-pages.index` at a start, or with a `lost+found` directory in `kv-pages`, the
node served without the cache. Deletions were confirmed, and all 80 files and their secrets stayed.

**Cause.** The node treated the cache as optional, which is true of its content and not of its erasure. `open` also tried
to remove a subdirectory as a stray file.

**Fix.** Subdirectories are ignored. A cache that cannot be opened is erased and created again. If only the page
directory is unusable, the index is erased, which makes the files undecryptable, and the node serves without the cache.

**Tests.** `subdirectory_does_not_keep_the_cache_from_opening` and `cache_that_cannot_be_opened_loses_its_secrets` fail
without the fix.

**Cost.** A node that can neither open nor erase the index now stops at its start, and names the file. The index is on
the request store's file system.
