# A flipped bit in a source's buffer entered the slices

**Found by** a model that tested suspected holes in the checksums. It flipped a bit after the file's blocks were
verified, and before the slice's checksum. Every copy of that slice had the flip, and 8 of 8 replies were wrong.

**Cause.** No checksum covered the bytes while they were converted and copied into a record.

**Fix.** After a job has computed its records' checksums, it reads and converts the rows again into other buffers, and
compares. After a difference it repeats the job. Verifying the first buffer again would not cover a conversion.

**Test.** `flipped_bit_in_a_read_buffer_of_the_source_enters_no_slice`.

**Cost.** A source reads each job twice, the second time from the page cache, and converts it twice.
