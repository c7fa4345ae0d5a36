// The cluster view: renders /v1/cluster, which holds no client text.

import { createElement, formatNumber, getElement } from "./dom.js";
import { connectToGroup, fetchFromActiveNode, isNodeReachable, otherNodes, readErrorMessage } from "./nodes.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const RECONNECTION_DELAY_MS = 500;
const MAX_HANDOVER_POLL_COUNT = 6;
const GRAPH_RADIUS = 165;
// With more cables the labels overlap, and only the tooltips show the latency.
const MAX_LABELLED_LINK_COUNT = 28;
const MAX_SHOWN_DRAFT_DEPTH = 6;
const SEVERITIES = { serving: "good", missing: "bad", refused: "bad", forming: "bad", "disk full": "bad", unavailable: "bad", unknown: "bad" };

const getSeverity = (state) => SEVERITIES[state] ?? "warning";

function formatByteCount(byteCount) {
  return byteCount >= 2 ** 30 ? `${formatNumber(byteCount / 2 ** 30, 1)} GiB` : `${formatNumber(byteCount / 2 ** 20)} MiB`;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function createBar(fraction, className = "") {
  const fill = createElement("span", "");
  fill.style.width = `${100 * fraction}%`;
  return createElement("span", `bar ${className}`, fill);
}

const createStateLabel = (state) => createElement("span", `state ${getSeverity(state)}`, state);

function renderTiles({ state, nodes, scheduler, store }) {
  const stragglerNames = nodes.filter((node) => node.isStraggler).map((node) => node.name);
  const rates = scheduler?.sessions.map((session) => session.tokens_per_s).filter((rate) => rate > 0) ?? [];
  const tiles = [
    [store ? "Cluster" : "Group", createStateLabel(state)],
    ["Ranks serving", `${nodes.filter((node) => node.state === "serving").length} of ${nodes.length}`],
    ["Sessions / queued", scheduler && state !== "forming" ? `${scheduler.sessions.length} / ${scheduler.queued_count}` : "–"],
    ["KV reserved", scheduler?.kv_page_count ? `${formatNumber((100 * scheduler.reserved_page_count) / scheduler.kv_page_count)}%` : "–"],
    ["Tokens/s, total", rates.length ? formatNumber(rates.reduce((sum, rate) => sum + rate)) : "–"],
    ["Tokens/s, slowest", rates.length ? formatNumber(Math.min(...rates), 1) : "–"],
    ["Straggler", stragglerNames.length ? createElement("span", "warning", stragglerNames.join(", ")) : "none"],
  ];
  getElement("tiles").replaceChildren(
    ...tiles.map(([label, value]) => createElement("div", "", createElement("dt", "", label), createElement("dd", "", value))),
  );
}

function renderGraph({ nodes, links }) {
  const getPosition = (rank) => {
    const angle = (2 * Math.PI * rank) / nodes.length;
    const radius = nodes.length > 1 ? GRAPH_RADIUS : 0;
    return [radius * Math.sin(angle), -radius * Math.cos(angle)];
  };
  const lines = [];
  const labels = [];
  for (const link of links) {
    const [[x1, y1], [x2, y2]] = link.ranks.map(getPosition);
    const latency = link.latency_us === null ? "" : formatNumber(link.latency_us);
    const details = [link.nodes.join(" – "), link.fault ?? link.state, link.is_disabled && "disabled", latency && `${latency} µs`, link.bandwidth_gbps && `${formatNumber(link.bandwidth_gbps, 1)} Gbps`];
    const title = createShape("title", {}, details.filter(Boolean).join(", "));
    lines.push(createShape("line", { x1, y1, x2, y2, class: link.state === "up" && !link.fault ? "" : "bad" }, title));
    if (link.state === "up" && !link.is_disabled && links.length <= MAX_LABELLED_LINK_COUNT) {
      // A diameter crosses the midpoint of each chord that spans an even number of ranks.
      const fraction = (link.ranks[0] - link.ranks[1]) % 2 === 0 ? 0.4 : 0.5;
      labels.push(createShape("text", { x: x1 + fraction * (x2 - x1), y: y1 + fraction * (y2 - y1), class: "latency" }, latency));
    }
  }
  const vertices = nodes.map((node) => {
    const [x, y] = getPosition(node.rank);
    const severity = node.isStraggler ? "warning" : getSeverity(node.state);
    const shapes = [createShape("circle", { r: 18 }), createShape("text", {}, node.rank), createShape("title", {}, `${node.name}: ${node.state}`)];
    return createShape("g", { transform: `translate(${x} ${y})`, class: severity }, ...shapes);
  });
  getElement("graph").replaceChildren(...lines, ...labels, ...vertices);
  const disabledNames = links.filter((link) => link.is_disabled).map((link) => `${link.nodes.join(" – ")} (${link.fault ?? "recovering"})`);
  const summary = `${links.filter((link) => link.state === "up").length} of ${links.length} up, one-way latency in µs`;
  getElement("cable-summary").textContent = disabledNames.length ? `${summary}; disabled: ${disabledNames.join(", ")}` : summary;
}

function createRankRow(node) {
  const progress = node.state === "loading" && node.load_progress !== null ? ` ${formatNumber(100 * node.load_progress)}%` : "";
  const state = createElement("span", `state ${getSeverity(node.state)}`, node.state + progress);
  state.title = node.problem ?? "";
  const { statistics, isStraggler, compute_ms_per_step: computeMs, wait_ms_per_step: waitMs } = node;
  const kvFraction = statistics?.used_page_count / statistics?.kv_page_count;
  const kvCell = statistics?.kv_page_count
    ? [createBar(kvFraction), `${formatNumber(100 * kvFraction)}% of ${formatByteCount(statistics.kv_page_count * statistics.kv_page_byte_count)}`]
    : ["–"];
  const timeCell = computeMs
    ? [createBar(computeMs / (computeMs + waitMs), isStraggler ? "warning" : ""), `${formatNumber(computeMs, 1)} + ${formatNumber(waitMs ?? 0, 1)} ms`]
    : ["–"];
  const name = [node.name, isStraggler ? createElement("small", "warning", " straggler") : ""];
  return createElement("tr", "", ...[[node.rank], name, [state], kvCell, timeCell].map((cell) => createElement("td", "", ...cell)));
}

/** The totals are those of the leader's process. */
function describeDrafts(scheduler) {
  if (!scheduler?.drafted_token_total) return "";
  const tokensPerStep = 1 + scheduler.accepted_draft_token_total / scheduler.session_step_total;
  const acceptanceRates = scheduler.drafted_totals_by_depth
    .slice(0, MAX_SHOWN_DRAFT_DEPTH)
    .filter((draftedCount) => draftedCount > 0)
    .map((draftedCount, depth) => `${formatNumber((100 * scheduler.accepted_totals_by_depth[depth]) / draftedCount)}%`);
  return `${formatNumber(tokensPerStep, 2)} tokens per step; drafts accepted by depth: ${acceptanceRates.join(", ")}`;
}

function renderSessions({ state, scheduler }) {
  getElement("drafts").textContent = describeDrafts(scheduler);
  const sessions = scheduler?.sessions ?? [];
  const maxRate = Math.max(1, ...sessions.map((session) => session.tokens_per_s));
  const rows = sessions.map((session) => {
    const isInPrefill = session.tokens_per_s === 0;
    const prefillFraction = 1 - session.pending_token_count / session.context_token_count;
    const headline = isInPrefill
      ? [createBar(prefillFraction, "warning"), `prefill ${formatNumber(100 * prefillFraction)}%`]
      : [createBar(session.tokens_per_s / maxRate), `${formatNumber(session.tokens_per_s, 1)} tokens/s`];
    const counts = `context ${formatNumber(session.context_token_count)}, generated ${formatNumber(session.generated_token_count)}`;
    return createElement("div", "", ...headline, createElement("small", "", counts));
  });
  const placeholder = state === "forming" ? "Saved requests continue when the group has formed." : "No session is running.";
  getElement("sessions").replaceChildren(...(rows.length ? rows : [createElement("span", "muted wide", placeholder)]));
}

function showProblem(problem, severity = "bad") {
  Object.assign(getElement("outage"), { hidden: !problem, textContent: problem ?? "", className: `card wide ${severity}` });
}

/** A node with a full disk stays a member, so its own state is `serving`. */
function markFullDisks(status) {
  status.state = status.state.replace("_", " ");
  for (const node of status.nodes) if (node.is_disk_nearly_full && node.state === "serving") node.state = "disk full";
}

function markStragglers({ nodes, groups, straggler_rank }) {
  const ranks = [straggler_rank, ...groups.map((group) => group.straggler_rank)];
  for (const node of nodes) node.isStraggler = ranks.includes(node.rank);
}

function createGroupRow(group, allNodes) {
  const nodes = allNodes.filter((node) => node.group === group.name);
  const computingState = nodes.every((node) => node.state === "serving") ? "serving" : "reduced";
  const state = group.is_computing ? (group.is_draining ? "draining" : computingState) : "unavailable";
  const names = nodes.map((node) => node.name);
  const load = group.scheduler ? `${group.scheduler.sessions.length} / ${group.scheduler.queued_count}` : "–";
  const cells = [group.name, createStateLabel(state), names.join(", "), load, group.problem ?? ""];
  return createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
}

function renderGroups({ groups, store, nodes }) {
  getElement("groups-card").hidden = !store;
  if (!store) return;
  getElement("store-summary").textContent = `the store is on ${store.nodes.join(", ")}${store.leader ? `, led by ${store.leader}` : ""}`;
  getElement("groups").replaceChildren(...groups.map((group) => createGroupRow(group, nodes)));
}

/** Replaces the values that describe the reporting node's group with those of all groups. */
function combineGroups(status) {
  const { groups, store } = status;
  const schedulers = groups.map((group) => group.scheduler).filter(Boolean);
  const sumField = (name) => schedulers.reduce((sum, scheduler) => sum + scheduler[name], 0);
  const counts = ["queued_count", "kv_page_count", "reserved_page_count"].map((name) => [name, sumField(name)]);
  status.scheduler = { ...Object.fromEntries(counts), sessions: schedulers.flatMap((scheduler) => scheduler.sessions) };
  const epochEnds = groups.filter((group) => group.last_epoch_end).map((group) => ({ ...group.last_epoch_end, groupName: group.name }));
  const [lastEpochEnd] = epochEnds.sort((left, right) => left.age_s - right.age_s);
  Object.assign(status, { epoch: null, last_epoch_end: lastEpochEnd, ...assessCluster(status) });
}

function assessCluster({ groups, store, nodes }) {
  const groupNotes = groups.filter((group) => group.problem).map((group) => `${group.name}: ${group.problem}.`);
  const describeProblem = (state, problem) => ({ state, problem, warning: null });
  if (!store.leader) return describeProblem("forming", `This node reaches no majority of the store${store.problem ? `: ${store.problem}` : ""}.`);
  if (!groups.some((group) => group.is_computing)) return describeProblem("forming", ["No group can compute.", ...groupNotes].join(" "));
  if (store.full_node) return describeProblem("disk_full", `The disk of ${store.full_node} is nearly full.`);
  const isOutsideStore = (name) => store.absent_nodes.includes(name);
  const isAbsent = ({ name, state, is_connected_to_store: isConnected }) =>
    state !== "serving" || isConnected === false || (store.unreached_nodes.includes(name) && !isOutsideStore(name));
  const absentNames = nodes.filter(isAbsent).map((node) => node.name);
  const absences = [["cluster", absentNames], ["store", store.absent_nodes.filter((name) => !absentNames.includes(name))]].filter(([, names]) => names.length);
  const warning = [...absences.map(([subject, names]) => `The ${subject} serves without ${names.join(", ")}.`), ...groupNotes].join(" ");
  return { state: store.is_draining ? "draining" : absences.length ? "reduced" : "serving", problem: null, warning };
}

function renderStatus(status) {
  if (status.store) combineGroups(status);
  renderGroups(status);
  markFullDisks(status);
  markStragglers(status);
  const epochEnd = status.last_epoch_end;
  getElement("summary").textContent = [status.model, status.epoch && `epoch ${status.epoch}`, `seen from ${status.reporting_node}`].filter(Boolean).join(" · ");
  getElement("last-outage").textContent = epochEnd ? `Epoch ${epochEnd.epoch}${epochEnd.groupName ? ` of ${epochEnd.groupName}` : ""} ended ${formatNumber(epochEnd.age_s)} s ago: ${epochEnd.reason}` : "";
  getElement("ranks").replaceChildren(...status.nodes.map(createRankRow));
  showProblem(status.problem ?? status.warning, status.problem ? "bad" : "warning");
  renderTiles(status);
  renderGraph(status);
  renderSessions(status);
}

async function showUnreachableNode(response) {
  document.querySelector("#tiles dd")?.replaceChildren(createStateLabel("unknown"));
  const message = await readErrorMessage(response);
  const reachabilities = await Promise.all(otherNodes.map(isNodeReachable));
  const [reachableNodes, silentNodes] = [true, false].map((expected) => otherNodes.filter((_, index) => reachabilities[index] === expected));
  const sentences = [
    `This node ${response ? `answers HTTP ${response.status}` : "does not answer"}, so the figures are out of date.`,
    message && `It says: ${message}.`,
    silentNodes.length && `This browser cannot reach ${silentNodes.map((node) => node.name).join(", ")}.`,
    reachableNodes.length && "Open this page on",
  ];
  const problem = sentences.filter(Boolean).join(" ");
  // Replacing the links at every poll would lose a click or the focus.
  if (getElement("outage").firstChild?.textContent === problem) return;
  showProblem(problem);
  getElement("outage").append(...reachableNodes.flatMap(({ name, url }) => [" ", Object.assign(createElement("a", "", name), { href: url })]));
}

async function fetchStatus() {
  const response = await fetchFromActiveNode("v1/cluster", { timeoutMs: REQUEST_TIMEOUT_MS }).catch(() => null);
  return { response, status: response?.ok ? await response.json().catch(() => null) : null };
}

/** Returns whether a majority of the store runs, and the store has no leader or no group has reconnected to its new one. */
function isStoreChangingLeader({ store, groups, nodes }) {
  const runningCount = store?.nodes.filter((name) => nodes.some((node) => node.name === name && node.state !== "missing")).length;
  const awaitsGroups = !groups.some((group) => group.is_computing) && groups.some((group) => !group.problem);
  return 2 * runningCount > store?.nodes.length && (!store.leader || awaitsGroups);
}

/**
 * Reads the status again while it may only be transient. After its own pause, a node reports its peers as missing until it has
 * reconnected. While the store changes its leader, a node reports none, or refuses the status.
 */
async function fetchConfirmedStatus() {
  for (let pollIndex = 0; ; pollIndex += 1) {
    const result = await fetchStatus();
    const { response, status } = result;
    const mayBeHandover = status ? isStoreChangingLeader(status) : response?.status === 503 && !document.body.classList.contains("stale");
    const mayBeReconnection = pollIndex === 0 && status?.nodes.some((node) => node.state === "missing");
    if (!mayBeReconnection && !(mayBeHandover && pollIndex < MAX_HANDOVER_POLL_COUNT)) return result;
    await new Promise((resolve) => setTimeout(resolve, RECONNECTION_DELAY_MS));
  }
}

async function refreshStatus() {
  const { response, status } = await fetchConfirmedStatus();
  document.body.classList.toggle("stale", !status);
  if (status) renderStatus(status);
  else await showUnreachableNode(response);
}

await connectToGroup();
for (;;) {
  if (!document.hidden) await refreshStatus();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
