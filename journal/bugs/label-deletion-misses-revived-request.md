# A deletion by label misses an expired request that another history has run

**Found by** a model that tested restored disks. **It is open. One fix was built, and rejected for its cost.**

**Symptom.** A request expires in one history, which then confirms a deletion by its label. Disks that were restored from a
backup resume it. When both histories join, the [later run wins](../run-counts.md#detailed-rules), and the text returns.

**Cause.** A tombstone has no label, so the deletion cannot tell which expired requests it selects.

**Options.** Take two deletions that differ only in the label, of which only one matches. The merge must treat them differently.

| Option | Drawback |
|---|---|
| The deletion makes every expiry of its owner permanent | It erases acknowledged runs of requests with other labels |
| The tombstone or the deletion saves a hash of the label | Anyone with the disk can confirm a guess, and labels such as matter numbers are easy to guess |
| The hash has a key that all stores share | The key is on the same disk |
| The tombstone has a public key whose private key is in the body, and each deletion encrypts its label to it | Each deletion adds a permanent value to every expired request of the owner. Unless the private key is saved at submission, it derives from guessable text, so no existing request has one |
| The stores share a key that each deletion uses for a hash of its label, and then replaces with the key's own hash. A backup derives every later key | A backup together with a current disk confirms guesses of all later deleted labels. A merge must keep an old key until it has applied those deletions, and only to revived requests |

For requests that are already saved, no option keeps the other guarantees. For new ones, only the fourth hides the deleted labels from
everyone without a copy of a request's body. The fifth was not built.

**Attempt.** The fourth option took about 180 lines. A labelled submission saved a random X25519 key in its body, and its tombstone the public
key. A deletion by label wrote one marker for each expired request that its other conditions selected, with an ephemeral public key and a
keyed hash of each label. A formation tested these markers against each request that had content again.

The test below then passed, and so did the one in which another label deletes nothing. The enumeration of fault sequences was not run. The cost
grows with the product of deletions and expired requests. Two stores had 20,000 expired requests, and no deletion matched any:

| Earlier deletions | Size of each database | Duration of the next deletion |
|---|---|---|
| 0 | 5.0 MB | 4.5 s |
| 1 | 8.9 MB | 7.1 s |
| 4 | 20.6 MB | 11.0 s |
| 8 | 35.9 MB | 15.0 s |

That is one run in the dev profile, on three cores that other tests shared. Today such a deletion reads and writes no tombstone. Each one added
193 bytes for each expired request, so 100 deletions beside a million would take 19 GB on every node, and one client could fill all disks.
No marker can ever be removed, since a backup of any age may be restored. A key that several requests share would need fewer markers, but
the body of any one of them would then confirm guesses of labels that were deleted after the others had expired.

**Test.** `known_issue_deletion_by_label_keeps_an_expired_request_from_reviving`.

**Workaround.** A deletion by ID or owner covers such a request, and so does a repetition of the deletion after the histories have joined.
