# An empty signature turned reasoning into ordinary text

**Found by** a model that tested clients. pydantic-ai did not send a reply's thinking block back as thinking, so the next
prompt had the reasoning as ordinary text.

**Cause.** Every thinking block had `"signature": ""`, and the client keeps only signed blocks.

**Fix.** The signature is the constant `caldera`. As in Anthropic's streams, a `signature_delta` event precedes the end
of the block. Input signatures are still ignored, and requests of earlier versions replay without one.

**Cost.** One event for each thinking block.

**Test.** `thinking_block_has_a_signature_and_returns_as_reasoning`, which failed before the fix.
