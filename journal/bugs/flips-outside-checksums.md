# Single flipped bits gave wrong output without a report

**Found by** models that read the checksum code and aimed flips at running nodes. About 2,900 random flips had missed every hole.

| Hole | Effect | Fix | Test, which failed before |
|---|---|---|---|
| A K-quant matrix started with a line that held its phase, outside every checksum | Wrong tokens, also after restarts, since the weight cache kept the flip | The line is gone. The phase follows from the first packed column | `every_flipped_bit_of_a_matrix_is_reported_or_changes_no_product` |
| A span of token-major KV is padded by repeating its last token, and the check summed the repeats | A word that counts twice loses its top bit | The check stops before the padding | `every_flipped_bit_of_a_page_is_reported_or_changes_no_output` |
| A chained product verified a panel with its first tile of rows | Later tiles read a flip that this step never saw | The last tile verifies, and the wait only loads lines | `flip_after_the_first_tile_is_reported` |
| By reading: weights had no checksum between the verified read of the file and the end of packing | The flip would get a valid checksum, and enter the cache | Each job is read and packed until two consecutive results agree | `bit_that_flips_between_a_read_and_its_checksum_does_not_enter_the_weights` |

The third hole had a smaller relative in every product. The verifier summed a block's lines just before the arithmetic read them, and a
K-quant's header at the start of the panel, although the last block still uses it. The fallback of a reduced product also reads blocks a
second time. The verifier now stays two blocks behind, or a whole panel in a reduced product, and sums a single panel's header last.
`no_line_is_verified_before_its_last_use` checks that cursor.

Chaining checksums through the load was the first plan for the fourth hole. It cannot work there, because conversion and packing change
the bytes, so only a second computation can confirm the first.

**Cost.** The first start rebuilds the weight cache. A load without that cache reads and packs everything twice, the second time from
the page cache. The [round's measurements](../measurements-0.8.0.md) have the cost of a step.

A matrix's descriptor, which now holds the only copy of the phase, is program state and has no checksum, like its address.
