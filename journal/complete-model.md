# The complete model

## Question

The largest model so far had 4 of the 96 layers. Does `generated:full-width,layers=96`, with 562 GB, load, stream to 16
sessions, halt within 2 s of a fault, continue, and give the tokens of the streaming reference? No single machine here
holds it. The smallest group that does has 24 machines with 32 GiB, because the model has 48 slices.
