import {h, idText, number, plural, table} from './dom.js';

const LEVELS = 7;
const MOST_FAMILIES = 12;
const MOST_KEYS = 6;
const MEASURES = {writesPerSecond: 'Writes', conflictsPerSecond: 'Conflicts'};
const view = {measure: 'writesPerSecond', collection: '', filter: ''};

export const selected = () => view.collection;

export function choose({measure, collection, filter}) {
  view.measure = measure ?? view.measure;
  view.filter = filter ?? view.filter;
  if (collection !== undefined) view.collection = collection === view.collection ? '' : collection;
}

export function collections(overview) {
  const all = overview.collections ?? [];
  const shown = all.filter(({name}) => name.includes(view.filter));
  const most = Math.max(1, ...all.map(collection => collection[view.measure] ?? 0));
  const size = shown.length > 600 ? 'tiny' : shown.length > 100 ? 'small' : 'large';
  const chosen = all.find(({name}) => name === view.collection);
  return h('section.split', {id: 'collections'},
    h('div',
      h('div.bar',
        h('h2', plural(all.length, 'collection')),
        h('input', {type: 'search', placeholder: 'Filter', 'aria-label': 'Filter collections', value: view.filter}),
        h('div.toggle', Object.entries(MEASURES).map(([measure, name]) =>
          h('button', {'data-measure': measure, 'aria-pressed': String(measure === view.measure)}, name)))),
      shown.length === 0 && h('p.empty', 'No collections to show.'),
      h(`div.heat.${size}`, families(shown).map(([family, members]) => [
        h('span.id', members.length === 1 ? members[0].name : family),
        h('div', members.map(collection => cell(collection, most, size)))])),
      h('p.legend', '0', Array.from({length: LEVELS + 1}, (_, level) => h(`i.heat${level}`)),
        `${number(most)} a second`, h('i.down'), 'not serving')),
    h('aside', {id: 'contended'}, chosen ? details(chosen) : contendedKeys('Most contended keys', all)));
}

/** "orders-017" is of the family "orders". Names that fall into no few families share one row. */
function families(all) {
  const byName = new Map();
  for (const collection of all) {
    const family = collection.name.replace(/[-_.]?\d+$/, '');
    if (!byName.has(family)) byName.set(family, []);
    byName.get(family).push(collection);
  }
  return byName.size <= MOST_FAMILIES ? [...byName] : [['', all]];
}

function cell(collection, most, size) {
  const {name, serving, [view.measure]: value = 0} = collection;
  // By the square root, or a few hot collections would leave all the others looking idle.
  const level = Math.ceil(LEVELS * Math.sqrt(value / most));
  return h(`button.${serving ? `heat${level}` : 'down'}`, {
    'data-collection': name,
    'aria-pressed': name === view.collection && 'true',
    tabindex: size !== 'large' && -1,
    title: `${name}: ${serving ? `${number(value)} ${MEASURES[view.measure].toLowerCase()} a second` : 'not serving'}`,
  }, size === 'large' && (serving ? number(Math.round(value)) : '!'));
}

function details(collection) {
  const fact = (name, value) => h('div', h('dt', name), h('dd', value));
  return [
    h('div.bar', h('h2.id', collection.name), h('button', {'data-collection': ''}, 'Show all')),
    h('dl',
      fact('writes', `${number(collection.writesPerSecond)}/s`),
      fact('conflicts', `${number(collection.conflictsPerSecond)}/s`),
      fact('staged', number(collection.stagedParts)),
      fact('leader', collection.leader === undefined ? 'none' : `node ${collection.leader}`)),
    contendedKeys('Its most contended keys', [collection])];
}

function contendedKey(key, inRange) {
  if (!key) return h('span.quiet', inRange ? '(a range from the first key)' : '(the whole collection)');
  return [inRange && h('span.quiet', '(a range from) '), h('span.id', idText(key))];
}

function contendedKeys(title, among) {
  const keys = among.flatMap(({name, contendedKeys = []}) => contendedKeys.map(key => ({name, ...key})))
    .sort((a, b) => b.conflicts - a.conflicts)
    .slice(0, MOST_KEYS);
  return [h('h2', title), keys.length === 0
    ? h('p.empty', 'No conflicts in the last few seconds.')
    : table(['Key', 'Collection', 'Conflicts in 10 s'], keys.map(({name, key, inRange, conflicts}) => [
      contendedKey(key, inRange),
      h('button.link.id', {'data-collection': name}, name),
      [h('meter', {value: conflicts / keys[0].conflicts}), number(Math.round(conflicts))]]))];
}
