// Calls the node that served the page, and asks for a token whenever it wants one.

const TOKEN = 'landfall-token';
const PATIENCE_MILLIS = 10_000;
const SLOW_MILLIS = 2_000;
/** Shorter, so that a node that is waiting for others says so, and is not taken for dead. */
const NODE_PATIENCE = '8S';
const forget = document.getElementById('forget');
let asking = null;

export class Failure extends Error {
  constructor(status, message, fate) {
    super(message);
    this.status = status;
    this.fate = fate;
  }
}

/**
 * GET, or POST if there is a body. A proxy may serve the node under a prefix, which the path leaves out.
 * `onSlow` is told if the answer is late, while the call goes on waiting for it.
 */
export async function call(path, body, onSlow = () => {}) {
  for (;;) {
    await asking;
    const token = sessionStorage.getItem(TOKEN);
    forget.hidden = !token;
    const late = setTimeout(() => onSlow(new Failure(0, 'this node is slow to answer')), SLOW_MILLIS);
    const response = await fetch(new URL(`..${path}`, import.meta.url), {
      method: body ? 'POST' : 'GET',
      headers: {
        'grpc-timeout': NODE_PATIENCE,
        ...token && {authorization: `Bearer ${token}`},
        ...body && {'content-type': 'application/json'},
      },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    }).catch(() => {
      throw new Failure(0, 'this node does not answer; any other node serves the same console');
    }).finally(() => clearTimeout(late));
    const answer = await response.json().catch(() => ({message: response.statusText}));
    if (response.ok) return answer;
    if (response.status !== 401) throw new Failure(response.status, answer.message, answer.fate);
    if (token === sessionStorage.getItem(TOKEN)) asking ??= askForToken(token && answer.message);
  }
}

function askForToken(refusal) {
  const dialog = document.getElementById('sign-in');
  const form = dialog.querySelector('form');
  sessionStorage.removeItem(TOKEN);
  document.getElementById('refusal').textContent = refusal ? `That token was refused: ${refusal}` : '';
  dialog.showModal();
  return new Promise(resolve => {
    dialog.onclose = () => {
      sessionStorage.setItem(TOKEN, form.elements.token.value.replace(/[^!-~]/g, ''));
      form.reset();
      asking = null;
      resolve();
    };
  });
}

forget.onclick = () => {
  sessionStorage.removeItem(TOKEN);
  location.reload();
};

/** Repeats a task until the signal aborts: never twice at once, and not while the tab is hidden. */
export async function poll(everyMillis, signal, task) {
  while (!signal.aborted) {
    const start = performance.now();
    if (!document.hidden) await task();
    await new Promise(resolve => setTimeout(resolve, Math.max(50, start + everyMillis() - performance.now())));
  }
}
