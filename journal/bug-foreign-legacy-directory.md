# Another installation's old data directory added its API keys

**Found by** a model that tested the documented limits. In the first group after an upgrade from 0.4.0, a foreign key `alice` read the requests of this installation's `alice`.

**Cause.** A directory from before 0.6.0 has no ID, so any was accepted until [the upgrade was complete](upgrade-completion.md).

**Fix.** A `Hello` has the 16 oldest key IDs of its node. If either side has such a directory, and both have keys but none in common, the connection is refused.

**Wrong guess.** An [earlier review](bug-wrong-data-directory.md) rejected this comparison, because the site's own disk may have nothing in common with its peers. That refusal loses nothing: `caldera store import` adds the requests.

**Limit.** If one side has no keys, nothing can tell the installations apart.

**Tests.** `legacy_directory_without_a_common_api_key_is_refused_before_the_upgrade_is_complete`. The test of an absent node gave each directory unrelated keys, and now gives them a common one.
