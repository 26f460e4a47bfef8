// Generates src/gen from the cluster's own .proto file.
import { execFileSync } from "node:child_process";

const template = {
  version: "v2",
  clean: true,
  plugins: [{ local: "protoc-gen-es", out: "src/gen", opt: ["target=ts", "import_extension=js"] }],
};
const protos = "../../api/src/main/protobuf";
const only = ["--path", `${protos}/landfall/v1/landfall.proto`];
execFileSync("buf", ["generate", protos, ...only, "--template", JSON.stringify(template)], { stdio: "inherit" });
