# A node that had the model's files took the previous model under a new name

**Found by** a model that tested changes of the model.

| Symptom | Cause | Fix |
|---|---|---|
| After every node had the files, a mistyped `model` and restarts one by one served the previous model | Such a node has no manifest, so it counted as one that never had a model, and took an offer with any name | A node with the files writes their name to `slices/model/source-name`. With another name, it takes only offers with that name |
| A correct change of `model` left the group with "the model hash differs", also after restarts | The same, or an empty node. The revision that it saved then outranked the one with the configured name | The configured name wins once a node has accepted that revision, or once all peers have answered and none has the other |
| After the changelog's move of a source's path to `[node.settings]`, no node opened its slices | The manifests had the source's path as their name, and no node had that name any more | A manifest whose name is the node's own path is of the configured model |

**Tests.** Several in `crates/slices/src/tests/revisions.rs`.

**Wrong guesses.** Refusing every other name stops groups whose source has another path. If the configured name always won,
one returning node with a damaged file would replace the slices of such a group.

**Cost.** One small file, written at the first start with a name. No change of the protocol or the manifests.
