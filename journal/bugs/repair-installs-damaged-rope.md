# A repair installed damaged RoPE frequencies

**Found by** a model that tested suspected faults. After a flip in the checkpoint's copy of the frequencies, the repair of any other flip
made the node faulty, and the group stopped. No token was wrong.

**Cause.** Each repair copied the model's configuration from the checkpoint, whose copy no step reads or verifies.

**Fix.** The repair keeps the rank's copy unless the checkpoint's matches its checksum. If both are damaged, the node still becomes faulty.

**Test.** `repair_does_not_install_damaged_rope_frequencies`. **Cost.** None.
