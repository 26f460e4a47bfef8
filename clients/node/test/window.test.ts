// Needs no cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { ThroughputCap } from "../src/throughput-cap.js";
import { type Leave, Limit, Window } from "../src/window.js";

test("a limit doubles without delay, stands at its target, and falls by a quarter at most", () => {
  const limit = new Limit(50);
  const review = (delayMs: number, running = limit.size, floor = 0) => {
    limit.observe(delayMs);
    limit.review(running, running, floor);
    return limit.size;
  };
  assert.deepEqual([review(0), review(50), review(75), review(Infinity)], [128, 129, 112, 84]);
  assert.equal(review(Infinity, 100), 84, "the last cut has yet to take effect");
  assert.equal(review(0, 40), 80, "it is not being used");
  assert.deepEqual([review(Infinity, 80, 100), review(Infinity, 100, 100)], [100, 100], "others cause the delay");
});

test("a window starts small, serves the newest first but not only, and sheds what has waited too long", async () => {
  const window = new Window();
  const started: number[] = [];
  const places: Leave[] = [];
  const deadline = performance.now() + 3_600_000;
  for (let call = 0; call < 68; call++) {
    void window.enter(deadline).then((leave) => (started.push(call), places.push(leave!)));
  }
  await settle();
  for (let call = 0; call < 4; call++) {
    places.shift()!();
  }
  const late = window.enter(performance.now());
  await settle();
  assert.deepEqual(started, [...Array(64).keys(), 64, 67, 66, 65]);

  assert.equal(await late, undefined);
  for (let call = 0; call < 64; call++) {
    places.shift()!();
  }
});

test("a cluster whose allowance is more work than fits in a deadline goes on serving ten times its ceiling", async (t) => {
  const [stepMs, deadlineMs, firstTryMs] = [5, 10_000, 2000];
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const window = new Window();
  window.allowance = 2560;
  window.unanswered = 1;
  const queue: { sent: number; leave?: Leave }[] = [];
  const expiring: (typeof queue)[] = [];
  let servedLately = 0;
  for (; now < 50_000; now += stepMs) {
    for (let offered = 0; offered < 10; offered++) {
      const deadline = now + deadlineMs;
      void window.enter(deadline).then((leave) => {
        if (leave) {
          queue.push({ sent: now, leave });
          (expiring[deadline / stepMs] ??= []).push(queue.at(-1)!);
        }
      });
    }
    const served = queue.shift();
    if (served?.leave) {
      // A call that was sent again is not timed.
      if (now - served.sent < firstTryMs) {
        window.observe(now - served.sent, now - served.sent);
      }
      servedLately += now >= 30_000 ? 1 : 0;
    }
    for (const call of [served, ...(expiring[now / stepMs] ?? [])]) {
      if (call?.leave) {
        call.leave();
        call.leave = undefined;
      }
    }
    t.mock.timers.tick(stepMs);
    await settle();
  }
  assert.ok(servedLately > (0.75 * 20_000) / stepMs, `${servedLately} were served in the last 20 s`);
});

test("functions that fill the cap keep out no call of their own, and the cap opens once nothing is awaited", () => {
  const cap = new ThroughputCap(0);
  cap.observe(1500);
  cap.review(100, 32, true);
  cap.started("function");
  assert.deepEqual([cap.hasRoom("function"), cap.hasRoom("plain")], [false, true]);

  cap.review(2000, 32, false);
  assert.equal(cap.hasRoom("function"), false);
  cap.review(2100, 32, false);
  assert.equal(cap.hasRoom("function"), true);
});
