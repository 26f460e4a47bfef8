"""The shipped .proto files, and the code that was generated from one of them."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from google.protobuf import descriptor_pb2, descriptor_pool

from landfall import FateState, PartState, Reason
from landfall.v1 import landfall_pb2 as pb

PROTOS = Path(__file__).parents[3] / "api/src/main/protobuf"


def shapes(messages):
    for message in messages:
        yield from shapes(message.nested_types)
        for field in message.fields:
            yield field.full_name, field.number, field.type, field.has_presence


class ProtosTest(unittest.TestCase):
    def test_they_compile_as_they_are_and_the_client_agrees_with_them(self):
        files = [str(file.relative_to(PROTOS)) for file in PROTOS.rglob("*.proto")]
        with tempfile.TemporaryDirectory() as out:
            outputs = [f"--python_out={out}", f"--descriptor_set_out={out}/all", "--include_imports"]
            subprocess.run([sys.executable, "-m", "grpc_tools.protoc", "-I.", *outputs, *files], cwd=PROTOS, check=True)
            subprocess.run([sys.executable, "-E", "-c", "import landfall.v1.admin_pb2"], cwd=out, check=True)
            compiled = descriptor_pb2.FileDescriptorSet.FromString(Path(out, "all").read_bytes())
        pool = descriptor_pool.DescriptorPool()
        for file in compiled.file:
            pool.Add(file)
        current = set(shapes(pool.FindFileByName(pb.DESCRIPTOR.name).message_types_by_name.values()))
        outdated = set(shapes(pb.DESCRIPTOR.message_types_by_name.values())) - current
        self.assertEqual(outdated, set(), "run clients/python/generate")

    def test_the_enums_have_every_generated_value(self):
        for own, generated in ((Reason, pb.Reason), (PartState, pb.PartOutcome.State), (FateState, pb.Fate.State)):
            self.assertEqual({each.value for each in own}, set(generated.values()))
