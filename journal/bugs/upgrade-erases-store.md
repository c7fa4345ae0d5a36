# An upgrade erased every request if one request spelled a frame

**Found by.** A model that tested the store.

**Symptom.** One request of version 0.4.0 had a `seed` and a `presence_penalty` whose bytes formed a tombstone frame.
After the upgrade, all 21 requests were 404, and every node had overwritten its old file.

**Cause.** The salvage used the reader of format 2 only if a scan of all bytes found no frame, and it took any file with
a frame for fully read. The scan of a damaged store of format 3 also entered the client bytes of a damaged part.

**Fix.** The reader is chosen by frames in the leaf pages of indexes, which never hold client bytes. A value is split
inside every sequence within two bits of the marker, so no payload contains one, and the upgrade to format 4 splits old
values again. A source is erased only if the IDs that were found match a saved ID checksum and the store has each of
them. Otherwise it stays, with the text of all copied records overwritten.

**Rejected designs, cost and limits.** A secret in the checksum would make one damaged secret lose the whole store.
Scrambled payloads would hide remnants from every search for deleted text. The header cannot choose the reader, since it
may be the damaged part. If IDs are unreadable, no exact account exists; the file is then erased once another node has
supplied a record that the store lacked.

**Tests.** `crates/requests/src/store/tests/salvage.rs`: `upgrade_ignores_a_frame_in_client_bytes`,
`salvage_ignores_a_frame_in_the_client_bytes_of_a_damaged_request` and
`source_keeps_only_the_unsalvaged_request_until_another_node_supplies_it`.

**Second attempt.** A model that tested this fix broke it in four ways. Token 65273 is within two bits of the marker, so
a prompt of it took one row for each token, and its deletion 45 s. Such values are now escaped instead, which takes at
most 1.5 times their size. The frames of a submission that a power loss had torn counted as a lost record, so its text
stayed permanently; a record with only provisional rows no longer counts. Any new record erased a kept source, while an
equal, intact peer did not; the merge now reports the highest epoch counter among intact stores, which counts only in a
file's first merge. A kept file is erased after `request_retention_s`. The tests are
`value_full_of_markers_takes_few_parts_and_none_contains_one`,
`provisional_request_stays_so_and_a_torn_one_keeps_no_source` and
`unreadable_store_is_erased_beside_an_intact_one_and_kept_beside_an_empty_one`. A store of format 3 that is damaged
before its upgrade is still scanned with its unescaped values.

**A damaged store of format 3.** Its values have no escapes, so the scan of a damaged part still found the frames that a
client had spelled in it. Skipping the part by its length was rejected, since the damage may be in that header. Unless the
file's header says format 4, `cells.rs` now accepts a frame only where the page's structure puts a cell: at a cell pointer,
or in a contiguous run that ends at a free block or at the end of the page. A spelled frame ends at least a checksum before
such a boundary. One flipped bit never costs a frame, since either description suffices. The cost is a second scan.
Damage that happens to be a valid page header of another
page, as from a misdirected write, can still defeat the check.
`salvage_of_format_3_ignores_the_frames_in_the_client_bytes_of_a_damaged_request` extends the expected failure to 200 kinds
of damage, and `no_damage_to_the_structure_of_a_page_makes_a_real_frame_count_as_embedded` covers the other direction.

A model that tested this fix zeroed a page's first sector, which also lost the intact parts before the page's last free
block. In a page without a header, a free block is now recognized by its size and its zeros.
