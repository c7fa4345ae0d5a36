// The chat page. The conversation is in the tab's session storage, so that it survives a reload.

import { confirmAction, createElement, formatNumber, getElement } from "./dom.js";
import { createThumbnail, createUserContent, readImage } from "./images.js";
import { renderMarkdown, renderStandaloneHtml } from "./markdown.js";
import { SilenceWatchdog, connectToGroup, discardPage, fetchFromActiveNode, fetchJson, getOwner, runWithRetries, selectNode, sessionSignal } from "./nodes.js";
import { ReplyStream } from "./reply.js";

const CONVERSATION_ITEM = "conversation";
const STATUS_TIMEOUT_MS = 3000;
const UNCONFIRMED = "Stopped before a confirmation. The group may have saved this message, but later replies will not use it.";

/**
 * @typedef {object} Turn
 * @property {"running" | "stopped" | "failed" | "ended"} state
 * @property {string} prompt
 * @property {import("./images.js").ChatImage[]} [images]
 * @property {string} content
 * @property {string} reasoning
 * @property {number} tokenCount
 * @property {string} idempotencyKey
 * @property {string} [requestId] Set when the group has saved the request.
 * @property {boolean} [mayBeSaved] Set while the outcome of a submission is unknown.
 * @property {string | null} owner Only this owner can delete the request.
 * @property {string} [finishReason]
 * @property {number} [cachedTokenCount]
 * @property {string} [errorMessage]
 */

const transcript = getElement("transcript");
const promptInput = getElement("prompt");
const createRandomId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const createEmptyReply = () => ({ requestId: null, mayBeSaved: false, content: "", reasoning: "", tokenCount: 0, owner: getOwner(), idempotencyKey: createRandomId() });
/** `id` labels every request, so that a deletion also finds one whose own ID never arrived. */
const createConversation = () => ({ id: createRandomId(), turns: [] });

/** @type {{id: string, turns: Turn[], lostTurns?: Partial<Turn>[], draft?: string, draftImages?: Turn["images"], isDraftLost?: boolean, isTruncated?: boolean}} */
let conversation = JSON.parse(sessionStorage.getItem(CONVERSATION_ITEM)) ?? createConversation();
/** @type {WeakMap<Turn, HTMLElement>} */
const turnElements = new WeakMap();
/** @type {AbortController | null} Set while a reply streams. */
let activeController = null;
/** The images of the unsent message. */
let draftImages = [];

function showNotice(text) {
  Object.assign(getElement("notice"), { textContent: text, hidden: !text });
}

/** Includes the turns whose text did not survive a reload, and those that were sent again. */
const listAllTurns = () => [...(conversation.lostTurns ?? []), ...conversation.turns];

/** Saves the most complete form that fits the browser's quota. The last still allows the deletion of the saved requests. */
function saveConversation() {
  if (sessionSignal.aborted) return;
  const draft = promptInput.value;
  const withoutDraft = { draft: "", draftImages: [], isDraftLost: draft !== "" || draftImages.length > 0 };
  const withoutTurns = { turns: [], lostTurns: listAllTurns().map(({ requestId, owner }) => ({ requestId, owner })), isTruncated: true };
  for (const omission of [{}, withoutDraft, withoutTurns, { ...withoutDraft, ...withoutTurns }]) {
    try {
      return sessionStorage.setItem(CONVERSATION_ITEM, JSON.stringify({ ...conversation, draft, draftImages, isDraftLost: false, ...omission }));
    } catch (error) {
      if (error.name !== "QuotaExceededError") throw error;
    }
  }
}

/** Returns the status text and the severity of a turn that does not stream. */
function describeTurn({ state, requestId, mayBeSaved, finishReason, tokenCount, cachedTokenCount, errorMessage }) {
  if (state === "running") return ["Sending…"];
  if (state === "failed") return [`Failed. This reply is incomplete. ${errorMessage}`, "bad"];
  if (state === "stopped" && requestId) return ["Stopped. This reply is incomplete.", "warning"];
  if (state === "stopped") return [mayBeSaved ? UNCONFIRMED : "Not sent. The model will not see this message.", "warning"];
  const summary = `${formatNumber(tokenCount)} tokens${cachedTokenCount ? `, ${formatNumber(cachedTokenCount)} prompt tokens from the cache` : ""}.`;
  return finishReason === "length" ? [`Cut off at the length limit. This reply is incomplete. ${summary}`, "warning"] : [`Complete: ${summary}`];
}

const isScrolledToEnd = () => transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight < 40;

function renderTurn(turn, [statusText, severity = "muted"] = describeTurn(turn)) {
  const findPart = (selector) => turnElements.get(turn).querySelector(selector);
  const wasAtEnd = isScrolledToEnd();
  renderMarkdown(findPart(".content"), turn.content);
  findPart(".reasoning").textContent = turn.reasoning;
  findPart("details").hidden = !turn.reasoning;
  findPart(".user").classList.toggle("unsent", turn.state === "stopped" && !turn.requestId);
  Object.assign(findPart(".status"), { textContent: statusText, className: `status ${severity}` });
  findPart(".copy").hidden = turn.state === "running" || !turn.content;
  Object.assign(findPart(".continue"), {
    hidden: !["stopped", "failed"].includes(turn.state) || turn !== conversation.turns.at(-1),
    textContent: turn.state === "stopped" && turn.requestId ? "Continue" : "Send again",
  });
  if (wasAtEnd) transcript.scrollTop = transcript.scrollHeight;
}

/** Copies Markdown for text editors, and HTML for word processors. */
async function copyReply(turn, button) {
  const html = renderStandaloneHtml(turn.content);
  const write = async () => navigator.clipboard.write([new ClipboardItem({ "text/plain": turn.content, "text/html": html })]);
  button.textContent = await write().then(() => "Copied", () => "The browser refused to copy");
  setTimeout(() => (button.textContent = "Copy"), 2000);
}

/** Makes a failed turn a new request. The earlier one stays listed, so that a deletion accounts for it. */
function resetTurn(turn) {
  (conversation.lostTurns ??= []).push({ requestId: turn.requestId, owner: turn.owner });
  return Object.assign(turn, createEmptyReply());
}

function createTurnElement(turn) {
  const element = getElement("turn").content.firstElementChild.cloneNode(true);
  element.querySelector(".user").append(...(turn.images ?? []).map(createThumbnail), turn.prompt);
  element.querySelector(".continue").onclick = () => runTurn(turn.state === "failed" ? resetTurn(turn) : turn);
  element.querySelector(".copy").onclick = (event) => copyReply(turn, event.target);
  turnElements.set(turn, element);
  return element;
}

/** Saves and renders everything after a change of a turn's state or of the list of turns. */
function updatePage() {
  const { turns, isTruncated } = conversation;
  saveConversation();
  const elements = turns.map((turn) => turnElements.get(turn) ?? createTurnElement(turn));
  for (const element of transcript.querySelectorAll(".turn")) if (!elements.includes(element)) element.remove();
  transcript.append(...elements.filter((element) => !element.isConnected));
  for (const turn of turns) renderTurn(turn);
  getElement("introduction").hidden = turns.length > 0;
  getElement("send").hidden = activeController !== null;
  getElement("stop").hidden = activeController === null;
  for (const id of ["new", "delete"]) getElement(id).disabled = activeController !== null || (turns.length === 0 && !isTruncated);
}

function createRequestBody(turn) {
  const history = conversation.turns.filter((earlier) => earlier !== turn && earlier.requestId).flatMap((earlier) => [
    { role: "user", content: createUserContent(earlier) },
    { role: "assistant", content: earlier.content },
  ]);
  return { messages: [...history, { role: "user", content: createUserContent(turn) }], temperature: 0.7, metadata: { conversation: conversation.id } };
}

/** Streams the last turn until it ends, fails or is stopped. */
async function runTurn(turn) {
  const { signal } = (activeController = new AbortController());
  turn.state = "running";
  showNotice("");
  updatePage();
  transcript.scrollTop = transcript.scrollHeight;
  let frameId;
  const reportStatus = (...status) => {
    cancelAnimationFrame(frameId);
    frameId = requestAnimationFrame(() => renderTurn(turn, status));
  };
  try {
    await new ReplyStream(turn, createRequestBody(turn), reportStatus).run(signal);
    turn.state = "ended";
  } catch (error) {
    Object.assign(turn, { state: signal.aborted ? "stopped" : "failed", errorMessage: error.message });
  }
  if (turn.state === "failed" && !turn.requestId) {
    conversation.turns.pop();
    setPromptText([turn.prompt, promptInput.value].filter(Boolean).join("\n\n"));
    setDraftImages([...(turn.images ?? []), ...draftImages]);
    showNotice(`Not sent. ${turn.errorMessage}`);
  }
  cancelAnimationFrame(frameId);
  activeController = null;
  updatePage();
}

function fitPromptHeight() {
  const wasAtEnd = isScrolledToEnd();
  promptInput.style.height = "auto";
  promptInput.style.height = `${promptInput.scrollHeight + promptInput.offsetHeight - promptInput.clientHeight}px`;
  if (wasAtEnd) transcript.scrollTop = transcript.scrollHeight;
}

function setPromptText(text) {
  promptInput.value = text;
  fitPromptHeight();
}

function setDraftImages(images) {
  draftImages = images;
  const createButton = (image) =>
    Object.assign(createElement("button", "", createThumbnail(image), "Remove"), { onclick: () => setDraftImages(draftImages.filter((other) => other !== image)) });
  getElement("draft-images").replaceChildren(...images.map(createButton));
}

async function attachFiles(files) {
  if (getElement("attach").hidden) return showNotice("This model reads no images.");
  try {
    const images = await Promise.all([...files].map(readImage));
    if (!sessionSignal.aborted) setDraftImages([...draftImages, ...images]);
  } catch (error) {
    showNotice(error.message);
  }
}

function sendPrompt() {
  const [prompt, images] = [promptInput.value, draftImages];
  if (activeController || (!prompt.trim() && !images.length)) return;
  setPromptText("");
  setDraftImages([]);
  conversation.turns.push({ state: "running", prompt, images, ...createEmptyReply() });
  runTurn(conversation.turns.at(-1));
}

function resetConversation() {
  activeController?.abort();
  conversation = createConversation();
  showNotice("");
  updatePage();
  promptInput.focus();
}

/** Returns the group's confirmation, or null. */
async function sendDeletion() {
  await selectNode();
  const watchdog = new SilenceWatchdog();
  return fetchFromActiveNode(`v1/requests?metadata[conversation]=${conversation.id}`, { method: "DELETE", signal: watchdog.signal })
    .then((response) => (response.ok ? response.json() : null))
    .catch(() => null)
    .finally(() => watchdog.abortCall());
}

function setConversationInert(isInert) {
  for (const id of ["transcript", "composer", "new", "delete"]) getElement(id).inert = isInert;
}

/** With several groups, a deletion also misses the running nodes of a group that cannot compute. */
async function describeUnreachedNodes(names) {
  const options = { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) };
  const status = names.length ? await fetchFromActiveNode("v1/cluster", options).then((response) => response.json()).catch(() => null) : null;
  const isWaiting = (name) => status?.store && status.nodes.some((node) => node.name === name && node.state === "waiting");
  return names.map((name) => `${name} ${isWaiting(name) ? "is waiting for its group" : "is absent"}, and keeps its copy of the conversation until it rejoins.`);
}

/** Erases the conversation's requests on every node, and only then clears the page. */
async function deleteConversation() {
  if (!(await confirmAction("Delete this conversation from this tab and from every machine? This cannot be undone.", "Delete"))) return;
  // A message that is sent meanwhile would not be deleted.
  setConversationInert(true);
  const confirmation = await sendDeletion();
  setConversationInert(false);
  if (!confirmation) return showNotice("The deletion was not confirmed, because the group is unavailable. Try again.");
  const unmatchedTurns = listAllTurns().filter(({ requestId }) => !confirmation.data.some(({ id }) => id === requestId));
  if (unmatchedTurns.some(({ owner }) => owner !== getOwner())) {
    const command = `caldera requests delete --label conversation=${conversation.id}`;
    return showNotice(`Messages that were sent before you signed in with this key were not deleted. Ask your administrator to run: ${command}`);
  }
  setPromptText("");
  setDraftImages([]);
  resetConversation();
  const notices = await describeUnreachedNodes(confirmation.absent_nodes);
  if (unmatchedTurns.some(({ requestId }) => requestId)) notices.push("Some messages had already expired or been deleted.");
  showNotice(notices.join(" "));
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
promptInput.oninput = fitPromptHeight;
// A word processor copies text together with a picture of it.
promptInput.onpaste = ({ clipboardData }) => {
  if (clipboardData.files.length && !clipboardData.types.includes("text/plain")) attachFiles(clipboardData.files);
};
getElement("attach").onclick = () => getElement("files").click();
getElement("files").onchange = async ({ target }) => {
  await attachFiles(target.files);
  target.value = "";
};
// Send and Stop replace each other, so each receives the second click of a double-click on the other.
getElement("send").onclick = (event) => event.detail < 2;
getElement("stop").onclick = (event) => event.detail < 2 && activeController?.abort();
getElement("delete").onclick = deleteConversation;
getElement("new").onclick = async () => {
  const question = "This conversation leaves the page. The group keeps its saved requests until they expire.";
  if (await confirmAction(question, "Start a new one")) resetConversation();
};
addEventListener("pagehide", saveConversation);
// A page from the back-forward cache would overwrite a newer conversation, or show one after a sign-out.
addEventListener("pageshow", (event) => event.persisted && discardPage());
sessionSignal.addEventListener("abort", () => {
  setPromptText("");
  setDraftImages([]);
  resetConversation();
});

setPromptText(conversation.draft ?? "");
setDraftImages(conversation.draftImages ?? []);
updatePage();
transcript.scrollTop = transcript.scrollHeight;
if (conversation.turns.at(-1)?.state === "running") runTurn(conversation.turns.at(-1));
if (conversation.isDraftLost) showNotice("Your unsent message was too large for this browser to restore.");
if (conversation.isTruncated) showNotice("The conversation was too large for this browser to restore. You can still delete it from the group.");
await connectToGroup();
await runWithRetries(async () => {
  const [model] = (await fetchJson("v1/models")).data;
  getElement("model").textContent = model.id;
  getElement("attach").hidden = !model.input_modalities.includes("image");
});
