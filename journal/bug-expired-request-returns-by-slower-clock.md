# An expired request was readable again for some seconds

**Found by** a model that tested random restarts, also on 0.7.0. **Symptom:** four nodes with `max_missing_nodes = 1` restarted three times, each without another node, and
a request expired. After a restart without the node whose clock had expired it, it was readable for 6 to 12 s more, in 5 of 8 runs.

**Cause,** by reading. Each store keeps its own age of the request in the tombstone, and a node's clock stands still while it is down. So the expiry was not yet due on the
other members, and the returning node's copy restored the request.

**Open.** No fix was tried, and no test shows it. A group's expiry could give every tombstone at least the age at which it was due.
