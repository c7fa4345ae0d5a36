# A suspect could wait for ever

**Found by** a model that read [the design of trials](crashing-requests.md). In simulation, an innocent prefill of 21 s
never ran again while epochs lasted 40 s.

**Cause.** A suspect that outlasts its trial gets a longer control period, here 64 s, which only grew.

**Fix.** An epoch that ends before any suspect has run halves the window and the control period of each. Halving
whenever the suspect itself had not run was rejected by reasoning: two crashing requests would shorten each other's
windows in turn, and neither would fail.

**What remains.** A suspect still waits while every epoch is shorter than 2 s. A crashing request still costs 7 crashes,
and three cost 15: three make a suspect, and fewer than four trials would fail innocent requests more often.

**Test.** `suspect_completes_in_epochs_that_are_shorter_than_its_control_period`, in
`crates/requests/src/tests/waiting.rs`.
