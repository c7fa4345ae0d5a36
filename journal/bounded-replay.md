# Replay in bounded pieces

## Problem

In 0.4.0 the leader answered a resume by copying all of a request's tokens into one message, on the runtime that also sent
heartbeats. Many resumes of a long request therefore ended epochs without any fault. A result with log-probabilities was built
as a JSON tree, 25 times the size of its text.

## Options

| Option | Why not |
|---|---|
| Limit the number of concurrent resumes | After a crash every client resumes at once, and one long request still makes one large message |
| Each node replays from its own store | The leader decides which tokens are confirmed, so there would be two sources of one stream |
| A window for each reader | Chosen |

A reader's node grants the leader 256 tokens, and extends the window as its client reads. A client that stops reading holds one
window. HTTP runs on a runtime of its own, and a result is serialized token by token.

## Measurements

One request of 20,000 tokens with 20 log-probabilities each, on `tiny` with 4 ranks (`caldera up --threads 1 --wait park`,
8 AMD EPYC vCPUs). One Python process read the streams from all nodes for 25 s. Each row is one run, and memory is the peak
resident size.

| Case | 0.4.0 | Now |
|---|---|---|
| The 26 MiB result: growth of the client's node | 652 MiB | 72 MiB |
| 500 resumes: epochs ended, leader's memory, data delivered | 1, 642 MiB, 1.0 GiB | 0, 108 MiB, 15.2 GiB |
| 600 resumes, and a node stopped for 1.5 s | 2, 894 MiB, 2.1 GiB | 1, 162 MiB, 17.3 GiB |

The stop itself exceeds the heartbeat timeout, so one ended epoch is the minimum in the last row.
