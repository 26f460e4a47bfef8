// Generates src/gen from the cluster's own .proto file, and the two of Google's that it imports.
import { execFileSync } from "node:child_process";
import { cpSync, rmSync } from "node:fs";

rmSync("build", { recursive: true, force: true });
cpSync("../../api/src/main/protobuf/landfall/v1/landfall.proto", "build/landfall/v1/landfall.proto");
for (const file of ["google/api/annotations.proto", "google/api/http.proto"]) {
  cpSync(`node_modules/google-proto-files/${file}`, `build/${file}`);
}
const template = {
  version: "v2",
  clean: true,
  plugins: [{ local: "protoc-gen-es", out: "src/gen", opt: ["target=ts", "import_extension=js"] }],
};
execFileSync("buf", ["generate", "build", "--template", JSON.stringify(template)], { stdio: "inherit" });
