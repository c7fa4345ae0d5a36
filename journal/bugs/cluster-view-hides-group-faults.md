# The pages hid the faults of several groups

**Found by** a model that used the pages in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| Without the store's majority, the view showed a dimmed green "serving", and linked to dead nodes | It dropped the message of the 503, which did not name the store either | Both name the store. The state is `unknown`, and the page names the nodes that it cannot reach |
| Reduced groups were green | The page read only the absent stores and groups | It reads every node's state, and shows each group's problem |
| Another group's straggler was not named | The status kept only the own group's | Each group has `straggler_rank`, also for `caldera status` |
| A note and the table numbered one node differently | Notes used the index within the group | Notes and logs of epochs use that of the cluster file |
| The table of groups was wider than a phone | Its cells did not wrap | They wrap |
| The chat called an expired key revoked | One text for every 401 | The text follows the error |
| After a revocation, a node without a store asked for no key | The cancellation arrived before the new key list | The page checks its key after a cancellation |
| A deletion called the page's own node absent | Its group was down, so the deletion missed its KV | The notice says that it waits for its group |

The node still gives 503 for its status while it cannot confirm its keys, since the caller's key may be revoked.

**Cost.** Two more members in the status between nodes.

**Tests.** `tests/clients/test_group_pages.py`, and `status_names_the_straggler_of_another_group` in
`crates/caldera/tests/operations/group_maintenance.rs`.
