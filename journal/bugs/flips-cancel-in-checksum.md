# Two flipped bits cancelled in a checksum

**Found by** a model that tested the manual's stated limits. Flips of bit 31 in any two words of `output_norm.weight` made every reply wrong,
without a report. Of random pairs in one comparison, 1 in 364 cancelled.

**Cause.** The checksum was linear in the words, so a flip's effect did not depend on the data. Two thirds of the cancelling pairs were high bits, whose
factors modulo 2^32 cannot differ. The rest were opposite flips of one bit in one lane.

| Option | Verdict |
|---|---|
| A second sum of the upper halves | It leaves the opposite flips, so only 3 times better, and it changes every layout |
| A stronger checksum in the scrub alone | Wrong tokens leave until the scrub arrives, hours later on a large node |
| Factors by position, as in Fletcher's checksum | Kernels add lines in different orders, and one comparison covers many units |
| Only the squares of the 16-bit halves | As cheap as before with VNNI, but it misses the single flip between 2^14 and -2^14, such as 2.0 and -2.0 |
| **Each word plus the squares of its halves** | Chosen. It is one `vpdpwssd` more for each line, and stays a sum |

**Fix.** `compute_term`. For an upper half `h`, the term is `(h + 2^15)^2` less a constant, which differs for every `h`. A test enumerates both
halves, so every change within one half is still detected. The lane factors are now 1 modulo 4, since the sum of two earlier ones could be a
multiple of 32, which lets equal flips in words of zeros cancel.

**Limits.** A sum cannot see two words of one lane that are exchanged. A change of both halves of a word, which was always detected,
can now cancel by chance like that of two words.

**Tests.** `checksum_detects_flips_of_the_top_bit_of_two_words`, `fewer_than_one_in_a_million_pairs_of_flips_cancel` and
`flips_of_the_top_bit_of_two_words_are_repaired`. Three tests used top bits to hide damage from the checksum, and now exchange two words.
`known_issue_checksum_detects_two_exchanged_words` shows that limit.

**Cost.** The first start rebuilds the weight cache, and discards the KV on disk. The [round's measurements](../measurements-0.8.0.md) have the cost of a step.
