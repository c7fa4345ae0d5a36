# Large prompts beside running streams

## Problem

The HTTP server shares a process, and often cores, with spinning compute threads. Its two runtime threads also carry the
heartbeats, so tokenizing on them was never an option. The question was whether a worker thread at low priority is enough
to keep a 64,000-token prompt, or a refused one of ten times that length, from delaying other streams.

## Method

SmolLM2-135M on 8 ranks of 3 spinning threads, on an otherwise idle 32-core AMD EPYC virtual machine, without
speculation. One stream decodes through node 0 with a median gap of 5.1 to 5.6 ms. A client on other cores sends English
text as a chat message to the same node. Every text is longer than the context, so no prefill hides the effect. The
figures are the longest gap of the stream while each request was in progress, in ms, for every repetition. Priorities
were changed from outside, alternately within one run. With no large request, the longest gap in 400 ms was 6 to 9 ms in
11 of 13 windows, and 15 and 19 ms in the others.

## Wrong guess: priority is enough

The first version used niceness 10, which should give a worker a tenth of a contested core. The group was confined to the
24 cores that it spins on.

| Priority of the worker | 56,000 tokens | 573,000 tokens | Time to refuse the latter |
|---|---|---|---|
| Niceness 0 | 17, 14, 13, 13, 14 | 93, 74, 82, 81, 60 | 72 to 88 ms |
| Niceness 10 | 13, 11, 14, 13, 13 | 82, 77, 85, 86, 69 | 67 to 95 ms |
| Niceness 19 | 10, 13, 13, 13, 13 | 40, 47, 39, 49, 48 | 76 to 122 ms |
| `SCHED_IDLE` | 13, 14, 13, 13, 13 | 46, 28, 33, 40, 36 | 112 to 158 ms |

Niceness 10 gained nothing. The likely cause is that a waiting compute thread calls `sched_yield` every 128 spins, so that
the thread that sends tokens can run at once. That also hands the core to the tokenizer, and one stalled thread stalls all
ranks. Niceness 19 halves the stall. `SCHED_IDLE` is a little better, and needs an unsafe call, so niceness 19 was kept.

## Bound the work instead

A text of more than 6 bytes per token of context is now counted in slices of 8 KiB with a pause of 1 ms between them, and
refused once a lower bound exceeds the context by a quarter. It never reaches the template, the escaper or a full
tokenization. Slices serve only to refuse, since cutting a text can change its tokens. In the same change, the scan for
the nesting limit began to skip strings with `memchr`; its own gain was not measured.

Context length 64,000, niceness 19:

| Cores of the group | 67,000 tokens | 2.9 MB (about 640,000 tokens) | 15 MB |
|---|---|---|---|
| 24, all spinning | 13, 15, 14 | 18, 11, 12 | 38, 26, 16 |
| 26, two of them spare | 5.6, 6.1, 5.9 | 7.1, 6.2 | 10, 6.9 |

With a spare core, which a node's default thread count leaves, the delay is within the noise. Without one, the group loses
the tokenizer's CPU time once, about 8 ms for a full context. Removing that would take a tokenizer that can pause.

Bodies of at most 32 KiB have their own worker at normal priority, so a short request never queues behind a document.

## Cost of sending a token

A chunk is a prefix that is serialized once per stream, plus one small struct. The keep-alive timer is reset only when it
fires. With 16 streams on narrow-96 (8 ranks of 4 threads, 704 tokens in 1.5 s, one run), the runtime threads of the API
node ran for 33.3 ms in 170 time slices, against 9.6 ms in 62 on a node without clients. That is 34 us per token, and 2.5
wake-ups per step of 16 tokens. With about 5 streams (8 ranks of 3 threads, beside a browser) it was
168 us per token, so much of the cost is probably per step. In a profile, the largest part was the one `writev` per token (27%),
which on loopback includes waking the client. JSON was not worth hand-writing.
