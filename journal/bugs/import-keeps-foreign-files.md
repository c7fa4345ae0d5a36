# `store import` kept another installation's configuration, slices and certificate

**Found by** two models that tested the operator's tools.

**Symptom.** After an import, the whole group adopted the other installation's `request_retention_s = 2` and erased 10 of
10 requests. In other runs it fenced a node, replaced its only slices, or served the foreign API certificate.

**Cause.** The command listed what it removes: the API keys and `authority-id`. Every later kind of file stayed.

**Fix.** It lists what it keeps. Everything else moves to `not-imported-*`, because slices may be the only copy of a model.
Paths that the cluster file names stay. The KV pages are erased, and `merged-epoch` becomes 0, since its counter is from
another group's epochs. Commands ignore the record in a directory that its node refuses.

**Test.** `imported_directory_contributes_only_its_requests`.

**Cost.** The node fetches its slices and builds its weight cache again.
