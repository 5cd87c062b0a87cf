// Text reaches the page only through these helpers, and never as HTML, so no name needs escaping.

export const find = (selector) => document.querySelector(selector);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Leaves unchanged text alone, so that a selection in it survives. */
export function write(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

/** Makes `parent` hold one child an item, reusing the children that it has. */
export function mirror(parent, items, create, update) {
  while (parent.children.length > items.length) parent.lastChild.remove();
  for (let count = parent.children.length; count < items.length; count++) parent.append(create());
  [...parent.children].forEach((child, index) => update(child, items[index]));
}

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export function save(blob, name) {
  const href = URL.createObjectURL(blob);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
