# The example client dropped reasoning

## Symptom

Found by a model that compared the documents. `examples/resume.py` printed only `content`. It also ended with a
traceback at a proxy's error page, and its read timeout of 10 s was below the largest `keep_alive_s`.

## Cause

It was written for the default settings and a model without reasoning.

## Fix

It yields whole deltas, prints reasoning to standard error, retries a gateway's errors by their status, and waits 30 s.

## Alternatives and costs

Reasoning on standard output would mix with a reply that is piped into a file. The example now needs 30 s to leave a
node that is paused.

## Test

Both tests of `tests/clients/test_resume_example.py` failed before the fix.
