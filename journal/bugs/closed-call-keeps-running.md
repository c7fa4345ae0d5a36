# A closed call kept generating

**Found by** a model that tested against RFC 9112. A call without `stream` ran on after its client had closed, if a CRLF or another request followed its body.

**Cause.** hyper reads during a call only while its buffer is empty, so it never saw the end of the input.

**Fix.** `DisconnectDetector` reads up to 16 KiB ahead whenever hyper flushes without waiting for input. A second descriptor for each connection would have halved the connection limit.

**Limit.** A close behind more pipelined bytes is still seen only at the next write.

**Tests.** `close_interrupts_a_call_also_after_bytes_beyond_its_body` and `pipelined_requests_beyond_the_read_buffer_are_all_answered`.
