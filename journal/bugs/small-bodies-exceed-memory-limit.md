# Small bodies with many values exceeded `memory_limit`

**Found by** a model that tested clients under a memory limit. **Symptom:** 1,000 concurrent chats, each with a schema or a tool of 30 kB, took a node with a
limit of 400 MiB to 853 MiB.

**Cause.** A body of at most 32 KiB was exempt with its parsed form, which had about 800 KiB while the call waited for a worker. The estimate of a parsed form
also counted only commas, and gave 240 kB.

**Fix.** The estimate adds 400 bytes for each object and array. A small body is exempt only if it has at most 128 strings.

**Wrong guess.** Deciding by the estimate refused concurrent prompts of 4,000 token IDs, which are parsed compactly. A small schema with thousands of numbers thus stays exempt.

**Cost.** Such a burst gets 429 beyond its owner's share, also without a limit: 257 of 500 such chats did, which the SDKs retry. And results with large schemas are charged more.

**Test.** `small_bodies_with_many_values_are_refused_before_the_memory_limit`.
