// Sends requests with the user's key to the page's own node, or to another one while that is unavailable.

import { confirmAction, createElement, getElement, openDialog } from "./dom.js";

const PROBE_TIMEOUT_MS = 2000;
const KEY_ITEM = "api-key";
const SERVING_STATES = ["serving", "reduced", "draining"];

const ownNode = { url: new URL(".", location.href).href.slice(0, -1) };
let activeNode = ownNode;
/** @type {{name: string, url: string}[]} */
export let otherNodes = [];
/** @type {Promise<void> | null} Set while the sign-in dialog is open. */
let pendingSignIn = null;

function fetchFromNode(node, path, options, key = sessionStorage.getItem(KEY_ITEM)) {
  const authorization = key ? { Authorization: `Bearer ${key}` } : {};
  return fetch(`${node.url}/${path}`, { ...options, headers: { ...options?.headers, ...authorization } });
}

/** After status 401, asks for a key and repeats the request. */
export async function fetchFromActiveNode(path, options) {
  const response = await fetchFromNode(activeNode, path, options);
  if (response.status !== 401) return response;
  await (pendingSignIn ??= requestKey().finally(() => (pendingSignIn = null)));
  return fetchFromActiveNode(path, options);
}

/** Returns why the key cannot be used, or null. */
async function findKeyProblem(key) {
  const refusal = "This key is not valid. Check it, or ask your administrator for a new one.";
  if (!/^[!-~]+$/.test(key)) return refusal;
  const response = await fetchFromNode(activeNode, "v1/models", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }, key).catch(() => null);
  if (response?.ok) return null;
  if (response?.status === 401) return refusal;
  await selectNode();
  return "The key cannot be checked, because the group is unavailable. Try again.";
}

/** Resolves when a valid key has been entered. */
function requestKey() {
  const input = Object.assign(createElement("input", ""), { type: "password", autocomplete: "off", required: true });
  const problem = createElement("p", "bad", sessionStorage.getItem(KEY_ITEM) ? "Your key has been revoked. Enter another one." : "");
  problem.role = "alert";
  const dialog = openDialog(createElement("label", "", "API key", input), problem, createElement("menu", "", createElement("button", "primary", "Sign in")));
  return new Promise((resolve) => {
    // Escape closes every modal dialog.
    dialog.onclose = () => resolve(requestKey());
    dialog.onsubmit = async (event) => {
      event.preventDefault();
      const key = input.value.trim();
      problem.textContent = await findKeyProblem(key);
      if (problem.textContent) return;
      sessionStorage.setItem(KEY_ITEM, key);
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
    if (!(await confirmAction("This tab forgets your key and its conversation. The group keeps saved requests until they expire.", "Sign out"))) return;
    // The chat page saves its conversation in an earlier listener of this event.
    addEventListener("pagehide", () => sessionStorage.clear());
    location.reload();
  };
  const response = await fetchFromActiveNode("peers.json").catch(() => null);
  if (response?.ok) otherNodes = await response.json();
}

/** Activates another node if it reports a group and the page's own node does not. */
export async function selectNode() {
  const probeNode = async (node) => {
    const response = await fetchFromNode(node, "v1/cluster", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
    if (response.status === 401 && node === ownNode) return node;
    const { state, reporting_node: name } = await response.json();
    // Through a tunnel, another program may have the node's address. It must receive no client text.
    if (!SERVING_STATES.includes(state) || name !== (node.name ?? name)) throw new Error("the node does not serve");
    return node;
  };
  activeNode = await probeNode(ownNode)
    .catch(() => Promise.any(otherNodes.map(probeNode)))
    .catch(() => ownNode);
}
