# Listings and reattached streams ended one epoch after another

**Found by** a model that tested limits, with 2,048 requests of 6,000 labels each, and with 100 streams of a response
that had 15 MiB of input.

**Cause.** The leader copied and encoded all of that at once, on the threads that send heartbeats.

**Fix.** A listing holds its labels as one shared buffer, a page ends after 1 MiB of them, and a worker renders it. A
reattached stream gets no presentation. New streams and reads have the same cost, so after 4 MiB of replies the rest
wait for the next read barrier, which queues behind those replies. Limiting the label count would not have helped with
saved requests.

**Tests.** `page_of_many_labels_is_bounded_by_bytes` and
`large_presentation_is_sent_to_few_streams_at_once_and_to_no_reattached_one`, in
`crates/requests/src/tests/directory.rs`.
