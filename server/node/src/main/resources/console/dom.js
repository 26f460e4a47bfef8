// Views are functions from data to elements. Text is only ever set as text, so no key or ID can become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child || child === 0) element.append(child);
  }
  return element;
}

/** h('p.quiet', {title: 't'}, 'text'), where the attributes may be left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split('.');
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  return fill(document.createElement(tag), {class: classes.join(' ') || undefined, ...attributes}, rest);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** Changes only what differs, so that a refresh disturbs no click, selection or half-typed note. */
export function show(parent, ...wanted) {
  wanted = wanted.flat().filter(Boolean);
  const shown = [...parent.childNodes];
  wanted.forEach((next, i) => {
    const old = shown[i];
    if (!old) parent.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (!old.isEqualNode(next)) update(old, next);
  });
  shown.slice(wanted.length).forEach(old => old.remove());
}

function update(old, next) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = next.data;
    return;
  }
  old.getAttributeNames().filter(name => !next.hasAttribute(name)).forEach(name => old.removeAttribute(name));
  for (const {name, value} of next.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  show(old, [...next.childNodes]);
}

const WHOLE = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const FINE = new Intl.NumberFormat('en', {maximumFractionDigits: 1});

export const number = (value = 0) => (value < 10 ? FINE : WHOLE).format(value);
export const millis = (value = 0) => value < 1000 ? `${number(value)} ms` : `${number(value / 1000)} s`;
export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? '' : 's'}`;

/** Characters that are invisible, pass for a space, or turn their neighbours round. */
const UNSEEN = /(?! )[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu;
const escaped = text => text.replace(/[^]/g, unit => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`);

/** A letter that is not in the usual form of Unicode looks just like another, which is. Mostly its marks differ. */
function misleadingIn(letter) {
  if (letter === letter.normalize()) return UNSEEN;
  const bare = letter.replace(/\p{M}/gu, '');
  return bare === bare.normalize() ? new RegExp(`\\p{M}|${UNSEEN.source}`, 'gu') : /[^ -~]/gu;
}

const LETTERS = new Intl.Segmenter();

/** The text's pieces, of which every second one could be misread. */
function split(text) {
  const letters = text === text.normalize() ? [text] : Array.from(LETTERS.segment(text), each => each.segment);
  const pieces = [''];
  for (const letter of letters) {
    const [first, ...rest] = letter.split(new RegExp(`(${misleadingIn(letter).source})`, 'u'));
    pieces.push(pieces.pop() + first, ...rest);
  }
  return pieces;
}

const revealed = text => split(text).map((piece, i) => (i % 2 ? escaped(piece) : piece)).join('');

/** An escape stands out, so that it differs from the same six characters typed. */
const marked = text => split(text).map((piece, i) => (i % 2 ? h('span.escape', escaped(piece)) : piece));

export const quoted = text => revealed(JSON.stringify(text));

/** Every character counts in an ID or a key, so one that could be misread is quoted. */
export const idText = id => (/^[ "(]| {2}| $/.test(id) || revealed(id) !== id ? quoted(id) : id);

/**
 * A note, or a node's message, with its spaces kept and nothing hidden. A node puts IDs in single quotes. Those that
 * are given are shown as every other ID is, since they may be copied from here.
 */
export function prose(text, ids = []) {
  const id = ids.filter(each => each && text.includes(`'${each}'`)).sort((a, b) => b.length - a.length)[0];
  if (id === undefined) return h('span.prose', marked(text));
  return text.split(`'${id}'`).map((rest, i) => [i > 0 && h('code', idText(id)), prose(rest, ids)]);
}

export const transactionLink = id => h('a.id', {href: `#/transaction/${encodeURIComponent(id)}`}, idText(id));

export function table(headings, rows) {
  return h('table', h('thead', h('tr', headings.map(heading => h('th', heading)))),
    h('tbody', rows.map(cells => h('tr', cells.map(cell => h('td', [cell]))))));
}
