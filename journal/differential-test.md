# The differential test

## Problem

In 0.4.0 a partial erasure left a page's sealed hash in place, and the next epoch recovered zeroed KV as valid. Over 1,300
injected faults and 420 tests missed it. It needs five things at once: no free page, a prompt that diverges inside the least
recently used page, no prefill row for that prompt, a deletion, and then a new epoch. The fault injector compares token IDs only,
and a few damaged slots rarely change a greedy token of a random model.

## Decision

`crates/engine/tests/exactness/differential.rs` runs real ranks over loopback with 4 to 7 pages of KV. A seed draws prompts,
cancellations, deletions, resumes from earlier indexes, aborted epochs, replaced ranks and new rank counts. Every delivered token
is compared with the reference together with its log-probabilities, so one changed logit bit fails the test.

The test was judged by whether it finds that fault when the fix is taken out:

| Traffic | Seeds that find it |
|---|---|
| Independent random actions, 12 epochs, up to 9 pages | 0 of 100 |
| Also a burst of diverging prompts with a deletion at the end of 40% of the epochs, 20 epochs, up to 7 pages | 3 of 60 |
| The same, but the burst's prompts are cancelled when they leave the queue | 9 of 40 |

## Wrong guess

A uniform mix of every action was expected to be enough. Its deletions keep freeing pages, so the cache is rarely full, and a
damaged page is usually reused before the epoch ends. A new feature should therefore add a burst that reaches its own rare state,
and be checked by taking a line of its fix out.

## Not chosen

Stepping the scheduler in lockstep with the test would make a seed repeat exactly. The scheduler simulation does that with
modelled pages. This test keeps real threads, so that an epoch also ends in the middle of a step.
