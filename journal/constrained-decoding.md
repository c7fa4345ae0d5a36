# Constrained decoding

## Where the mask is computed

| Option | Why not |
|---|---|
| On the rank that samples the row | That rank changes between steps, so every rank would need the tokenizer and every request's parser state |
| In the scheduler, before the step | One expensive grammar would delay every session |
| On the leader, on a thread for each request, during the forward pass | The first version. Each step woke all those threads, which displaced compute threads |
| On the leader, on one shared thread, and on a request's own thread after a mask that took over 2 ms or is 25 ms late | Chosen |

The leader sends the mask with its share of the logits, so there is no further collective. It waits at most 1 ms for late masks.
A row whose mask is late is computed again in the next step, so only its own request slows down. The limits of `llguidance`
count work and not time. A mask is therefore a function of the saved grammar and the tokens, and a resume needs no parser state.

One grammar covers the whole reply: reasoning, then content or tool calls. Starting the constraint when the decoder sees the end of
the reasoning would fail for a token that spans the boundary. The tests sample random tokens inside the masks, with such
tokens in the vocabulary, and check the result with the real output decoder.

Whitespace between JSON tokens is limited to 64 characters. A model whose preferred token is masked can otherwise write it until
its limit.

## Cost to other sessions

`tools/measure_mask_cost.py` runs 12 sessions, alternately with and without schemas for some of them, 100 times each. The model was
`generate-model --shape narrow-96 --vocabulary-size 152576`, whose words are synthetic, on `caldera up --ranks 2 --no-speculation`
with 8 AMD EPYC vCPUs. The figures are the median loss of the unconstrained sessions, with a standard error of about 1 point.

| Layers | Tokens/s without schemas | 4 of 12 constrained | 8 of 12 constrained |
|---|---|---|---|
| 96 | 43 to 46 | 2.6% | 3.7% |
| 48 | 79 to 87 | 4.9% | 8.3% |

That is 0.11 to 0.16 ms per step for each constrained session. At 25 tokens/s it would be about 0.35% each, so the target of 3% holds
for up to 8 such sessions, and not for faster steps. A mask takes about 0.1 ms to compute and 0.03 ms to apply. The cost is close
to their sum, which suggests that the mask threads slow a compute thread on the same core: 7 of the 8 vCPUs were computing. A
machine with idle cores was not measured. A first attempt with 7 long runs gave losses from -1% to 9%, which was mostly drift.

### One shared thread

The table above is of the first version. These runs have 8 of 12 sessions constrained, on another machine of the same kind. Each figure is
one run of 40 or 50 rounds, with a standard error of 0.6 to 1.8 points. Steal was below 0.8%, but 1.4% in the run marked *.

| Version | 48 layers (68 to 93 tokens/s) | 96 layers (41 to 59 tokens/s) |
|---|---|---|
| A thread for each request, alternating with the last two rows at 48 layers | 7.3, 5.2, 7.9, 7.7, 7.7, 5.6, 7.0% | 4.5% |
| Shared thread, masks applied by 64-bit words, and llguidance's mask cache | 4.1% | 1.9% |
| The shared thread also compiles grammars | 3.9, 4.3, 3.1% | 2.3, 2.6% |
| Clones of a mask share its bytes (current) | 4.5, 3.8, 4.3% | 4.7*, 3.2, 2.4% |

The three changes of the second row were not measured apart. **The cost fell by about 40%. With 8 constrained sessions it is about 3% at
45 tokens/s, and misses the target at 70.** That is 0.4 to 1.1 ms per step.

With 176 layers, which is nearer to the customer's step time, f09fee2 ran 80 rounds on each of five machines. Their rates were 31.6, 34.5, 34.8, 38.2 and 49.4
tokens/s, and the other sessions lost a median of 0.6, 2.4, 0.4, -1.2 and 0.6%, with standard errors of 0.6 to 1.5 points.

The last two changes had no measurable gain, although each removed what a profile had shown. Grammars were compiled on the compute
threads' cores, and afterwards about 90% of the masks' CPU time was on the spare core. Copies of the masks made the leader's heap grow and
shrink, with 27 page faults per step, and afterwards there were none.

Two more guesses were wrong. Pinning all other threads to the spare core left 3.8%. Replies of 256 tokens instead of 48 left 1.8, 4.7 and
5.3% (first version: 4.8, 5.6 and 6.0%), so the cost is not that of starting a request. A mask still takes 0.09 ms to compute and 0.02 ms
to apply. The remaining suspect is that the spare vCPU shares a physical core with a compute thread; this machine does not show its topology.

## DeepSeek V3.2's tool format

Each marker contains the token `｜DSML｜`, so a marker's rule accepts text, or text around that special token. Each argument says whether it
is text or JSON. JSON is always allowed, and text only where the schema accepts any string or lists constants. A string with a `pattern`
or a length is therefore enforced as JSON, which the model may rarely have written in training. It was tested on a synthetic vocabulary only.

## JSONSchemaBench

1,000 of its 9,558 schemas, drawn uniformly, were sent to SmolLM2-135M-Instruct with temperature 0.8, frequency penalty 0.3 and at
most 400 tokens. Python's `jsonschema` validated the replies.

| Result | Schemas |
|---|---|
| Complete and valid | 689 |
| Complete and invalid | 0 |
| Cut at the token limit | 197 |
| `constraint_failed`, for a `pattern` with 99 repetitions | 1 |
| Refused: overlapping `oneOf` 48, unknown `format` 28, `dependencies` 11, `not` 10, `uniqueItems` 7, `if` 6, other 3 | 113 |

The lenient mode of `llguidance` would accept most of the refused schemas by ignoring those keywords. It stays off, and a schema
cannot turn it on, because a client that asks for a schema does not validate again.

## Detailed rules

A schema that cannot be enforced, for example with `uniqueItems`, `not`, `if`, overlapping `oneOf` alternatives, a
remote `$ref` or an integer constant beyond 64 bits that parsing would round, gets `unsupported_schema`, which names
the cause. A constant such as `6.022e23` is enforced. The same error goes to a call whose
grammar exceeds 4 MiB, or whose compilation exceeds 4 s of CPU time or 384 MiB, and to one whose choices together need
over 512 MiB for their parsers. Each grammar is compiled in a child process, one at a time for each owner and node. A
tool without `strict` is not refused for its schema, and may then get any object as its arguments. The tool calls of GLM
and Qwen3-Coder can restrict a top-level string only by `enum` or `const`. Beside an array or object, such a constant must
not start like one of its values, as `[1-3]` does for an array of numbers. OpenAPI's `nullable: true` allows null.

The work for a reply grows with its length times the alternatives that match it, so a long reply to a very ambiguous
schema can get `constraint_failed`. So can a value whose nesting depth, times the longest chain of `$ref`, `allOf`,
`anyOf` and `oneOf` in its schema, approaches 16,384.
