# A suspect could wait for ever

**Found by** a model that read [the design of trials](../crashing-requests.md). In simulation, an innocent prefill of 21 s
never ran again while epochs lasted 40 s.

**Cause.** A suspect that outlasts its trial gets a longer control period, here 64 s, which only grew.

**Fix.** An epoch that ends before any suspect has run halves the window and the control period of each. Halving
whenever the suspect itself had not run was rejected by reasoning: two crashing requests would shorten each other's
windows in turn, and neither would fail.

**Epochs of under 2 s.** The shortest control period still never elapsed in those. A shorter one would raise the
probability of failing an innocent request. Instead, a suspect that was held through four epochs in a row, in which no
other suspect ran, runs in the fifth like any request. That run is no trial, so it cannot fail the request, and progress
clears it. Four exceeds the three crashes that a new crashing request causes, and the run resets the count of every
suspect, so crashing requests cannot release each other in turn.

**Cost.** While a group fails within each control period anyway, a crashing suspect ends every fifth epoch.

**What remains.** A crashing request still costs 7 crashes,
and three cost 15: three make a suspect, and fewer than four trials would fail innocent requests more often.

**Tests.** `suspect_completes_in_epochs_that_are_shorter_than_its_control_period`,
`suspect_completes_in_epochs_of_less_than_2_s` and
`crashing_suspect_runs_in_every_fifth_short_epoch_and_fails_once_epochs_last`, in
`crates/requests/src/tests/waiting.rs`.
