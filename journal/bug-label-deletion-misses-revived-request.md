# A deletion by label misses an expired request that another history has run

**Found by** a model that tested restored disks. **It is open, and no fix was attempted.**

**Symptom.** A request expires in one history, which then confirms a deletion by its label. Disks that were restored from a
backup resume it. When both histories join, the [later run wins](run-counts.md#detailed-rules), and the text returns.

**Cause.** A tombstone has no label, so the deletion cannot tell which expired requests it selects.

**Options.** Take two deletions that differ only in the label, of which only one matches. The merge must treat them differently.

| Option | Drawback |
|---|---|
| The deletion makes every expiry of its owner permanent | It erases acknowledged runs of requests with other labels |
| The tombstone or the deletion saves a hash of the label | Anyone with the disk can confirm a guess, and labels such as matter numbers are easy to guess |
| The hash has a key that all stores share | The key is on the same disk |
| The tombstone has a public key whose private key is in the body, and each deletion encrypts its label to it | Each deletion adds a permanent value to every expired request of the owner. Unless the private key is saved at submission, it derives from guessable text, so no existing request has one |
| The stores share a key that each deletion uses for a hash of its label, and then replaces with the key's own hash. A backup derives every later key | A backup together with a current disk confirms guesses of all later deleted labels. A merge must keep an old key until it has applied those deletions, and only to revived requests |

The last two options would work for new requests. The fourth costs a key exchange and a saved value for each expired request at each deletion,
and the fifth one marker. Both were designed, and neither was built. For requests that are already saved, no option keeps the other guarantees.

**Test.** `known_issue_deletion_by_label_keeps_an_expired_request_from_reviving`.

**Workaround.** A deletion by ID or owner covers such a request, and so does a repetition of the deletion after the histories have joined.
