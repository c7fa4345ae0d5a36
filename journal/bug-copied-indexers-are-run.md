# Copied indexers could be run

**Found by** a model that read the GGUF loader. Some files of GLM-5.2 copy each indexer into the layers that share it, and record no schedule. Caldera recognizes them
by their context length, so a file with an edited length would have run every copy.

**Fix.** A model in which two successive indexers have equal weights is refused, and the error names the key that gives the schedule.

**What remains.** A file without a schedule, with that context length and an indexer of its own in every layer, still gets GLM-5.2's schedule. No such model is known. Deriving the
schedule from the weights would rely on exact copies in the published files, which were not available.

**Test.** `copied_indexers_need_a_schedule`.
