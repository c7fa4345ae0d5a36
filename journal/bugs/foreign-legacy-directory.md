# Another installation's old data directory added its API keys

**Found by** a model that tested the documented limits. In the first group after an upgrade from 0.4.0, a foreign key `alice` read the requests of this installation's `alice`.

**Cause.** A directory from before 0.6.0 has no ID, so any was accepted until [the upgrade was complete](../upgrade-completion.md).

**Fix.** A `Hello` has the 16 oldest key IDs of its node. If either side has such a directory, and both have keys but none in common, the connection is refused.
Since one side may have no keys, nodes also compare their stores' first epochs, which no store ever erases. A legacy store that shares none with a peer's is
refused. Stores from before 0.5.0 have no epochs, so if a side has no keys, two nodes that started with legacy stores compare their requests. Each has the
16,384 lowest hashes of its request IDs. No tombstone is ever removed, so an absent node's requests are a subset of its peers'. A connection is refused only if
the lists have nothing in common, and each proves that its store lacks a request of the other.

**Wrong guess.** An [earlier review](wrong-data-directory.md) rejected this comparison, because the site's own disk may have nothing in common with its peers. That refusal loses nothing: `caldera store import` adds the requests.

**Regression.** That rule first ignored the requests. A model that tested it found that a site of 0.4.0 formed no group if its first key was
created while the nodes were stopped. The test is `directories_of_version_0_4_0_with_a_common_request_join_if_only_one_has_keys`.
That test then passed for a wrong reason, as another model showed: the scan did not read format 2, so two stores of 0.4.0 always counted as empty.
The scan now finds those rows by their SQLite record headers and checksums, so it changes no file. Reading them was not enough: with 16 hashes, a node that had
been absent since its first few requests would have been refused too.

**Open.** A directory from before 0.5.0 still joins if a side has no keys, and:

- One of the stores is empty. A site's own store can be empty too. The earlier rule refused it beside one of 0.5.0, if only one had keys.
- The peer has started with an upgraded store, and so has no hashes. The expected failure is
  `known_issue_directory_of_version_0_4_0_from_another_installation_is_refused_beside_an_upgraded_one_without_keys`.
- All its hashes exceed the peer's 16,384th. By calculation, that is 3% of the stores with 20 requests, beside one with 100,000.

**Cost.** A legacy node scans a store of 0.4.0 twice more at its start, and its `Hello` for a channel has up to 160 KB until the upgrade is complete.
A site's own directory needs the import only if it shares no compared request with a peer, although both have some: for example, if its only requests were never acknowledged.

**Tests.** `legacy_directory_without_a_common_api_key_is_refused_before_the_upgrade_is_complete`, `legacy_directory_of_another_installation_is_refused_beside_a_store_without_keys`
and `legacy_directories_with_a_common_epoch_join_if_only_one_has_keys`. For the requests: `directories_of_version_0_4_0_from_two_installations_are_refused_if_only_one_has_keys`,
`scan_finds_every_record_of_a_legacy_store_before_and_after_its_upgrade` and `store_of_an_absent_node_is_never_unrelated_to_that_of_its_peer`.
The test of an absent node gave each directory unrelated keys, and now gives them a common one.
