// One name and one attempt of it: what landed where, at which revision, and why the rest did not.
import {call, Failure, poll} from './api.js';
import {h, idText, plural, prose, quoted, show, table, transactionLink} from './dom.js';

const STATES = {
  LANDED: ['committed', 'Landed'],
  NOT_LANDED: ['lost', 'Did not land'],
  STAGED: ['pending', 'Staged'],
  UNKNOWN: ['pending', 'Not known yet'],
};
const FATES = {
  COMMITTED: ['committed', 'Committed'],
  PARTIAL: ['partial', 'Partial'],
  PENDING: ['pending', 'Pending'],
  DECLINED: ['lost', 'Declined'],
  WITHHELD: ['pending', 'Taken'],
};
const REASONS = {
  STALE: key => [key, ' had changed since it was read.'],
  EXISTS: key => [key, ' had to be absent, and existed.'],
  OUT_OF_BOUNDS: key => ['Adding to ', key, ' would have passed its bound: sold out.'],
  NOT_AN_INTEGER: key => [key, ' was not an integer.'],
  OVERFLOW: key => ['Adding to ', key, ' would have passed 64 bits.'],
  BUSY: () => 'It gave way to a rival.',
  OVERTAKEN: key => [key, ' was taken by a rival, which committed first after the hold had run out.'],
  INTERRUPTED: () => 'Its coordinator failed or was replaced before this part was staged.',
  EXPIRY_PENDING: key => [key, ' gives something back when it expires, and this write did not say that it cancels that.'],
  TOO_MANY: key => [key, ' held more keys than one transaction may delete.'],
  NO_COLLECTION: () => 'The collection had been dropped.',
  NO_ACTIONS: () => 'It wrote nothing. It had only checks, and they passed, or deleted a range that was empty.',
};

export function openTransaction(page, id, signal, report) {
  const landed = new Map();
  let shown = id;
  /** The last acknowledgement from this page: its note, and then the closure or the failure that it was answered with. */
  let sent = null;
  let view;
  const draw = () => signal.aborted || show(page, h('p', h('a', {href: '#/'}, '← Overview')), view());

  async function refresh() {
    try {
      const {asked, fate} = await lookUp(id, late => signal.aborted || report(late));
      // A name stands for the attempt that decided it. A later attempt's ID stands for that attempt.
      const outcome = (id === fate?.name || !asked ? fate.outcome : undefined) ?? asked;
      shown = outcome.id;
      const evidence = await Promise.all((outcome.parts ?? []).map(part => evidenceFor(outcome.id, part, landed)));
      const repair = outcome.repairName && !outcome.closure && await fateOf(outcome.repairName);
      view = () => [!outcome.declined && outcome.id !== id && askedFor(id, asked),
        outcome.id !== fate?.attempt && !outcome.declined && nameVerdict(fate), verdict(outcome, fate), metadata(outcome),
        h('div.row.parts', evidence.map(found => partCard(outcome, found))), closing(outcome, repair, sent),
        attempts(fate)];
    } catch (failure) {
      if (![400, 403, 404, 410].includes(failure.status)) return signal.aborted || report(failure);
      const unknown = failure.status === 404 && failure.fate?.state !== 'WITHHELD';
      view = () => [h('section.verdict.lost', h('h1', unknown ? 'Unknown' : 'Not shown', ' ', h('span.id', idText(id))),
        h('p', sentence(failure.message, [id, ...idsOf(failure.fate)])), unknown && h('p.quiet', 'Unknown is not the same as lost.')), attempts(failure.fate)];
    }
    if (signal.aborted) return;
    report(null);
    draw();
  }

  page.addEventListener('submit', async event => {
    event.preventDefault();
    const note = new FormData(event.target).get('note');
    sent = await call(`${pathOf(shown)}/acknowledge`, {note}).then(({closure}) => ({note, closure}), failure => ({note, failure}));
    draw();
    refresh();
  }, {signal});
  poll(() => 2000, signal, refresh);
}

const pathOf = id => `/v1/transactions/${encodeURIComponent(id)}`;
const fateOf = name => call(pathOf(name)).then(outcome => outcome.fate, failure => failure.fate);

/** An ID that has no outcome may still belong to a name that another attempt has decided. */
async function lookUp(id, onSlow) {
  if (id === '.' || id === '..') {
    throw new Failure(400, 'a URL cannot carry this ID; use `landfall outcome` and `landfall partials` instead');
  }
  try {
    const asked = await call(pathOf(id), undefined, onSlow);
    return {asked, fate: asked.fate};
  } catch (failure) {
    if (!failure.fate?.outcome) throw failure;
    return {fate: failure.fate};
  }
}

/**
 * What the collection itself says, which an erasure can change. While the collection is slow to answer, the outcome is
 * shown with its last answer or none. Another collection of the same name is no evidence.
 */
async function evidenceFor(id, part, landed) {
  if (part.collectionDropped) return {part};
  const path = `/v1/collections/${encodeURIComponent(part.collection)}`;
  const key = `${part.collection}@${part.revision}`;
  const soon = answer => Promise.race([answer.catch(() => null), new Promise(resolve => setTimeout(resolve, 1000))]);
  if (part.revision) {
    const query = `after=${BigInt(part.revision) - 1n}&limit=1&detail=true`;
    await soon(call(`${path}/scan`, {end: '\0', cluster: ''})
      .then(({cluster}) => call(`${path}/changes?${query}&cluster=${encodeURIComponent(cluster)}`))
      .then(page => landed.set(key, page.changes?.find(
        change => change.revision === part.revision && change.transaction === id))));
  }
  const now = part.key && !part.inRange && await soon(call(`${path}/read`, {keys: [part.key]}));
  return {part, change: landed.get(key), entry: now?.entries[0]};
}

/** Above the attempt that decided a name, when another was asked for. */
function askedFor(id, asked) {
  const named = h('code', idText(id));
  return h('section', {id: 'asked'}, h('p', asked
    ? ['The first attempt, ', named, ', was lost', asked.reason && ` (${words(asked.reason)})`]
    : [named, ' has no outcome'], '. This is the attempt that holds its name.'));
}

const words = constant => constant?.toLowerCase().replaceAll('_', ' ');

/** Above a lost attempt, so that nobody takes it for the end of its name. */
function nameVerdict({name, state, attempt} = {}) {
  const [tone, title] = FATES[state] ?? [];
  return title && h(`section.verdict.${tone}`, {id: 'fate'}, h('h1', title, ' ', h('span.id', idText(name))),
    state === 'WITHHELD' ? h('p', 'Another attempt holds this name, in collections that this token may not read. Do not retry it.')
      : h('p', 'That is the fate of the name. See ', transactionLink(state === 'DECLINED' ? name : attempt), '.'));
}

function verdict({id, outcome, reason, parts = [], message, time, declined}, fate) {
  const when = time && h('p.quiet', `${declined ? 'Declined' : 'Taken up'} at ${timeOf(time)}.`);
  if (declined) {
    return h('section.verdict.lost', h('h1', 'Declined ', h('span.id', idText(fate.name))),
      h('p', 'The application declined this name, so no attempt of it can land.'),
      declined.note && h('p', 'It said: ', h('code', prose(declined.note))), when);
  }
  const landed = parts.filter(part => part.state === 'LANDED').length;
  const summary = {
    COMMITTED: 'Every part landed.',
    LOST: reason === 'UNDONE' ? 'It had landed, and a restore undid it. Its effects outside Landfall may remain.'
      : 'Nothing of this attempt landed, and nothing ever will.',
    PARTIAL: parts.some(part => part.state === 'UNKNOWN')
      ? `${landed} of its ${plural(parts.length, 'part')} landed for certain. A group was given up before it said how the rest ended.`
      : `${landed} of its ${plural(parts.length, 'part')} landed, and the rest never will. Its commit did not `
      + 'reach a collection within the hold, and a rival took the keys meanwhile. Nothing is rolled back.',
    PENDING: 'It has no outcome yet. This page follows it.',
  }[outcome];
  return h(`section.verdict.${outcome.toLowerCase()}`,
    h('h1', outcome[0] + outcome.slice(1).toLowerCase(), ' ', h('span.id', idText(id))),
    h('p', summary),
    outcome === 'LOST' && h('p.quiet', sentence(message, [id, ...idsOf(fate)])),
    when);
}

/** What the application said of it, and which token sent it. */
function metadata({label, context, result, actor, by}) {
  const given = Object.entries({Label: label, Context: context, Result: result, Actor: actor, Token: by}).filter(([, text]) => text);
  return given.length > 0 && h('section', {id: 'metadata'}, h('h2', 'What it was'),
    table(given.map(([name]) => name), [given.map(([, text]) => h('bdi', {dir: 'ltr'}, prose(text)))]));
}

function attempts({attempts = [], unlisted = 0} = {}) {
  return attempts.length + unlisted > 1 && h('section', {id: 'attempts'}, h('h2', 'Attempts'),
    table(['Attempt', 'Outcome', 'Why', 'Collections', 'Time'], attempts.map(each =>
      [transactionLink(each.id), words(each.outcome), words(each.reason), each.collections?.join(', '), timeOf(each.time)])),
    unlisted > 0 && h('p.quiet', `Not shown: ${plural(unlisted, 'lost attempt')}.`));
}

const timeOf = time => new Date(time).toISOString().replace('T', ' ').replace('Z', ' UTC');

function partCard({outcome, reason, parts, withoutRevisions}, {part, change, entry}) {
  const givenUp = outcome === 'PARTIAL' && part.state === 'UNKNOWN';
  const [tone, state] = givenUp ? ['partial', 'Unknown'] : STATES[part.state];
  const missing = part.state === 'NOT_LANDED';
  const named = part.key && h('code', idText(part.key));
  const key = part.inRange ? ['The range from ', named || 'the first key'] : named || 'The collection';
  // After a timeout no part has a reason, not even the one that did not answer.
  const unexplained = parts.some(other => other !== part && other.state === 'NOT_LANDED' && other.reason && other.reason !== 'NO_ACTIONS')
    ? 'Another collection gave the cause.' : 'No cause is recorded for this collection.';
  return h(`section.part.${missing && outcome === 'PARTIAL' ? 'partial' : tone}`,
    h('h2.id', part.collection),
    h('p.state', state, part.revision && ` at revision ${part.revision}`),
    part.state === 'LANDED' && !part.revision && h('p', withoutRevisions
      ? 'It is atomic, and has yet to get its revisions. Reads of its keys wait for that.' : REASONS.NO_ACTIONS()),
    givenUp && h('p', 'This collection or the ledger shard was given up. The part may have landed, or have failed its checks.'),
    part.state === 'STAGED' && h('p', 'Its keys are reserved, and reads do not see it.'),
    missing && h('p', REASONS[part.reason]?.(key) ?? h('span.quiet', reason === 'UNDONE' ? 'The restored data do not have it.' : unexplained)),
    entry && h('p', 'That key is now ', h('code', valueOf(entry) ?? 'absent'), expiryOf(entry.expiry),
      entry.transaction && [', written by ', transactionLink(entry.transaction), ` at revision ${entry.revision}`], '.'),
    part.collectionDropped && h('p', 'This collection has since been dropped. One that has its name now is another.'),
    change?.writes && list('What it wrote', change.writes.map(write => [write.key, written(write, change), causeOf(write), expiryOf(write.expiry)])),
    part.actions && list('What it would have done', part.actions.map(describe)));
}

function list(title, lines) {
  return [h('h3', title), h('ul', lines.map(([key, ...what]) => h('li.id', h('b', idText(key)), ' ', what)))];
}

function describe({put, add, delete: deletion}) {
  const cancels = (put ?? add ?? deletion).cancelExpiry && ', cancel its expiry';
  if (put) return [put.key, holds(put), expiryOf(put), cancels];
  if (deletion) return [deletion.key, 'deleted', cancels];
  const bounds = [add.min && `at least ${add.min}`, add.max && `at most ${add.max}`].filter(Boolean).join(' and ');
  return [add.key, `add ${add.delta ?? 0}${bounds && `, leaving ${bounds}`}`, cancels];
}

const holds = write => ['= ', h('bdi', {dir: 'ltr'}, valueOf(write))];

/** An erasure leaves a delete that says nothing of its past, as only the deletes of very old changes do. */
function written(write, {reversible}) {
  if (!write.deleted) return holds(write);
  return write.before || reversible ? 'deleted' : 'erased, or else deleted long ago';
}

/** Of a put, or as a read or a change gives it. */
function expiryOf({ttl, deadline, onExpiry = [], withheldAdds} = {}) {
  return ttl && h('span.expiry', `, ttl ${ttl}`, deadline && `, due ${timeOf(deadline)}`,
    onExpiry.map(({collection, key, delta = 0}) =>
      [`, on expiry add ${delta} to `, h('bdi.prose', {dir: 'ltr'}, idText(key)), collection && ` in ${collection}`]),
    withheldAdds > 0 && `, on expiry ${withheldAdds} more that this token may not read`);
}

function causeOf({delta, before}) {
  if (delta !== undefined) return ` (${delta.startsWith('-') ? '' : '+'}${delta})`;
  return before ? ` (was ${before.absent ? 'absent' : valueOf(before)})` : '';
}

function valueOf({int, text, bytes}) {
  if (text !== undefined) return quoted(text);
  return bytes !== undefined ? `base64:${bytes}` : int;
}

function repairAdvice(repairName, {state, nextId = repairName} = {}) {
  if (state === 'DECLINED') return ['Its repair was declined, so none can land: see ', transactionLink(repairName), '.'];
  if (state && state !== 'LOST') return ['A repair has been submitted: see ', transactionLink(repairName), '.'];
  return ['Put it right with a new transaction, such as a credit note, under the ID ', h('code', idText(nextId)),
    '. That can land only once, and closes this partial.'];
}

/** A closure is final, so it outranks whatever the acknowledgement was told: one that timed out may have landed. */
function troubleWith({note, failure}, closure) {
  if (!closure) return failure && h('p.bad', sentence(failure.message));
  return closure.acknowledged !== note
    && h('p.bad', 'Your note was not recorded, since this partial was closed first: ', prose(quoted(note)), '.');
}

function closing({outcome, parts = [], closure: lookedUp, repairName}, repair, sent) {
  if (outcome !== 'PARTIAL') return null;
  const closure = lookedUp ?? sent?.closure;
  const refusal = sent && troubleWith(sent, closure);
  if (closure) {
    return h('section', {id: 'closing'}, h('h2', 'Closed'), h('p', closure.repair
      ? ['Repaired by ', transactionLink(closure.repair), '.']
      : ['Acknowledged', closure.acknowledged ? [': ', prose(closure.acknowledged)] : '.']), refusal);
  }
  return h('section', {id: 'closing'},
    h('h2', 'What to do'),
    parts.some(part => part.state === 'UNKNOWN')
      ? h('p', 'Do not retry it. It takes no repair, since nobody knows what is missing. Put it right by hand, and then acknowledge it.')
      : [h('p', 'Do not retry it. ', repairAdvice(repairName, repair)),
        parts.filter(part => part.collectionDropped).map(part => h('p', `A repair may not use ${part.collection}, which has been dropped.`)),
        h('p', 'Or, if it has been dealt with some other way, acknowledge it. That is final, and shuts out any repair.')],
    h('form.bar',
      h('input', {name: 'note', required: '', pattern: '.*\\S.*', maxlength: 256, 'aria-label': 'Note', placeholder: 'Who dealt with it, and how'}),
      h('button', 'Acknowledge')),
    refusal);
}

const sentence = (text = '', ids = []) => text && prose(`${text[0].toUpperCase()}${text.slice(1)}.`, ids);
const idsOf = ({attempt, nextId, attempts = []} = {}) => [attempt, nextId, ...attempts.map(each => each.id)];
