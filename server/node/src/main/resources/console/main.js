import {openOverview} from './overview.js';
import {openTransaction} from './transaction.js';

const page = document.getElementById('page');
const trouble = document.getElementById('trouble');
let leaving = new AbortController();

/** What is on the page is dimmed while it cannot be refreshed, so that old figures never pass for live ones. */
function report(failure) {
  trouble.hidden = !failure;
  trouble.textContent = failure ? `Cannot refresh: ${failure.message}. Trying again.` : '';
  page.classList.toggle('stale', Boolean(failure));
}

function route() {
  leaving.abort();
  leaving = new AbortController();
  report(null);
  page.replaceChildren();
  const id = location.hash.match(/^#\/transaction\/(.+)/)?.[1];
  if (id) openTransaction(page, decode(id), leaving.signal, report);
  else openOverview(page, leaving.signal, report);
}

function decode(typed) {
  try {
    return decodeURIComponent(typed);
  } catch {
    return typed;
  }
}

document.getElementById('find').onsubmit = event => {
  event.preventDefault();
  location.hash = `#/transaction/${encodeURIComponent(new FormData(event.target).get('id'))}`;
  event.target.reset();
};
addEventListener('hashchange', route);
route();
