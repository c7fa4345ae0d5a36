// Sends the chat page's requests to a node that serves: the page's own node, or another one while that is unavailable.

const PROBE_TIMEOUT_MS = 2000;

const ownNode = { url: new URL(".", location.href).href.slice(0, -1) };
/** @type {Promise<{name: string, url: string}[]>} */
const otherNodes = fetch("peers.json").then((response) => (response.ok ? response.json() : [])).catch(() => []);
const keyField = document.getElementById("key-field");
let activeNode = ownNode;

/** The browser keeps the key that it asked for, and sends it to the page's own node only. */
function fetchFromNode(node, path, options) {
  const key = keyField.control.value.trim();
  const authorization = key && node !== ownNode ? { Authorization: `Bearer ${key}` } : {};
  return fetch(`${node.url}/${path}`, { ...options, headers: { ...options.headers, ...authorization } });
}

export const fetchFromActiveNode = (path, options) => fetchFromNode(activeNode, path, options);
export const usesEnteredKey = () => activeNode !== ownNode && keyField.control.value.trim() !== "";

/** Activates another node if it reports a group and the page's own node does not. */
export async function selectNode() {
  const statusCodes = new Map();
  const probeNode = async (node) => {
    const response = await fetchFromNode(node, "v1/cluster", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
    statusCodes.set(node, response.status);
    const { state, reporting_node: name } = await response.json();
    // Through a tunnel, another program may have the node's address. It must receive no client text.
    if (!["serving", "draining"].includes(state) || name !== (node.name ?? name)) throw new Error("the node does not serve");
    return node;
  };
  const [ownProbe, ...otherProbes] = [ownNode, ...(await otherNodes)].map((node) => probeNode(node));
  const otherProbe = Promise.any(otherProbes).catch(() => null);
  const servingNode = await ownProbe.catch(() => otherProbe);
  // Once shown, the field stays until the page's own node answers, so that a wrong key can be corrected.
  keyField.hidden = statusCodes.has(ownNode) || (keyField.hidden && ![...statusCodes.values()].includes(401));
  activeNode = servingNode ?? ownNode;
}
