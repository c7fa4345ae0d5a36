# Scattered rows hid a damaged embedding

**Found by** `notice_of_a_real_divergence_passes_a_slow_cable`, which failed 7 of 7 runs once the leader [tried other layouts](../live-choices.md).

**Cause.** The test exchanges two words of an embedding on one rank, which keeps the row's checksum. Only the comparison of the ranks' residuals shows that.
With scattered rows, one rank keeps each residual, so there was nothing to compare, and the wrong token was sent. The cost model never chose that layout for one row.

**Wrong guess:** a subgroup of one rank, which would compare itself with nobody. Subgroups need four ranks.

**Fix.** Up to 64 rows, every rank embeds all rows, and a batch with scattered rows now adds those bytes to its checksum. The test passed 3 of 3 runs unchanged.

**Limit.** In larger batches with scattered rows, and in their norms and routers, exchanged words still pass, as in any other weight.
