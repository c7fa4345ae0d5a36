# Expired text stayed beside failing epochs, and in an interrupted image

**Found by** a model that tested disk faults.

**Symptoms.** While one node's disk had failed, the healthy nodes erased no expired request. After the source of an image had
died, the target kept `requests.image` with the text of every request.

**Cause.** Each end of an epoch postponed the local expiry by a whole interval, also if the epoch had never served. That
expiry took a query and a write, which the next epoch could separate. Only a merge discarded an image, and only a leader's
query erased an expired quarantined file. The timer for [KV outside a group](expired-kv-outside-a-group.md) also restarted
with each epoch.

**Fix.** Only a leader's repeated search for expired requests postpones the local expiry, and the end of an epoch starts one
that is due. It is one store command, which also erases an image and each expired quarantined file. After epochs that
it has not joined for 5 s, a node checks its KV before the next one.

**Tests.** `healthy_node_expires_its_requests_while_every_epoch_fails`, `local_expiry_erases_an_interrupted_image`,
`local_expiry_erases_its_text_in_a_quarantined_file_and_then_the_expired_file` and
`node_erases_the_pages_of_an_expired_request_while_the_store_of_another_fails_every_epoch`.

**Cost.** After an epoch shorter than the interval, the next merge may have local expiries to confirm.
