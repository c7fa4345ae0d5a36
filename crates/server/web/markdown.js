// Renders a subset of Markdown as DOM nodes. HTML, links and images stay text, so model output cannot cause a request.
//
// A character is removed only where it is unambiguous markup. List markers, `>`, backslashes and single asterisks also
// occur in formulas, paths and search patterns, so they always stay.

import { createElement } from "./dom.js";

const MAX_DEPTH = 8;
const FENCE = /^\s*(`{3,})([^`]*)$/;
// One `#` before a digit or a lowercase word means "number".
const HEADING = /^(#{2,6}|#(?= +(?:\*\*)?[\p{Lu}\p{Lo}])) +(\S.*)$/u;
const RULE = /^-{3,} *$/;
const LIST_ITEM = /^( *)((?:[-*+]|\d{1,9}[.)]) +)(?=\S)/;
const TABLE_DIVIDER = /^[ |:]*-[ |:-]*$/;
const CODE_SPAN = /(?<![\w`\\])`(?<code>[^`\s](?:[^`\n]{0,1000}[^`\s])?)`(?![\w`])/u;
// These scripts put no space between words, or before a particle.
const UNSPACED_CHARACTER = String.raw`[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}\p{sc=Thai}\u3000-\u303f\uff01-\uff1fー]`;
// Asterisks delimit emphasis only around whole words: outside them, only punctuation or a suffix may precede the next space.
const EMPHASIS_START = String.raw`(?=\*)(?:(?<=(?:^|[\s—])[(["“‘«]?)|(?<=${UNSPACED_CHARACTER})(?=\*\*))(?<stars>\*{1,3})(?![\s*/\\.,;:)\]])`;
const WORD_END = String.raw`[)\]"”’».,;:!?]{0,3}(?:$|[\s—。，：；、])`;
const EMPHASIS_END = String.raw`(?<![\s*/\\([])\k<stars>(?=${WORD_END}|(?<=\*\*)(?:['’-]\p{L}|${UNSPACED_CHARACTER}))`;
const INLINE = new RegExp(`${CODE_SPAN.source}|${EMPHASIS_START}(?<emphasized>(?:(?!\\k<stars>).){1,1000})${EMPHASIS_END}`, "gu");
const CELL_SEPARATOR = new RegExp(`${CODE_SPAN.source}|(?<!\\\\)\\|`, "gu");
const CELL_LINE_BREAK = new RegExp(`${CODE_SPAN.source}|(?<=\\S) ?<br ?/?>(?=\\S)`, "gu");

const countIndent = (line) => line.search(/\S|$/);

function renderInline(text, depth = 0) {
  const nodes = [];
  let end = 0;
  for (const match of depth < MAX_DEPTH ? text.matchAll(INLINE) : []) {
    const { code, stars, emphasized } = match.groups;
    nodes.push(text.slice(end, match.index));
    end = match.index + match[0].length;
    if (!stars) {
      nodes.push(createElement("code", "", code));
      continue;
    }
    const children = renderInline(emphasized, depth + 1);
    const element = stars === "*" ? createElement("em", "", stars, ...children, stars) : createElement("strong", "", ...children);
    nodes.push(stars === "***" ? createElement("em", "", element) : element);
  }
  return [...nodes, text.slice(end)];
}

/** Removes and returns the leading lines that satisfy `predicate`. */
function takeLines(lines, predicate) {
  const endIndex = lines.findIndex((line, index) => !predicate(line, index));
  return lines.splice(0, endIndex < 0 ? lines.length : endIndex);
}

/** The text after the opening fence becomes a caption. */
function renderCode(lines) {
  const opening = lines.shift();
  const [, fence, caption] = opening.match(FENCE);
  let depth = 1;
  const code = takeLines(lines, (line) => {
    // A fence that is indented further is code, and one with a caption opens an example inside the code.
    const [, innerFence, innerCaption] = line.match(FENCE) ?? [];
    if (innerFence?.startsWith(fence) && countIndent(line) <= countIndent(opening)) depth += innerCaption.trim() ? 1 : -1;
    return depth > 0;
  });
  lines.shift();
  const block = createElement("pre", "", code.map((line) => line.slice(Math.min(countIndent(opening), countIndent(line)))).join("\n"));
  return caption.trim() ? createElement("div", "", createElement("small", "", caption), block) : block;
}

/** Replaces each match of `pattern`, other than a code span, with a line feed. */
const replaceWithLineFeeds = (text, pattern) => text.replace(pattern, (match, code) => (code ? match : "\n"));
const splitCells = (line) => replaceWithLineFeeds(line.trim(), CELL_SEPARATOR).replace(/^\n|\n$/g, "").split("\n");
const getRowShape = (line) => [splitCells(line).length, line.trim().startsWith("|"), line.trim().endsWith("|")].join();

function renderTable(lines) {
  const [heading, , ...rows] = takeLines(lines, (line) => line.includes("|"));
  const renderRow = (line, tag) => {
    // Some of this row's bars are text, as in an absolute value.
    if (getRowShape(line) !== getRowShape(heading)) {
      return createElement("tr", "", Object.assign(createElement(tag, "", ...renderInline(line)), { colSpan: splitCells(heading).length }));
    }
    const renderCell = (cell) => createElement(tag, "", ...renderInline(replaceWithLineFeeds(cell.trim(), CELL_LINE_BREAK)));
    return createElement("tr", "", ...splitCells(line).map(renderCell));
  };
  return createElement("table", "", renderRow(heading, "th"), ...rows.map((row) => renderRow(row, "td")));
}

/** The marker stays text, because claims refer to each other by number, and a browser or word processor renumbers a list. */
function renderListItem(lines, depth) {
  const [prefix, indent, marker] = lines[0].match(LIST_ITEM);
  const firstLine = lines.shift().slice(prefix.length);
  const rest = takeLines(lines, (line) => !line.trim() || countIndent(line) > indent.length);
  const blocks = renderBlocks([firstLine, ...rest.map((line) => line.slice(Math.min(prefix.length, countIndent(line))))], depth + 1);
  if (blocks[0].tagName !== "P") blocks.unshift(createElement("p", ""));
  blocks[0].prepend(marker);
  return createElement("div", "list-item", ...blocks);
}

const startsTable = (line, nextLine = "") =>
  line.includes("|") && nextLine.includes("|") && TABLE_DIVIDER.test(nextLine) && splitCells(line).length === splitCells(nextLine).length;
const startsBlock = (line, nextLine) => [FENCE, HEADING, RULE, LIST_ITEM].some((pattern) => pattern.test(line)) || startsTable(line, nextLine);

/** Removes one block from the start of `lines`. */
function renderBlock(lines, depth) {
  const [line, nextLine] = lines;
  if (FENCE.test(line)) return renderCode(lines);
  if (startsTable(line, nextLine)) return renderTable(lines);
  if (RULE.test(line)) return lines.shift() && createElement("hr", "");
  if (HEADING.test(line)) {
    const [, hashes, title] = lines.shift().match(HEADING);
    return createElement(`h${Math.min(hashes.length + 1, 6)}`, "", ...renderInline(title));
  }
  if (depth < MAX_DEPTH && LIST_ITEM.test(line)) return renderListItem(lines, depth);
  const paragraph = takeLines(lines, (line, index) => index === 0 || (line.trim() && !startsBlock(line, lines[index + 1])));
  return createElement("p", "", ...renderInline(paragraph.join("\n")));
}

function renderBlocks(lines, depth) {
  const blocks = [];
  while (lines.length > 0) {
    if (lines[0].trim()) blocks.push(renderBlock(lines, depth));
    else lines.shift();
  }
  return blocks;
}

/** Keeps the unchanged blocks of `container`, so that a selection survives while a reply grows. */
export function renderMarkdown(container, text) {
  const blocks = renderBlocks(text.split(/\r?\n/), 0);
  let keptCount = 0;
  while (blocks[keptCount]?.isEqualNode(container.children[keptCount])) keptCount += 1;
  while (container.children.length > keptCount) container.lastChild.remove();
  container.append(...blocks.slice(keptCount));
}

/** Returns HTML that keeps its line breaks and indentation without the page's style sheet. */
export function renderStandaloneHtml(text) {
  const container = createElement("div", "");
  renderMarkdown(container, text);
  for (const element of container.querySelectorAll("p, th, td")) {
    for (const node of [...element.childNodes].filter((node) => node instanceof Text)) {
      const lines = node.data.replace(node.previousSibling ? /(?<=[\n ]) /g : /(?<=^|[\n ]) /g, "\u00a0").replaceAll("\t", "\u00a0".repeat(4)).split("\n");
      node.replaceWith(...lines.flatMap((line) => [createElement("br", ""), line]).slice(1));
    }
  }
  for (const item of container.querySelectorAll(".list-item")) item.replaceWith(createElement("blockquote", "", ...item.childNodes));
  return container.innerHTML;
}
