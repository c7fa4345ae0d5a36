# The manual stated a target for token gaps as a bound

## Symptom

Found by a model that compared the documents. The architecture page said that prefill lengthens a gap to at most 200 ms.
The performance page reports 210 ms, and over 250 ms on separate machines.

## Cause

`MAX_GAP_NS` is the gap that the scheduler intends. Work that takes longer than planned is not interrupted.

## Fix

None in the product. The page now calls the figure a target, and links to the measurements.

## Alternatives and costs

Keeping the old sentence would contradict the published measurements. A lower target would reduce the prefill rate, and
still give no bound on a busy host or a slow network. It was not tried.

## Test

None; gaps are measured by the benchmarks.
