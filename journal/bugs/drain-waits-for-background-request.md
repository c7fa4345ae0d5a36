# A drain waited for background requests that nobody read

**Found by** a model that checked release 0.8.0.

**Cause.** A node keeps reading a background request after its client has left, to write the log line. The leader counted that
stream as a client, so `caldera drain --skip-unattended` waited for it.

**Fix.** The node sends `Operation::DetachClient` when the client leaves, and again after each reattachment.

**Rejected.** Skipping every background request, since a client may be streaming one. Closing the stream, which loses the log line.

**Test.** `drain_skips_a_background_request_once_no_client_reads_it`.
