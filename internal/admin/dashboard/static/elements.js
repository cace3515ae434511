// Element builders. Strings become text nodes, so no value from the cluster is parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// updateChildren makes the children of parent equal to expected. It keeps every node that is already
// right, so that a refresh moves neither the focus nor a selection.
export function updateChildren(parent, expected) {
  expected.map((child) => (typeof child === "string" ? new Text(child) : child)).forEach((node, index) => {
    const actual = parent.childNodes[index];
    if (!actual) parent.append(node);
    else if (actual.nodeName !== node.nodeName) actual.replaceWith(node);
    else if (node instanceof Element) updateElement(actual, node);
    else if (actual.data !== node.data) actual.data = node.data;
  });
  while (parent.childNodes.length > expected.length) parent.lastChild.remove();
}

function updateElement(actual, expected) {
  for (const name of actual.getAttributeNames()) if (!expected.hasAttribute(name)) actual.removeAttribute(name);
  for (const { name, value } of expected.attributes) if (actual.getAttribute(name) !== value) actual.setAttribute(name, value);
  updateChildren(actual, [...expected.childNodes]);
}

export function setChildren(id, children) {
  updateChildren(document.getElementById(id), children);
}
