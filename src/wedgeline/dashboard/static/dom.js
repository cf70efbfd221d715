// Strings reach the page as text nodes only. The content security policy refuses markup made from strings.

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

const renderedKeys = new WeakMap();

/** Replace the children only if `data` has changed, so that focus, a text selection and a click in progress survive. */
export function renderChildren(id, data, createChildren) {
  const element = getElement(id);
  const key = JSON.stringify(data);
  if (renderedKeys.get(element) === key) return;
  renderedKeys.set(element, key);
  element.replaceChildren(...createChildren(data));
}

export function setText(id, text) {
  renderChildren(id, text, () => [text]);
}
