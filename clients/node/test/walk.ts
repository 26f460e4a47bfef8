// A real node's side of `transact`, in a process that all scripted nodes share. ScriptedWalk.java describes it.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { create, fromBinary, fromJson, type JsonValue, toBinary } from "@bufbuild/protobuf";
import { type Answer, AnswerSchema, type Call, CallSchema, Finish_Ending } from "../src/gen/landfall/v1/landfall_pb.js";

const walk = spawn("./landfall", ["java", "clients/ScriptedWalk.java"], {
  cwd: new URL("../../../..", import.meta.url),
  stdio: ["pipe", "pipe", "inherit"],
});
const lines = createInterface({ input: walk.stdout })[Symbol.asyncIterator]();
let numbers = 0;
walk.stdin.on("error", () => {}); // A call may still be under way when the tests end.
after(() => void walk.stdin.end());

async function tell(number: number, message: Uint8Array): Promise<[string, Buffer]> {
  walk.stdin.write(`${number} ${Buffer.from(message).toString("hex")}\n`);
  const [kind = "", encoded = ""] = String((await lines.next()).value).split(" ");
  return [kind, Buffer.from(encoded, "hex")];
}

/** Answers a call from a script, which is asked for the steps of a finish, and not for the finish itself. */
export async function served(call: Call, script: (step: Call) => JsonValue): Promise<Answer> {
  const { request, tag } = call;
  if (request.case !== "transact" && !(request.case === "read" && request.value.run)) {
    return { ...fromJson(AnswerSchema, script(call)), tag };
  }
  const number = numbers++;
  let [kind, message] = await tell(number, toBinary(CallSchema, call));
  while (kind === "step") {
    const answer = fromJson(AnswerSchema, script(fromBinary(CallSchema, message)));
    [kind, message] = await tell(number, toBinary(AnswerSchema, answer));
  }
  return { ...fromBinary(AnswerSchema, message), tag };
}

// No test's deadline is to be spent on its start.
const value = { run: { name: "b" }, callId: 1, ending: Finish_Ending.MISREAD };
await served(create(CallSchema, { request: { case: "transact", value } }), () => ({}));
