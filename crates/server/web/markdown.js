// Renders a subset of Markdown as DOM nodes. HTML, links and images stay text, so model output cannot cause a request.

import { createElement } from "./dom.js";

const MAX_DEPTH = 8;
const FENCE = /^\s*(`{3,}|~{3,})[^`]*$/;
const HEADING = /^(#{1,6}) +(.*)$/;
const RULE = /^ {0,3}([-*_])( *\1){2,} *$/;
const QUOTE = /^ {0,3}> ?/;
const LIST_ITEM = /^( *)(?:[-*+]|(\d{1,9})[.)]) +/;
const TABLE_DIVIDER = /^[ |:]*-[ |:-]*$/;
// An asterisk inside a word or between spaces is a multiplication sign.
const INLINE = /`(?<code>[^`\n]+)`|(?<![\w*\\])(?<stars>\*{1,3})(?<emphasized>[^\s*](?:.{0,1000}?[^\s*\\])??)\k<stars>(?![\w*])|\\(?<escaped>[*_#|`])/g;

const countIndent = (line) => line.search(/\S|$/);

function renderInline(text, depth = 0) {
  const nodes = [];
  let end = 0;
  for (const match of depth < MAX_DEPTH ? text.matchAll(INLINE) : []) {
    const { code, stars, emphasized, escaped } = match.groups;
    nodes.push(text.slice(end, match.index));
    end = match.index + match[0].length;
    if (!stars) {
      nodes.push(escaped ?? createElement("code", "", code));
      continue;
    }
    const element = createElement(stars === "*" ? "em" : "strong", "", ...renderInline(emphasized, depth + 1));
    nodes.push(stars === "***" ? createElement("em", "", element) : element);
  }
  return [...nodes, text.slice(end)];
}

/** Removes and returns the leading lines that satisfy `predicate`. */
function takeLines(lines, predicate) {
  const endIndex = lines.findIndex((line, index) => !predicate(line, index));
  return lines.splice(0, endIndex < 0 ? lines.length : endIndex);
}

function renderCode(lines) {
  const opening = lines.shift();
  const fence = opening.match(FENCE)[1];
  const code = takeLines(lines, (line) => !line.trim().startsWith(fence));
  lines.shift();
  return createElement("pre", "", code.map((line) => line.slice(Math.min(countIndent(opening), countIndent(line)))).join("\n"));
}

function renderTable(lines) {
  const [heading, , ...rows] = takeLines(lines, (line) => line.includes("|"));
  const renderRow = (line, tag) => {
    const cells = line.trim().replace(/^\||(?<!\\)\|$/g, "").split(/(?<!\\)\|/);
    return createElement("tr", "", ...cells.map((cell) => createElement(tag, "", ...renderInline(cell.trim().replace(/<br ?\/?>/g, "\n")))));
  };
  return createElement("table", "", renderRow(heading, "th"), ...rows.map((row) => renderRow(row, "td")));
}

/** Each item keeps the number that the model wrote, because claims refer to each other by number. */
function renderList(lines, depth) {
  const isOrdered = lines[0].match(LIST_ITEM)[2] !== undefined;
  const list = createElement(isOrdered ? "ol" : "ul", "");
  for (let match; (match = lines[0]?.match(LIST_ITEM)) && (match[2] !== undefined) === isOrdered; ) {
    const [marker, indent, number] = match;
    const firstLine = lines.shift().slice(marker.length);
    const rest = takeLines(lines, (line) => !line.trim() || countIndent(line) > indent.length);
    const itemLines = [firstLine, ...rest.map((line) => line.slice(Math.min(marker.length, countIndent(line))))];
    const item = list.appendChild(createElement("li", "", ...renderBlocks(itemLines, depth + 1)));
    if (isOrdered) item.value = Number(number);
  }
  return list;
}

const startsTable = (line, nextLine = "") => line.includes("|") && nextLine.includes("|") && TABLE_DIVIDER.test(nextLine);
const startsBlock = (line, nextLine) => [FENCE, HEADING, RULE, QUOTE, LIST_ITEM].some((pattern) => pattern.test(line)) || startsTable(line, nextLine);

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
  if (depth < MAX_DEPTH && LIST_ITEM.test(line)) return renderList(lines, depth);
  if (depth < MAX_DEPTH && QUOTE.test(line)) {
    const quotedLines = takeLines(lines, (line) => QUOTE.test(line)).map((line) => line.replace(QUOTE, ""));
    return createElement("blockquote", "", ...renderBlocks(quotedLines, depth + 1));
  }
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
