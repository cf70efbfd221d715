// Strings reach the page as text nodes only. The content security policy refuses markup made from strings.

export const getElement = (id) => document.getElementById(id);

export const formatNumber = (number) => number.toLocaleString("en-US");

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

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
