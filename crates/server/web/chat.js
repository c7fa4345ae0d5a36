// The chat page. Model and user text reaches the page only as text nodes.

import { fetchFromActiveNode, selectNode, usesEnteredKey } from "./nodes.js";

const RETRY_DELAY_MS = 500;
// The server sends a keep-alive every 2 s by default, so a longer silence means that the node is unreachable.
const SILENCE_TIMEOUT_MS = 30000;

const getElement = (id) => document.getElementById(id);
const transcript = getElement("transcript");
const promptInput = getElement("prompt");
const formatCount = (count) => count.toLocaleString("en-US");

/** @type {{prompt: string, reply: Reply}[]} */
let turns = [];
/** @type {AbortController | null} Set while a reply streams. */
let activeController = null;

const createRandomId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
/** Labels every request of this page, so that a deletion also finds one whose ID never arrived. */
const conversationId = createRandomId();

/** An error that a retry cannot resolve. */
class PermanentError extends Error {}

class Reply {
  requestId = null;
  lastIndex = -1;
  finishReason = null;
  usage = null;
  idempotencyKey = createRandomId();

  constructor(messages) {
    this.messages = messages;
    this.element = getElement("reply").content.firstElementChild.cloneNode(true);
    this.content = this.element.querySelector(".content").appendChild(new Text());
    this.reasoning = this.element.querySelector(".reasoning").appendChild(new Text());
    this.continueButton = this.element.querySelector("button");
    this.continueButton.onclick = () => this.run();
  }

  setStatus(text, severity = "muted") {
    Object.assign(this.element.querySelector(".status"), { textContent: text, className: `status ${severity}` });
  }

  /** Streams until the reply ends, the user stops it, or a permanent error occurs. */
  async run() {
    const { signal } = setActiveController(new AbortController());
    this.setStatus("Sending…");
    try {
      await this.streamWithRetries(signal);
      this.showFinishReason();
    } catch (error) {
      this.setStatus(signal.aborted ? "Stopped. This reply is incomplete." : `Failed: ${error.message}`, signal.aborted ? "warning" : "bad");
    }
    setActiveController(null);
    this.continueButton.hidden = !signal.aborted;
  }

  async streamWithRetries(signal) {
    for (;;) {
      try {
        if (await this.streamOnce(signal)) return;
      } catch (error) {
        if (signal.aborted || error instanceof PermanentError) throw error;
      }
      this.setStatus(`The group is unavailable or busy. Retrying from token ${formatCount(this.lastIndex + 1)}…`, "warning");
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      await selectNode();
    }
  }

  /** Returns whether the stream reached `[DONE]`. */
  async streamOnce(stopSignal) {
    const silence = new AbortController();
    let timer;
    const restartTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), SILENCE_TIMEOUT_MS);
    };
    restartTimer();
    try {
      const response = await this.openStream(AbortSignal.any([stopSignal, silence.signal]));
      if (!response.ok) {
        // A reverse proxy answers 502 or 504 while the node restarts.
        if ([429, 502, 503, 504].includes(response.status)) return false;
        // The key entered for other nodes may be wrong or another owner's. The page's own node decides.
        if (usesEnteredKey() && [401, 404].includes(response.status)) return false;
        throw new PermanentError(await readErrorMessage(response));
      }
      this.requestId = response.headers.get("x-request-id");
      for await (const line of readLines(response.body)) {
        restartTimer();
        if (line === "data: [DONE]") return true;
        keepScrolledToEnd(() => this.handleLine(line));
      }
      return false;
    } finally {
      clearTimeout(timer);
      silence.abort();
    }
  }

  openStream(signal) {
    if (this.requestId) return fetchFromActiveNode(`v1/requests/${this.requestId}/stream?starting_after=${this.lastIndex}`, { signal });
    return fetchFromActiveNode("v1/chat/completions", {
      method: "POST",
      headers: { "Content-Type": "application/json", "Idempotency-Key": this.idempotencyKey },
      body: JSON.stringify({ messages: this.messages, temperature: 0.7, stream: true, stream_options: { include_usage: true }, metadata: { conversation: conversationId } }),
      signal,
    });
  }

  handleLine(line) {
    if (line.startsWith("data: ")) {
      this.handleEvent(JSON.parse(line.slice("data: ".length)));
    } else if (line.startsWith(": progress ")) {
      const progress = JSON.parse(line.slice(": progress ".length));
      this.setStatus(`Reading the prompt: ${formatCount(progress.processed_tokens)} of ${formatCount(progress.prompt_tokens)} tokens…`);
    } else if (line === ": waiting for the group") {
      this.setStatus("A machine is unavailable. The reply continues when the group has re-formed…", "warning");
    } else if (line === ": keep-alive" && this.lastIndex < 0) {
      this.setStatus("Waiting for the first token…");
    }
  }

  handleEvent(event) {
    if (event.error) throw new (event.error.retryable ? Error : PermanentError)(event.error.message);
    this.usage = event.usage ?? this.usage;
    for (const choice of event.choices) {
      this.lastIndex = choice.token_index ?? this.lastIndex;
      this.finishReason = choice.finish_reason ?? this.finishReason;
      this.content.appendData(choice.delta.content ?? "");
      this.reasoning.appendData(choice.delta.reasoning_content ?? "");
      this.element.querySelector("details").hidden = this.reasoning.length === 0;
      this.setStatus(`Writing: ${formatCount(this.lastIndex + 1)} tokens…`);
    }
  }

  showFinishReason() {
    const cachedCount = this.usage?.prompt_tokens_details.cached_tokens;
    const summary = `${formatCount(this.lastIndex + 1)} tokens${cachedCount ? `, ${formatCount(cachedCount)} prompt tokens from the cache` : ""}.`;
    if (this.finishReason === "length") this.setStatus(`Cut off at the length limit. This reply is incomplete. ${summary}`, "warning");
    else this.setStatus(`Complete: ${summary}`);
  }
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

function readErrorMessage(response) {
  return response.json().then((body) => body.error.message).catch(() => `HTTP ${response.status}`);
}

function keepScrolledToEnd(change) {
  const wasAtEnd = transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight < 40;
  change();
  if (wasAtEnd) transcript.scrollTop = transcript.scrollHeight;
}

function setActiveController(controller) {
  activeController = controller;
  getElement("send").hidden = controller !== null;
  getElement("stop").hidden = controller === null;
  getElement("delete").disabled = controller !== null || turns.length === 0;
  getElement("introduction").hidden = turns.length > 0;
  for (const { reply } of turns) reply.continueButton.hidden = true;
  return controller;
}

function sendPrompt() {
  const prompt = promptInput.value;
  if (activeController || !prompt.trim()) return;
  // A refused prompt, such as one that is too long, would cause every later one to be refused too.
  const history = turns.filter((turn) => turn.reply.requestId).flatMap((turn) => [
    { role: "user", content: turn.prompt },
    { role: "assistant", content: turn.reply.content.data },
  ]);
  const reply = new Reply([...history, { role: "user", content: prompt }]);
  turns.push({ prompt, reply });
  transcript.append(Object.assign(document.createElement("article"), { className: "message user content", textContent: prompt }), reply.element);
  promptInput.value = "";
  reply.run();
  transcript.scrollTop = transcript.scrollHeight;
}

/** Erases the conversation's requests on every node, and only then clears the page. */
async function deleteConversation() {
  const deletedTurns = [...turns];
  await selectNode();
  const response = await fetchFromActiveNode(`v1/requests?metadata[conversation]=${conversationId}`, { method: "DELETE" }).catch(() => null);
  const deleted = response?.ok ? (await response.json()).data : null;
  // With a key that the user has entered, an empty result may only mean that it is another owner's.
  if (!deleted || (deleted.length === 0 && usesEnteredKey())) {
    return turns.at(-1).reply.setStatus("The conversation was not deleted, because the group is unavailable. Try again.", "bad");
  }
  for (const { reply } of deletedTurns) {
    reply.element.previousElementSibling?.remove();
    reply.element.remove();
  }
  turns = turns.filter((turn) => !deletedTurns.includes(turn));
  setActiveController(activeController);
}

getElement("composer").onsubmit = (event) => {
  event.preventDefault();
  sendPrompt();
};
promptInput.onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  sendPrompt();
};
getElement("stop").onclick = () => activeController?.abort();
getElement("delete").onclick = deleteConversation;

const models = await fetch("v1/models").then((response) => response.json());
getElement("model").textContent = models.data?.[0].id ?? "";
