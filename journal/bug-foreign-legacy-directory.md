# Another installation's old data directory added its API keys

**Found by** a model that tested the documented limits. In the first group after an upgrade from 0.4.0, a foreign key `alice` read the requests of this installation's `alice`.

**Cause.** A directory from before 0.6.0 has no ID, so any was accepted until [the upgrade was complete](upgrade-completion.md).

**Fix.** A `Hello` has the 16 oldest key IDs of its node. If either side has such a directory, and both have keys but none in common, the connection is refused.
Since one side may have no keys, nodes also compare their stores' first epochs, which no store ever erases. A legacy store that shares none with a peer's is
refused. Stores from before 0.5.0 have no epochs, so two legacy directories without epochs to compare are also refused if only one has keys,
unless both stores are empty or have a request in common. Each sends the 16 lowest hashes of its request IDs.

**Wrong guess.** An [earlier review](bug-wrong-data-directory.md) rejected this comparison, because the site's own disk may have nothing in common with its peers. That refusal loses nothing: `caldera store import` adds the requests.

**Regression.** That rule first ignored the requests. A model that tested it found that a site of 0.4.0 formed no group if its first key was
created while the nodes were stopped. The test is `directories_of_version_0_4_0_with_a_common_request_join_if_only_one_has_keys`.
That test passes for a wrong reason, as another model showed: the scan does not read format 2, so two stores of 0.4.0 always count as empty, and join as they did in 0.7.0.
The IDs need SQLite's reader, which must not checkpoint a damaged log, and that was not built. The fix was kept, because refusing a site's own directories is worse.
`known_issue_directories_of_version_0_4_0_from_two_installations_are_refused_if_only_one_has_keys` shows it.

**Open.** A directory from before 0.5.0 still joins if neither side has keys, or if one has none and the peer's directory is new or already
upgraded. Only a common request is evidence: the 16 hashes of a long-absent node may all differ from its peers'. The expected failure is
`known_issue_directory_of_version_0_4_0_from_another_installation_is_refused_without_any_keys`.

**Cost.** A legacy node scans its store once more at its start. A site's own directory of 0.4.0 needs the import if its node has been absent since before the first key,
or if its key list is unreadable, and it shares none of those hashes.

**Tests.** `legacy_directory_without_a_common_api_key_is_refused_before_the_upgrade_is_complete`, `legacy_directory_of_another_installation_is_refused_beside_a_store_without_keys`
and `legacy_directories_with_a_common_epoch_join_if_only_one_has_keys`. The test of an absent node gave each directory unrelated keys, and now gives them a common one.
