// Sends requests with the user's key to the page's own node, or to another one while that is unavailable.

import { confirmAction, createElement, getElement, openDialog } from "./dom.js";

const PROBE_TIMEOUT_MS = 2000;
// The server sends a keep-alive every 2 s by default, and at least every 20 s.
const PROBE_DELAY_MS = 2500;
const SILENCE_TIMEOUT_MS = 30000;
const RETRY_INTERVAL_MS = 1000;
const KEY_ITEM = "api-key";
const OWNER_ITEM = "owner";
const PEERS_ITEM = "peers";
const SERVING_STATES = ["serving", "reduced", "draining"];

const ownNode = { url: new URL(".", location.href).href.slice(0, -1) };
let activeNode = ownNode;
/** @type {{name: string, url: string}[]} Saved for a reload, because an isolated node refuses `peers.json`. */
export let otherNodes = JSON.parse(sessionStorage.getItem(PEERS_ITEM)) ?? [];
let groupId = null;
/** @type {Promise<void> | null} Set while the sign-in dialog is open. */
let pendingSignIn = null;
const sessionController = new AbortController();
/** Aborts when the page must forget its user. It then stores, shows and sends nothing more. */
export const sessionSignal = sessionController.signal;

/** Returns the name of the key's owner, or null without a key. */
export const getOwner = () => sessionStorage.getItem(OWNER_ITEM);

/** Clears the page before it reloads, because a reload waits for the node. */
export function discardPage() {
  sessionController.abort();
  for (const element of document.body.children) element.hidden = true;
  document.body.append(createElement("p", "card", "Reloading…"));
  location.reload();
}

function signOut() {
  sessionStorage.clear();
  discardPage();
}

/** `options.timeoutMs` starts with this call, so a sign-in before a repetition does not count. */
function fetchFromNode(node, path, options, key = sessionStorage.getItem(KEY_ITEM)) {
  const signal = AbortSignal.any([sessionSignal, options?.signal, options?.timeoutMs && AbortSignal.timeout(options.timeoutMs)].filter(Boolean));
  const authorization = key ? { Authorization: `Bearer ${key}` } : {};
  return fetch(`${node.url}/${path}`, { ...options, signal, headers: { ...options?.headers, ...authorization } });
}

export const readErrorMessage = async (response) => (await response?.json().catch(() => null))?.error?.message;

/** These take the message of an `invalid_api_key` error. */
const isExpiry = (message) => /expired/.test(message);
export const describeRefusedKey = (message) => `Your key has ${isExpiry(message) ? "expired" : "been revoked"}.`;

/** `response` has status 401. */
async function waitForSignIn(response) {
  const message = await readErrorMessage(response);
  await (pendingSignIn ??= requestKey(describeRefusedKey(message)).finally(() => (pendingSignIn = null)));
}

/** After status 401, asks for a key and repeats the request. */
export async function fetchFromActiveNode(path, options) {
  const response = await fetchFromNode(activeNode, path, options);
  if (response.status !== 401) return response;
  await waitForSignIn(response);
  return fetchFromActiveNode(path, options);
}

/** Returns the key's `owner` and whether the saved key has another one, or the `problem` that prevents its use. */
async function checkKey(key) {
  const refusal = { problem: "This key is not valid. Check it, or ask your administrator for a new one." };
  if (!/^[!-~]+$/.test(key)) return refusal;
  // The peer that refused the previous key may have a stale key list.
  if (activeNode !== ownNode) await selectNode(key);
  const response = await fetchFromNode(activeNode, "owner.json", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }, key).catch(() => null);
  const owner = response?.ok ? await response.json().catch(() => null) : null;
  const isOtherOwner = owner === null ? null : await hasKeyOfOtherOwner(key, owner).catch(() => null);
  if (isOtherOwner !== null) return { owner, isOtherOwner };
  if (response?.status === 401) return isExpiry(await readErrorMessage(response)) ? { problem: "This key has expired. Ask your administrator for a new one." } : refusal;
  const cause = await fetchFromNode(activeNode, "v1/cluster", { timeoutMs: PROBE_TIMEOUT_MS }, key).then(readErrorMessage, () => null);
  await selectNode();
  return { problem: `The key cannot be checked, because the group is unavailable. Try again.${cause ? ` The node says: ${cause}.` : ""}` };
}

/** Returns whether the saved key belongs to someone other than `owner`, who has `key`. */
async function hasKeyOfOtherOwner(key, owner) {
  const savedKey = sessionStorage.getItem(KEY_ITEM);
  if (savedKey === null || savedKey === key) return false;
  if (getOwner() !== null) return owner !== getOwner();
  // Version 0.5.0 saved a key without its owner.
  const options = { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS), headers: { "X-Previous-Key": savedKey } };
  return !(await readJson(await fetchFromNode(activeNode, "same-owner.json", options, key)));
}

/** Resolves when a valid key has been entered. If it replaces the key of another owner, the page is discarded instead. */
function requestKey(savedKeyProblem) {
  const input = Object.assign(createElement("input", ""), { type: "password", autocomplete: "off", required: true });
  const hasRevokedKey = sessionStorage.getItem(KEY_ITEM) !== null;
  const problem = createElement("p", "bad", hasRevokedKey ? `${savedKeyProblem} Enter another one.` : "");
  problem.role = "alert";
  const signOutButton = Object.assign(createElement("button", "", "Sign out"), { type: "button", onclick: signOut });
  const menu = createElement("menu", "", createElement("button", "primary", "Sign in"), hasRevokedKey ? signOutButton : "");
  const dialog = Object.assign(openDialog(createElement("label", "", "API key", input), problem, menu), { className: "sign-in" });
  return new Promise((resolve) => {
    // Escape closes every modal dialog.
    dialog.onclose = () => resolve(requestKey(savedKeyProblem));
    dialog.onsubmit = async (event) => {
      event.preventDefault();
      const key = input.value.trim();
      const result = await checkKey(key);
      problem.textContent = result.problem ?? "";
      if (result.problem || sessionSignal.aborted) return;
      if (result.isOtherOwner) sessionStorage.clear();
      sessionStorage.setItem(KEY_ITEM, key);
      sessionStorage.setItem(OWNER_ITEM, result.owner);
      if (result.isOtherOwner) return discardPage();
      getElement("sign-out").hidden = false;
      dialog.onclose = () => resolve();
      dialog.close();
    };
  });
}

/** Signs in if the node requires a key, and reads the list of the other nodes. */
export async function connectToGroup() {
  const button = getElement("sign-out");
  button.hidden = sessionStorage.getItem(KEY_ITEM) === null;
  button.onclick = async () => {
    if (await confirmAction("This tab forgets your key and its conversation. The group keeps saved requests until they expire.", "Sign out")) signOut();
  };
  await runWithRetries(async () => (groupId = await fetchGroupId(ownNode)));
  await runWithRetries(async () => {
    otherNodes = await fetchPeers();
    sessionStorage.setItem(PEERS_ITEM, JSON.stringify(otherNodes));
  });
  // Version 0.5.0 saved a key without its owner.
  if (sessionStorage.getItem(KEY_ITEM) !== null && getOwner() === null) {
    await runWithRetries(async () => sessionStorage.setItem(OWNER_ITEM, await fetchJson("owner.json")));
  }
}

/** Reads from `ownNode` even after a failover, because each node's list omits that node. */
async function fetchPeers() {
  const response = await fetchFromNode(ownNode, "peers.json");
  if (response.status !== 401 || activeNode !== ownNode) return readJson(response);
  await waitForSignIn(response);
  return fetchPeers();
}

/** Resolves after the first attempt. If that throws, `operation` is repeated in the background until it succeeds. */
export async function runWithRetries(operation) {
  await operation().catch(() => sessionSignal.aborted || setTimeout(runWithRetries, RETRY_INTERVAL_MS, operation));
}

export const fetchJson = (path) => fetchFromActiveNode(path).then(readJson);

/** Throws for an error status, and after a sign-out. */
async function readJson(response) {
  if (!response.ok) throw new Error(`${response.url} returned HTTP ${response.status}`);
  const value = await response.json();
  sessionSignal.throwIfAborted();
  return value;
}

/** Sends no key. */
async function fetchGroupId(node, options) {
  return readJson(await fetchFromNode(node, "group.json", options, null));
}

/** Returns whether `node` answers this browser, even if it refuses every call. */
export async function isNodeReachable(node) {
  const id = await fetchGroupId(node, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).catch(() => null);
  return id !== null && id === (groupId ?? id);
}

/**
 * Activates another node if it reports a group and the page's own node does not. If no node accepts `key` (by default
 * the saved one), activates a node that refuses it, so that the next request opens the sign-in dialog.
 */
export async function selectNode(key) {
  let refusingPeer = null;
  let isKeyAccepted = false;
  const probeNode = async (node) => {
    const options = { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) };
    // Through a tunnel, another program may have the node's address. It must receive no key and no client text.
    if (node !== ownNode && (!groupId || groupId !== (await fetchGroupId(node, options)))) throw new Error("no node has this address");
    const response = await fetchFromNode(node, "v1/cluster", options, key);
    if (response.status === 401 && node === ownNode) return node;
    // Status 401 does not show that a peer serves, or that its key list is current.
    if (response.status === 401) refusingPeer ??= node;
    isKeyAccepted ||= response.ok;
    const { state, reporting_node: name } = await response.json();
    if (!SERVING_STATES.includes(state) || name !== (node.name ?? name)) throw new Error("the node does not serve");
    return node;
  };
  activeNode = await probeNode(ownNode)
    .catch(() => Promise.any(otherNodes.map(probeNode)))
    .catch(() => (refusingPeer && !isKeyAccepted ? refusingPeer : ownNode));
}

/** Aborts `signal` if a call to the active node is silent, and that node answers no probe or the silence lasts too long. */
export class SilenceWatchdog {
  #controller = new AbortController();
  #node = activeNode;
  #timer;
  signal = this.#controller.signal;

  constructor() {
    this.restartTimer();
  }

  /** Must be called whenever the call delivers data. */
  restartTimer(silenceStartMs = performance.now()) {
    clearTimeout(this.#timer);
    const timer = (this.#timer = setTimeout(async () => {
      const response = await fetchFromNode(this.#node, "peers.json", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).catch(() => null);
      if (timer !== this.#timer || this.signal.aborted) return;
      if (response && performance.now() - silenceStartMs < SILENCE_TIMEOUT_MS) this.restartTimer(silenceStartMs);
      else this.abortCall();
    }, PROBE_DELAY_MS));
  }

  abortCall() {
    clearTimeout(this.#timer);
    this.#controller.abort();
  }
}
