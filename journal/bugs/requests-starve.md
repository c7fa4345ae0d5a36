# Acknowledged requests starve under endless load

**Found by** a model that tested the scheduler with closed-loop clients, while `min_tokens_per_s` was out of reach.

| Symptom | Cause | Fix |
|---|---|---|
| A large prompt was preempted 113 times without progress | A growing stream always preempted the request without a slot | The running request whose first preemption is the earliest is never a victim |
| A follow-up on a cached document never got memory | Later requests left room for it only in calls in which it had a free slot and sorted first | A blocked request keeps its claim in `BlockedQueue` until it starts, and starts without a slot |
| A short request waited behind its owner's later long prompts | A finished prefill always got the account's next slot | An account's oldest request gets it |
| One owner kept the only batch slot | Its running prompt was not deferred, and all waiting ones were | Batch requests without a slot are deferred alike, and an account's turn ends when it gets a slot |
| With `--max-running`, flex requests starved an interactive one | A slot and the limit were never free together | After 8 starts have filled the limit, the request is blocked, and later ones leave it a share of the limit |

## Why every request ends

Accounts with the fewest slots take turns, and weighted fair queueing reaches every long prompt, so each account's oldest request gets
its turn. It then starts or is blocked. Memory and `--max-running` share one order of blocking, so the first blocked request waits only
for running ones. After its first preemption, a request has only finitely many predecessors, and then keeps its memory to its end.

## Wrong guesses

One count of overtaking requests for all resources was rejected on paper. A large document is rightly overtaken by hundreds of small
prompts, and a batch by sixteen times as many, so any useful threshold would have undone the fair shares.

The first version failed the simulation with seed 41. A prompt preempted the holders of all slots and still did not fit, and admission
ended with its outdated view of the slots, so no step was planned. Admission now repeats after a preemption.

## Tests

`scheduler/tests/starvation.rs` has one test for each row, and `random_endless_loads_overtake_each_request_a_bounded_number_of_times`
with both classes, key limits, 1 to 4 slots and scarce memory. All six fail with the earlier admission.

The bound is not small for an owner with `--max-running`. Of 300 seeds, the one with number 258 exceeded the test's: each of three short batch requests
waited for 8 of its owner's long prompts, so about 1,000 requests of other owners overtook the last, in a run of 8,000.

## Cost

[While no other batch request runs](blocked-batch-request-stops-interactive-ones.md), a blocked one holds back later interactive
ones that would leave it no room. A batch request that was preempted once can preempt a stream when it grows. A request that needs nearly
all KV memory makes later ones wait until it has run.
