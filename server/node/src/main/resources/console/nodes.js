import {h, number, plural, table} from './dom.js';

/** More than these are drawn as dots, and only those in trouble get a row. */
const MOST_ROWS = 7;
const STATES = {
  SERVING: ['good', 'up'],
  CATCHING_UP: ['warn', 'catching up'],
  STOPPING: ['warn', 'stopping'],
  NOT_ANSWERING: ['bad', 'no answer'],
  NOT_ASKED: ['unknown', 'not reached'],
};

const stateOf = node => node.state === 'SERVING' && node.shunned
  ? ['warn', `shunned: ${node.shunned.replace('_', ' ')}`]
  : STATES[node.state ?? 'NOT_ASKED'];

export function nodes(overview) {
  const all = overview.nodes;
  const troubled = all.filter(node => node.state !== 'SERVING');
  const listed = all.length <= MOST_ROWS ? all : all.filter(node => node.state !== 'SERVING' || node.shunned);
  return h('section', {id: 'nodes'},
    h('h2', `Nodes: ${number(all.length - troubled.length)} of ${number(all.length)} up`),
    margin(overview, troubled.length > 0),
    all.some(node => node.awaitsOrder) && h('p', 'A cold start is waiting for your list of nodes. Start them all, and run ',
      h('code', 'landfall resume --hosts FILE')),
    all.length > MOST_ROWS && h(all.length > 100 ? 'div.dots.many' : 'div.dots', all.map(dot)),
    listed.length > 0 && h('div.scroll.short', table(['Node', 'Address', 'State', 'Leads', 'Coordinates'], listed.map(row))));
}

function margin({failuresTolerated = 0, groupsNotServing = 0}, anyTrouble) {
  if (groupsNotServing > 0) {
    return h('p.big', h('b.bad', plural(groupsNotServing, 'group')), ' without a leader or a majority');
  }
  const tone = failuresTolerated === 0 ? 'bad' : anyTrouble ? 'warn' : 'good';
  return h('p.big', h(`b.${tone}`, `${failuresTolerated} more`), ' may fail, whichever they are');
}

function dot(node) {
  const [tone, words] = stateOf(node);
  return h(`i.${tone}`, {title: `Node ${node.id ?? 0} at ${node.api} ${node.zone ?? ''}: ${words}`});
}

function row(node) {
  const [tone, words] = stateOf(node);
  const answered = node.groupsHeld !== undefined;
  return [
    String(node.id ?? 0),
    h('span.id', {title: node.zone && `Zone ${node.zone}`}, node.api),
    h(`span.key.${tone}`, words),
    answered && number(node.groupsLed),
    answered && `${number(node.rates?.committed)}/s`,
  ];
}
