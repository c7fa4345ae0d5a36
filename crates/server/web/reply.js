// Streams one reply, and resumes it after a failure.

import { formatNumber } from "./dom.js";
import { SilenceWatchdog, describeRefusedKey, fetchFromActiveNode, getOwner, selectNode } from "./nodes.js";

const RETRY_DELAY_MS = 500;
// A reverse proxy answers 502 or 504 while the node restarts.
const RETRYABLE_STATUSES = [408, 429, 502, 503, 504];

const TOO_LONG = "The conversation and this message together are too long for the model. Shorten the message, or start a new conversation.";
const UNAVAILABLE = "A machine is unavailable.";
const EXPLANATIONS = {
  context_length_exceeded: TOO_LONG,
  kv_capacity_exceeded: TOO_LONG,
  body_too_large: TOO_LONG,
  group_unavailable: UNAVAILABLE,
  group_draining: "The group is stopping for maintenance, and accepts no new messages.",
  disk_full: "A machine's disk is full, so the group accepts no new messages. Tell your administrator.",
  queue_full: "Too many requests are waiting.",
  monitoring_key: "Your key may only read the cluster view.",
  request_cancelled: "The request was cancelled by an administrator, or because its key was revoked.",
  request_not_found: "The request has expired, was deleted, or belongs to another key.",
};

/** An error in the API's shape, with a message for the user. */
class ApiError extends Error {
  constructor({ code, message, retryable }) {
    const explanation = code === "invalid_api_key" ? describeRefusedKey(message) : (EXPLANATIONS[code] ?? message);
    // The server's message has the size and the limit.
    super(explanation === TOO_LONG ? `${explanation} (${message})` : explanation);
    // After a revocation, the next attempt asks for a key.
    this.isRetryable = retryable || code === "invalid_api_key";
  }
}

async function readApiError(response) {
  const body = await response.json().catch(() => null);
  const retryable = RETRYABLE_STATUSES.includes(response.status);
  const code = retryable ? "group_unavailable" : response.status === 413 ? "body_too_large" : null;
  return new ApiError(body?.error ?? { code, retryable, message: `The server answered HTTP ${response.status}.` });
}

/** Yields complete lines only, so a connection that ends inside an event delivers no part of it. */
async function* readLines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (partialLine + chunk.value).split("\n");
    partialLine = lines.pop();
    yield* lines;
  }
}

export class ReplyStream {
  /**
   * @param {import("./chat.js").Turn} turn Receives the output.
   * @param {object} body The request, which is sent unless `turn.requestId` is set.
   * @param {(text: string, severity?: string) => void} reportStatus Called after every change of `turn`.
   */
  constructor(turn, body, reportStatus) {
    Object.assign(this, { turn, body, reportStatus });
  }

  /** Returns when the reply has ended. Throws if `signal` aborts, or if a retry cannot resolve an error. */
  async run(signal) {
    for (;;) {
      let cause = UNAVAILABLE;
      try {
        if (await this.streamOnce(signal)) return;
      } catch (error) {
        if (signal.aborted || (error instanceof ApiError && !error.isRetryable)) throw error;
        if (error instanceof ApiError) cause = error.message;
      }
      this.reportStatus(`${cause} Retrying…`, "warning");
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      signal.throwIfAborted();
      await selectNode();
    }
  }

  /** Returns whether the stream reached `[DONE]`. */
  async streamOnce(stopSignal) {
    const watchdog = new SilenceWatchdog();
    try {
      const wasUnconfirmed = this.turn.mayBeSaved;
      this.turn.mayBeSaved = true;
      const response = await this.openStream(AbortSignal.any([stopSignal, watchdog.signal]));
      // A call that was in flight when the group or a proxy failed may have taken effect.
      if (!response.ok && response.status < 500) this.turn.mayBeSaved = wasUnconfirmed;
      if (!response.ok) throw await readApiError(response);
      if (!this.turn.requestId) this.turn.owner = getOwner();
      this.turn.requestId = response.headers.get("x-request-id");
      for await (const line of readLines(response.body)) {
        watchdog.restartTimer();
        if (line === "data: [DONE]") return true;
        this.handleLine(line);
      }
      return false;
    } finally {
      watchdog.abortCall();
    }
  }

  openStream(signal) {
    const { requestId, tokenCount, idempotencyKey } = this.turn;
    if (requestId) return fetchFromActiveNode(`v1/requests/${requestId}/stream?starting_after=${tokenCount - 1}`, { signal });
    return fetchFromActiveNode("v1/chat/completions", {
      method: "POST",
      headers: { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey },
      body: JSON.stringify({ ...this.body, stream: true, stream_options: { include_usage: true } }),
      signal,
    });
  }

  handleLine(line) {
    if (line.startsWith("data: ")) {
      this.handleEvent(JSON.parse(line.slice("data: ".length)));
    } else if (line.startsWith(": progress ")) {
      const progress = JSON.parse(line.slice(": progress ".length));
      this.reportStatus(`Reading the prompt: ${formatNumber(progress.processed_tokens)} of ${formatNumber(progress.prompt_tokens)} tokens…`);
    } else if (line.startsWith(": queued ")) {
      const queued = JSON.parse(line.slice(": queued ".length));
      this.reportStatus(`Number ${formatNumber(queued.position)} in the queue, about ${formatNumber(queued.estimated_wait_s)} s…`);
    } else if (line === ": waiting for the group") {
      this.reportStatus(`${UNAVAILABLE} The reply continues when the group has re-formed…`, "warning");
    } else if (line === ": keep-alive" && this.turn.tokenCount === 0) {
      this.reportStatus("Waiting for the first token…");
    }
  }

  handleEvent(event) {
    // On a node without a store, the cancellation that a revocation causes can arrive first. This call then asks for a key.
    if (event.error?.code === "request_cancelled") fetchFromActiveNode("owner.json").catch(() => null);
    if (event.error) throw new ApiError(event.error);
    const { turn } = this;
    turn.cachedTokenCount = event.usage?.prompt_tokens_details.cached_tokens ?? turn.cachedTokenCount;
    for (const choice of event.choices) {
      if (choice.token_index !== undefined) turn.tokenCount = choice.token_index + 1;
      turn.finishReason = choice.finish_reason ?? turn.finishReason;
      turn.content += choice.delta.content ?? "";
      turn.reasoning += choice.delta.reasoning_content ?? "";
      this.reportStatus(`Writing: ${formatNumber(turn.tokenCount)} tokens…`);
    }
  }
}
