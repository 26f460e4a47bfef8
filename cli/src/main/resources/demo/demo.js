// The demo's buttons, and what it says about what they do. No node serves this file.
import {call, poll} from '/console/api.js';
import {h, show, transactionLink} from '/console/dom.js';

const STORIES = {'kill-a-coordinator': 'Kill a coordinator', 'cut-capacity-off': 'Cut capacity off'};
const panel = h('aside', {id: 'demo'});
document.getElementById('page').before(panel);

function draw({playing, lines}) {
  show(panel,
    h('div',
      h('h2', 'Demo: five real nodes are booking freight'),
      h('div.bar', Object.entries(STORIES).map(([story, name]) =>
        h('button.primary', {'data-story': story, disabled: playing && ''}, name)))),
    lines.length > 0 || playing
      ? h('ol', {'aria-live': 'polite'}, lines.map(line => h('li', withLink(line))))
      : h('p.quiet', 'Each booking writes an order, takes a lane\'s capacity and charges an invoice, in separate '
        + 'collections. Stop one half-way: a crash only delays it, but a rival can leave it partial.'));
}

function withLink({text, transaction}) {
  return transaction ? text.split(transaction).flatMap((piece, i) => [i > 0 && transactionLink(transaction), piece]) : text;
}

const ignore = () => {};
panel.onclick = ({target}) => {
  if (target.dataset.story) call(`/demo/${target.dataset.story}`, {}).then(draw, ignore);
};
poll(() => 400, new AbortController().signal, () => call('/demo/story').then(draw, ignore));
