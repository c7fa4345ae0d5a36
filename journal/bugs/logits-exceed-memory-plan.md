# Scored prompts exceeded the least accepted `memory_limit`

**Found by** a model that ran `node_stays_within_the_least_limit_that_its_measurement_accepts` on a busy machine. Three of
seven runs peaked up to 3 MiB above the limit of 655 MiB.

**Cause.** The plan counted four copies of a rank's logits. Samples of the resident size showed six: 60 MiB after the
load, in increments of the 9.6 MB of 32 rows. One rank may sample all rows of a step, so two outgoing and two incoming
messages can reach full size, and they keep their capacity. Whether they do depends on the timing of the steps. The
measured size of the tokenizer had hidden most of the shortfall, until it fell by 5 MiB with the snapshot of the text files.

**Fix.** The plan counts eight copies, and the test is unchanged. Six were the first fix, which one run seemed to confirm. Of 13 further runs,
six exceeded that limit, by up to 11 MiB, and 0.7.0 exceeded its own by up to 19 MiB. The two further copies are fitted to those peaks. By
reading, they are in the links and the routers.

**Wrong guess.** That the token tries were built while the last weights loaded. The peak came after both.

**Cost.** Under a tight limit, steps have fewer rows. With 150,000 tokens on two ranks, the least limit rises by 37 MiB.
