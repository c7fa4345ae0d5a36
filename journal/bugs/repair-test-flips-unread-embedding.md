# The test of a repair from peers flipped a bit that its node did not read

**Found by** CI, which failed once in `memory_error_is_repaired_from_the_peers_if_the_slices_on_disk_are_damaged`. The tokens
were right, and no repair was logged. With six copies on six busy cores, 14 of 150 runs failed.

**Cause.** The test was wrong. It flipped a bit in rank 2's embedding of the prompt's first token. With scattered rows, only the
rank that owns a row embeds it, and row 0 belongs to rank 0. The layout follows from the measured links, so a busy machine chose it
in some runs. Rank 2 then read nothing damaged, and only the scrub would have found the flip, seconds after the test's end.

**Wrong guess.** The search for the arena was suspected of finding a stale copy. In a run without a repair, a further prompt of
one token, which every rank embeds, caused the repair at once. So the flip had hit the live arena.

**Fix.** The test flips a bit of rank 2's output head, which every sampled row reads. Its assertions are unchanged. Under the
same load, 0 of 150 runs failed. The product is unchanged.
