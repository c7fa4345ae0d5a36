# A request with a schema failed after a crash or a reconnect

**Found by** two models that tested the clients and the engine. A string with a `pattern` and a `maxLength` completed without
an interruption, and ended with `constraint_failed` after one at about token 1,000. Once the reverse happened: the uninterrupted
request failed at token 23,941, and the interrupted one went on.

**Cause.** "Limits count work and not time" did not make them deterministic. llguidance refills its fuel only when it computes a
mask, so a replay of all saved tokens had one budget. Its lexer states accumulate over all masks and drafts, so their limit
measured the parser's age.

**Fix.** `grammar/src/parser.rs` refills the fuel for each replayed token with a mask that takes no work, and adds the replayed
bytes to the limit on states. After any error it tries a new parser, and then every mask in order, which is what the reference engine does.
Only a failure there ends a request, so no request fails that the reference completes. A parser whose caches have grown by 32 MiB
is replaced, which also bounds a request's memory. Masks do not change, so `MASK_VERSION` stays.

Computing every mask in each replay would have been simpler. It costs the whole request's mask time at each reconnect, and keeps
the failure at token 23,941.

One dependence remains: a mask that exceeds the limits in the reference could succeed on caches that drafts have filled. The request
then continues with valid tokens. No test has produced that.

**Expensive masks (open).** The fuel of a mask is now 40 times as large, since a slow mask delays only its own request. An accepted schema can still exceed a limit in
a later state, which no compilation can enumerate.

**Threads.** Reading showed a second way to the same error. Each queued request had a thread, and a refused thread failed every
mask. A request now gets a thread only for slow masks, and loses it after an idle second. Without threads, masks are late.

**Tests.** `grammar/tests/masks/recovery.rs` and `sampling/tests/mask_threads.rs`.
The second one aborted in 88 of 800 concurrent runs, because it limited the address space while the shared threads were
still starting. It now waits for them, and passed 800 of 800.
The tests in `recovery.rs` pass without the refill, since a new parser has unlimited fuel until its first mask, and `compute_mask` retries on one.
`each_replayed_token_has_the_fuel_of_one_mask` replays 4,000 tokens after a first mask, with llguidance's default fuel and without the retry. It fails without the refill.
