// A model of one way for Node.js to notice work that a function left behind. See ../../bugs/unawaited-task-commits-half.md.
// Run: node --expose-gc filter-then-collect.mjs
import { AsyncLocalStorage, createHook } from "node:async_hooks";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";

/** @typedef {{ put(): void }} Tx */
/** @typedef {(tx: Tx) => unknown} Program */

/** @type {AsyncLocalStorage<Set<number>>} */
const runs = new AsyncLocalStorage();
/** @type {Map<number, Set<number>>} */
const owners = new Map();
const hook = createHook({
  init(id, type) {
    const pending = type === "PROMISE" ? undefined : runs.getStore();
    if (pending) owners.set(id, pending.add(id));
  },
  destroy(id) {
    owners.get(id)?.delete(id);
    owners.delete(id);
  },
});

/** @param {Program} program @param {Set<number>} pending @returns {Promise<WeakRef<Tx>>} */
async function run(program, pending) {
  const tx = { put() {} };
  await runs.run(pending, program, tx);
  return new WeakRef(tx);
}

/** @param {Program} program @returns {Promise<string>} */
async function judge(program) {
  const pending = new Set();
  const tx = await run(program, pending);
  // Resources are reported as ended only in a later turn.
  for (let turns = 0; turns < 2 && pending.size > 0; turns++) await nextTurn();
  if (pending.size === 0) return "commits";
  globalThis.gc();
  return tx.deref() ? "fails" : "commits after a collection";
}

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
/** @type {(() => void)[]} */
const olderQueue = [];
/** @type {Program} */
const plain = async (tx) => {
  for (let i = 0; i < 20; i++) await tx.put();
};

/** @type {Record<string, Program>} */
const programs = {
  "correct: plain": plain,
  "correct: awaits a timer": async (tx) => void (await sleep(1), tx.put()),
  "correct: a race with a timeout": async (tx) => {
    await Promise.race([tx.put(), new Promise((late) => setTimeout(late, 60_000))]);
  },
  "correct: the same, and a map over tx": async (tx) => {
    await Promise.race([Promise.all([1, 2].map(() => tx.put())), new Promise((_, no) => setTimeout(() => no(), 60_000))]);
  },
  "correct: opens a pooled connection": async (tx) => {
    await once(connect(server.address().port, "127.0.0.1"), "connect");
    tx.put();
  },
  "correct: logs later, and has a map over tx": async (tx) => {
    [1, 2].forEach(() => tx.put());
    setTimeout(() => console.log("booked"), 60_000);
  },
  "careless: a timer": (tx) => void setTimeout(() => tx.put(), 60_000),
  "careless: a helper that sleeps": (tx) => void (async () => (await sleep(60_000), tx.put()))(),
  "careless: an older worker's queue": (tx) => void olderQueue.push(() => tx.put()),
};

/** @param {() => unknown} call @param {number} times @returns {Promise<string>} */
async function microsEach(call, times) {
  const start = performance.now();
  for (let i = 0; i < times; i++) await call();
  return ((1000 * (performance.now() - start)) / times).toFixed(1);
}

const heap = Array.from({ length: 500_000 }, (_, i) => ({ i, text: `row ${i}` }));
console.log("without hooks:", await microsEach(() => plain({ put() {} }), 20_000), "µs");
hook.enable();
console.log("with hooks:", await microsEach(() => judge(plain), 20_000), "µs");
for (const [name, program] of Object.entries(programs)) {
  console.log(`${name}: ${await judge(program)}, ${await microsEach(() => judge(program), 5)} µs`);
}
console.log(`${heap.length} rows, ${process.memoryUsage().heapUsed >> 20} MB`);
process.exit();
