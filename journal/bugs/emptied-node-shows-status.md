# An emptied node showed its status without a key

**Found by** a model that tested the documented limits. On loopback and without peers, it answered `/v1/cluster`, `/v1/models` and `/metrics` for a revoked key and for none.

**Cause.** Only the data directory said that keys exist.

**Fix.** A node with keys writes `NAME.has-keys` beside its certificates. While it lacks its peers' lists, that marker makes it require a key. It removes the marker once they confirm that no key exists.

**Rejected.** Refusing the status on every node without peers would hide an outage from installations without keys.

**Limit.** A read-only bundle has no marker.

**Test.** `emptied_node_without_peers_shows_its_status_only_if_it_never_had_api_keys`.
