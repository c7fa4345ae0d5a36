# Journal

Each file records one decision or investigation as it stood then, with the options that failed. The [manual](../README.md#documentation) describes today's
product. [`bugs/`](bugs) has one file for each bug, named by its symptom.

## Where the time goes, and measurements

- [Where the time of `peak-16` goes](where-the-time-goes.md)
- [The main job on separate machines](main-job-on-separate-machines.md)
- [The first installation on separate machines](separate-machines.md)
- [The complete model](complete-model.md)
- [Where a served step of `peak-16` spends its time](served-step.md)
- [The wait of a decode step](decode-wait.md)
- [What synced tokens, checksums and the restructured engine cost](cost-of-correctness.md)
- [The baseline](baseline.md)
- [The step benchmark and the stand-ins](step-benchmark.md)
- [One rank against recorded peers](layer-benchmark.md)
- [One real rank against its target](layer-target.md)
- [The capacity model](capacity-model.md)
- [Jitter and stalls on one machine](noise-emulation.md)
- [Measurements of 0.4.0 and earlier](measurements-0.4.0.md)
- [Detailed measurements of 0.5.0](measurements-0.5.0.md)
- [What the fixes of 0.6.0 cost](measurements-0.6.0.md)
- [Served workloads after 0.6.0](measurements-0.7.0.md)
- [What the fixes of 0.8.0 cost](measurements-0.8.0.md)

## Collectives and coordination

- [Exact reductions](exact-reductions.md)
- [Integer sums or f32 in a fixed tree](float-tree.md)
- [Running an all-reduce on several threads](all-reduce-execution.md)
- [Choosing all-reduce schedules](all-reduce-schedules.md)
- [TCP, UDP or io_uring](transport.md)
- [The cipher on the cables](link-cipher.md)
- [Collectives inside the kernels that feed them](streamed-collectives.md)
- [Transport, reductions and tasks](task-dispatcher.md)
- [Sums of narrow models, and the plain all-reduce](row-major-sums.md)
- [Row owners](row-owners.md)
- [Micro-batches, joint experts and the choice of a layout](micro-batches.md)
- [Overlap on full-width: the prototype](overlap-prototype.md)
- [Hiding the wait for a collective](overlap.md)
- [Concurrent lanes, prefetch of predicted experts, and the serial part of a layer](concurrent-lanes.md)
- [How many threads spin, and when they yield](spinning.md)
- [The checksum of partial sums](sum-checksum.md)
- [Subgroups](subgroups.md)
- [Choosing how a step runs from live times](live-choices.md)

## Kernels and threads

- [Weight layout and the inner loop](matmul-layout.md)
- [Splitting matrix products over threads](matmul-scheduling.md)
- [Matrix products at the real width](matmul-streaming.md)
- [8-bit attention](attention-8bit.md)
- [The attention kernel and its schedule](attention-kernel.md)
- [Latent, sparse and windowed attention](large-model-attention.md)
- [Reading experts while rows are gathered](expert-prefetch.md)
- [The experts' roofline in a served step](expert-roofline.md)
- [Dividing a router among all threads](router-split.md)
- [Row groups: fewer fork-joins per layer](row-groups.md)
- [The small kernels of a layer, and what remains](layer-fixed-costs.md)
- [Which cores a rank gets on one machine](core-placement.md)
- [Another program on a compute core](contended-cores.md)
- [Stalled threads](stalled-threads.md)

## Models and images

- [The forward pass as one loop](forward-pass.md)
- [One module for each layer kind](token-mixers.md)
- [Reading published models](model-formats.md)
- [Precision that follows the weights](precision.md)
- [The KV type and the attention arithmetic](kv-type.md)
- [Loading a rank's weights](weight-loading.md)
- [Models without a file](generated-source.md)
- [Checking the forward pass independently](independent-oracle.md)
- [The streaming reference](streaming-reference.md)
- [One copy of the model](model-slices.md)
- [A model is its hash](model-versions.md)
- [DeepSeek V4.1's attention](compressed-attention.md)
- [DeepSeek V4.1's n-gram tables](ngram-tables.md)
- [Recurrent state](recurrent-state.md)
- [The image encoder](image-encoder.md)
- [Saving, caching and scheduling images](image-scheduling.md)

## Scheduling

- [Sizing steps from measured time](scheduler.md)
- [One description of work for three cost models](cost-model.md)
- [Fair shares](fair-shares.md)
- [Slots for every owner, and rotation by step](slot-rotation.md)
- [Expedited prompts](expedited-prompts.md)
- [Prefill by layer, and the division of time](prefill-by-layer.md)
- [Prefill in the waits of decode](background-prefill.md)
- [Several prompts beside decode](shared-chunks.md)
- [Drafts: where they are made, and which are verified](drafts.md)
- [Balancing by measured speed](load-balance.md)
- [Standby copies](standby-copies.md)
- [Steps without a member](excluded-nodes.md)
- [The parts of the engine](engine-parts.md)

## KV and memory

- [One owner of page state](page-state.md)
- [KV pages on disk](kv-disk.md)
- [Cache scopes](cache-scopes.md)
- [Recovery at 96 layers](recovery-at-96-layers.md)
- [A node's memory plan](node-memory.md)
- [Requests within `memory_limit`](request-memory.md)
- [What grew in the soak](memory-growth.md)
- [Memory errors](memory-errors.md)

## Groups and faults

- [Group formation](group-formation.md)
- [Failure detection](failure-detection.md)
- [False cable faults, and the idle group](false-faults.md)
- [Routing around faulty cables](disabled-cables.md)
- [When a link counts as slow](link-quality.md)
- [The straggler flag and a cable's bandwidth](status-estimates.md)
- [Handing over from a paused leader](leader-handover.md)
- [Groups without one node](reduced-groups.md)
- [Serving without two nodes](two-absent-nodes.md)
- [Several groups behind one store](several-groups.md)
- [Requests that crash the group](crashing-requests.md)
- [Availability limits: which were fixed, and why the others stay](availability-limits.md)
- [Runs with a dead, slow or paused node](failover-runs.md)
- [No wall clock causes an irreversible step](wall-clocks.md)
- [Compatibility and absence are each decided once](peer-checks.md)

## The request store

- [The request store](request-store.md)
- [Stored types and flipped bits](store-damage.md)
- [The store quorum, and the start after a power failure](store-quorum.md)
- [Damaged files need no proof](damaged-files.md)
- [One synced copy of a token before its delivery](token-sync.md)
- [Run counts, confirmed completions and tombstones with a state](run-counts.md)
- [Secure deletion in SQLite](secure-deletion.md)
- [Cancelling without losing delivered tokens](cancellation.md)
- [One retention for the group](group-retention.md)
- [Replay in bounded pieces](bounded-replay.md)
- [The first full group completes an upgrade](upgrade-completion.md)
- [Tokens for each owner and day](usage.md)
- [Splitting the leader](leader-split.md)
- [Store format 7](store-format-7.md)
- [One history, final expiry and committed membership](one-history.md)

## The API

- [The HTTP interface](http-interface.md)
- [Large prompts beside running streams](http-large-prompts.md)
- [Four APIs from one event stream](api-codecs.md)
- [Agent clients](agent-clients.md)
- [A verdict for every member of a request](request-verdicts.md)
- [Two refusals that cannot name a token index](errors-without-a-position.md)
- [Constrained decoding](constrained-decoding.md)
- [One rule for structured output](structured-output-rule.md)
- [The schema in the prompt](schema-in-prompt.md)
- [Making prompts and tool calls exact without changing saved requests](text-fidelity.md)
- [Keeping client text out of control tokens](control-tokens.md)
- [API keys are confirmed or refused](confirmed-keys.md)

## Operation

- [Supervising a local group](local-group.md)
- [Restarting one node without ending a stream](node-maintenance.md)
- [Changing the configuration while the group serves](online-reconfiguration.md)
- [The systemd unit](systemd-unit.md)
- [An older cluster file undoes no applied setting](applied-settings.md)

## Tests and independent checks

- [Ports, alert rules and the duration of CI](ci-and-cleanup.md)
- [The differential test](differential-test.md)
- [Tests that fail without their fix](disabled-fixes.md)
- [Fault tests that had been weakened](weakened-fault-tests.md)
- [Fault runs of 0.4.0](fault-runs-0.4.0.md)
- [Verdicts on the stated limits of 0.7.0](stated-limits.md)
- [Independent check of release 0.8.0](check-of-0.8.0.md)
- [An independent check of upgrades, API keys and dropped input](check-of-upgrades-and-input.md)
- [An independent check of damaged files and synced tokens](disk-fault-check.md)
- [An independent check of the promises under faults](fault-check.md)
- [An independent check of memory errors and the restructured engine](memory-error-check.md)
- [An independent check of the streaming reference, generated names and `bench layer`](reference-check.md)
- [The independent check of this round](release-check.md)
- [An independent check of run counts, tombstones and the retention](store-check.md)
- [An independent check of the rule for structured output](structured-output-check.md)
