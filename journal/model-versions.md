# A model is its hash

## Problem

In 0.8.0, overwriting a source's files was a way to change the model. So a node had to guess whether other bytes were a new
version, a damaged copy or an old one. It used modification times, lists of predecessors, whether a text file was missing, and
whether it had been a source. [Eleven fixes](bugs/lost-text-file-replaces-model.md) added cases, and three bugs stayed open:

- One bad copy over the only source's file replaced the model, and the nodes then erased its only good slices.
- With another `quantize`, an emptied node's refused files passed.
- Files that only a reduced group had served counted as refused.

The earlier proof that the first cannot be fixed assumed that overwriting must remain a way to change the model.

## The rule

A version is a hash of all files, independent of `quantize` and of the release. A node saves (name, version) in
`slices/model.version` before it first serves them. That file survives the manual's restore and rollback, as slices do.

- A node refuses files with another version than `model_version`, or without that setting, than the saved one.
- A node without files takes only that version, or one that its group already serves to clients. A group can do so only after the
  operator has named it, since it has a member with a saved version.
- A node that has saved none prefers a serving version, then one that a peer has saved, then a source's. After a tie it waits.
- One of several groups serves clients only once the store has accepted it, so an emptied group saves no wrong version.
- A draft model changes no token, so its files are refused only to protect its slices.
- The files are hashed after the node listens, so the status shows the progress as before.

Releases 0.7.0 and 0.8.0 saved no version. Their manifests give it: format 1 has a revision that all nodes served, and a later one
counts only if it came from a peer. Both formats are still written, for a rollback. If every node had the files, there is no
manifest, and the first start of this release decides.

## Options for naming new bytes

| Option | Verdict |
|---|---|
| Only a new path | Needs a rename of 560 GB on shared storage to correct a template, and `hf:` names have no revision |
| A command that clears the saved version | Must reach absent nodes, and then accepts whichever copy starts first |
| A counter in the cluster file | Names a change and not its content, so a bad copy still passes |
| A new `model_sha256` | Covers no text file |
| **The hash itself, as `model_version`** | Chosen. It also returns to earlier files, and resolves every tie |

A counter beside the saved version would let an absent node follow a change while no group serves. Nothing needs that: the node
is refused with a message that names the setting.

## Cost

An edit of a model's files needs one setting. A script that edits files between two starts of `caldera up` with one data directory
must pass `--model-version`, and deleting `refs/main` in a cluster only fetches the new revision.

A release that reads a further text file of an existing architecture changes that model's version, so it must exempt that file or name the step.
Release 0.8.0 served from slices and format 2 manifests that this release had written, with the same tokens, for a safetensors and a GGUF model.

**Removed.** Modification times, predecessors, the lost-file and quantization comparisons, and `slices/source-files`.
The rules for another *name* of one model remain, since a source may have another path.

**Tests.** `crates/slices/src/tests/revisions.rs` and `crates/caldera/tests/operations/slices`.
