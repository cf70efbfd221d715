// Strings reach the page as text nodes only. The content security policy refuses markup made from strings.

export const MAX_SHORT_TABLE_ROW_COUNT = 5; // The total and four groups. A longer table gets another layout.

export const getElement = (id) => document.getElementById(id);

export const formatNumber = (number) => number.toLocaleString("en-US");

function populateElement(element, attributes, ...children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, ...content) => populateElement(document.createElement(tag), ...content);

export const createSvgElement = (tag, ...content) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), ...content);

export const createSpan = (className, text) => createElement("span", { class: className }, text);
export const createNote = (text) => createElement("li", { class: "empty", "data-key": "note" }, text);
export const createItem = (key, ...children) => createElement("li", { "data-key": key }, ...children);

/** The server puts commands between backticks. Any other backtick is a user's, such as one in a fingerprint. */
export function createSentence(text) {
  const parts = text.split(/`(wedgeline [^`]*)`/);
  return parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : new Text(part)));
}

export function createRow({ label, value, detail, level }, tag = "div", attributes = {}) {
  const mark = createElement("span", { class: "mark", "aria-hidden": true });
  const cells = [mark, createSpan("label", label), createSpan("value", value)];
  if (detail) cells.push(createSpan("detail", detail));
  return createElement(tag, { class: "row", "data-level": level, ...attributes }, ...cells);
}

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;
const isSelected = (node) => !getSelection().isCollapsed && getSelection().getRangeAt(0).intersectsNode(node);

function patchNode(node, template) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== template.data && !isSelected(node)) node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  patchChildren(node, [...template.childNodes]);
}

function patchChildren(parent, templates) {
  const unmatched = [...parent.childNodes];
  const nodes = templates.map((template) => {
    const index = unmatched.findIndex((node) => getKey(node) === getKey(template));
    if (index < 0) return template;
    const [node] = unmatched.splice(index, 1);
    patchNode(node, template);
    return node;
  });
  for (const node of unmatched) node.remove();
  if (nodes.every((node, index) => parent.childNodes[index] === node)) return;
  // A node that is moved loses the focus and the selection, so the others move around it.
  const anchorIndex = nodes.findIndex((node) => node.isConnected && (node.contains(document.activeElement) || isSelected(node)));
  nodes.forEach((node, index) => {
    if (index === anchorIndex) while (parent.childNodes[index] !== node) parent.childNodes[index].remove();
    else if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/**
 * Update the children in place, matching nodes by tag and `data-key`, so that the focus and a click in progress survive.
 * Selected text keeps its value until it is deselected. `children` must have no event listeners.
 */
export const renderChildren = (id, children) => patchChildren(getElement(id), children);

export const setText = (id, text) => renderChildren(id, [new Text(text)]);

/** The first cell of a row is its header. On a narrow screen, each other cell shows its `data-column` as a label. */
export function createTable(columns, rows) {
  const createTableRow = ([header, ...cells]) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, header),
      ...cells.map((cell, index) => createElement("td", { "data-column": columns[index + 1] }, cell)),
    );
  const headerRow = createElement("tr", {}, ...columns.map((column) => createElement("th", { scope: "col" }, column)));
  return createElement("table", {}, createElement("thead", {}, headerRow), createElement("tbody", {}, ...rows.map(createTableRow)));
}

/** Set text that must never be outdated, even while it is selected. */
export function forceText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** Unlike `disabled`, this keeps the focus on the button. */
export const setEnabled = (id, isEnabled) => getElement(id).setAttribute("aria-disabled", !isEnabled);

export function addClickListener(id, listener) {
  getElement(id).addEventListener("click", () => getElement(id).ariaDisabled !== "true" && listener());
}
