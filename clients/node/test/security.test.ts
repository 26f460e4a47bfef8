// Against a secured cluster: `./landfall cluster up --dir D --secure`, and LANDFALL_TEST_DIR=D. D/reader.token must
// grant `read`, and D/stranger must be another authority.
import assert from "node:assert/strict";
import { once } from "node:events";
import { execFileSync, spawn } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect as dial, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import tls from "node:tls";
import { inspect } from "node:util";
import { status } from "@grpc/grpc-js";
import { Kind, Landfall, type Options } from "../src/index.js";

const dir = process.env.LANDFALL_TEST_DIR;
const file = (name: string) => readFileSync(`${dir}/${name}`, "utf8");
const port = JSON.parse(file("cluster.json")).nodes[0].api.split(":")[1];
const ca = file("authority/ca.crt");
const token = file("authority/admin.token");

function connect(t: TestContext, options: Options): Landfall {
  const landfall = new Landfall(`127.0.0.1:${port}`, options);
  t.after(() => landfall.close());
  return landfall;
}

test("a token works over TLS, within its grants, and is asked for at each call", async (t) => {
  let current = token;
  const landfall = connect(t, { ca, token: async () => current });
  await landfall.createCollection("orders");
  assert.equal((await landfall.transact("first", (tx) => tx.put("orders", "k", 1n))).outcome, Kind.COMMITTED);

  current = file("reader.token");
  assert.equal((await landfall.read("orders", ["k"])).entries[0]?.value.value, 1n);
  await assert.rejects(
    landfall.transact("second", (tx) => tx.put("orders", "k", 2n)),
    { code: status.PERMISSION_DENIED },
  );
});

test("an IP address is not sent as a server name, which Node 25 refuses", async (t) => {
  const handshakes = t.mock.method(tls, "connect");
  await connect(t, { ca, token }).listCollections();
  const names = handshakes.mock.calls.map((call) => (call.arguments[0] as tls.ConnectionOptions).servername);
  assert.deepEqual(names, [undefined]);
});

test("a certificate for another address is refused", async (t) => {
  const proxy = createServer((near) => {
    const far = dial(port, "127.0.0.1").on("error", () => near.destroy());
    near.on("error", () => far.destroy());
    near.pipe(far).pipe(near);
  }).listen(0, "127.0.0.2");
  await once(proxy, "listening");
  const landfall = new Landfall(`127.0.0.2:${(proxy.address() as AddressInfo).port}`, { ca, token });
  t.after(() => (landfall.close(), proxy.close()));
  await assert.rejects(landfall.listCollections(), { code: status.UNAUTHENTICATED, message: /TLS failed/ });
});

test("credentials come from the environment by default", async (t) => {
  Object.assign(process.env, { LANDFALL_CA: `${dir}/authority/ca.crt`, LANDFALL_TOKEN_FILE: `${dir}/reader.token` });
  const landfall = connect(t, {});
  delete process.env.LANDFALL_CA;
  delete process.env.LANDFALL_TOKEN_FILE;

  await assert.doesNotReject(landfall.listCollections());
});

test("each connection trusts the last CA file that could be read", async (t) => {
  const caFile = (process.env.LANDFALL_CA = `${dir}/changing-ca.crt`);
  writeFileSync(caFile, file("stranger/ca.crt"));
  const renewed = connect(t, { token });
  writeFileSync(caFile, ca);
  const bereft = connect(t, { token });
  delete process.env.LANDFALL_CA;

  await assert.doesNotReject(renewed.listCollections());
  rmSync(caFile);
  await assert.doesNotReject(bereft.listCollections());
});

test("the list of revoked nodes beside the CA file is read for each connection", async (t) => {
  mkdirSync(`${dir}/listed`);
  writeFileSync((process.env.LANDFALL_CA = `${dir}/listed/ca.crt`), ca);
  const landfall = connect(t, { token, deadlineMs: 8000 });
  writeFileSync(`${dir}/listed/revoked.txt`, "127.0.0.1 2100-01-01T00:00");
  assert.throws(() => connect(t, { token }), /revoked.txt\) is damaged/);
  delete process.env.LANDFALL_CA;
  writeFileSync(`${dir}/listed/revoked.txt`, "127.0.0.1 2100-01-01T00:00:00Z\nlocalhost 2100-01-01T00:00:00Z\n");

  await assert.rejects(landfall.listCollections(), /is revoked/);
});

test("both certificates are trusted however they were joined", async (t) => {
  for (const between of ["", " ", "\r\n\ufeff", "\nsubject=CN=next\n"]) {
    const joined = file("stranger/ca.crt").trim() + between + ca;
    await assert.doesNotReject(connect(t, { ca: joined, token }).listCollections());
  }
});

test("a CA that is cut anywhere in a certificate is refused", (t) => {
  for (let length = 1; length < ca.trim().length; length++) {
    assert.throws(() => connect(t, { ca: ca + ca.slice(0, length), token }), /The CA .* cut short/);
  }
});

test("a CA file that is a pipe is read once", async (t) => {
  const pipe = (process.env.LANDFALL_CA = `${dir}/piped-ca.crt`);
  execFileSync("mkfifo", [pipe]);
  t.after(() => rmSync(pipe));
  spawn("sh", ["-c", 'printf %s "$1" > "$0"', pipe, String(ca)]);
  const landfall = connect(t, { token });
  delete process.env.LANDFALL_CA;

  await assert.doesNotReject(landfall.listCollections());
});

test("a token file that is a pipe is read once", async (t) => {
  const pipe = (process.env.LANDFALL_TOKEN_FILE = `${dir}/piped.token`);
  execFileSync("mkfifo", [pipe]);
  t.after(() => rmSync(pipe));
  spawn("sh", ["-c", 'printf %s "$1" > "$0"', pipe, String(token)]);
  const landfall = new Landfall([`127.0.0.1:${port}`, `localhost:${port}`], { ca });
  t.after(() => landfall.close());
  delete process.env.LANDFALL_TOKEN_FILE;

  await assert.doesNotReject(Promise.all([landfall.listCollections(), landfall.listCollections()]));
});

test("a token file may be missing for a while, once it has been read", async (t) => {
  const tokenFile = (process.env.LANDFALL_TOKEN_FILE = `${dir}/changing.token`);
  const landfall = connect(t, { ca });
  delete process.env.LANDFALL_TOKEN_FILE;

  await assert.rejects(landfall.listCollections(), { code: status.UNAUTHENTICATED });
  writeFileSync(tokenFile, token);
  await landfall.listCollections();
  rmSync(tokenFile);
  await assert.doesNotReject(landfall.listCollections());
});

const wrong: Record<string, Options> = {
  "no TLS": {},
  "no token": { ca },
  "another cluster's token": { ca, token: file("stranger/admin.token") },
  "a token with a line break": { ca, token: `${token.trim()}\n${token}` },
  "another cluster's authority": { ca: file("stranger/ca.crt"), token },
  "the system's authorities": { token },
};
for (const [mistake, options] of Object.entries(wrong)) {
  test(`${mistake} is refused, not left pending, and no secret is repeated`, async (t) => {
    const booking = connect(t, options).transact("refused", (tx) => tx.put("orders", "k", 3n));
    await assert.rejects(booking, { code: status.UNAUTHENTICATED, message: /^(?!.*eyJ)/s });
  });
}

for (const variable of ["LANDFALL_CA", "LANDFALL_TOKEN_FILE"]) {
  test(`a token in ${variable} is not repeated`, async (t) => {
    process.env[variable] = token;
    t.after(() => delete process.env[variable]);
    const listing = async () => connect(t, variable === "LANDFALL_CA" ? { token } : { ca }).listCollections();
    await assert.rejects(listing, (error) => !inspect(error).includes("eyJ"));
  });
}
