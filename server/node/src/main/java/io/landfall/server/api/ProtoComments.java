package io.landfall.server.api;

import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.SourceCodeInfo;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Message;
import io.landfall.api.LandfallProto;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The comments of the `.proto` files. Generated classes leave them out, so the build saves them beside those.
final class ProtoComments {
    private final Map<String, String> byFullName = new HashMap<>();

    ProtoComments() {
        try {
            byte[] saved = Resources.toByteArray(Resources.getResource(LandfallProto.class, "/landfall.binpb"));
            for (FileDescriptorProto file : FileDescriptorSet.parseFrom(saved).getFileList()) {
                for (SourceCodeInfo.Location location : file.getSourceCodeInfo().getLocationList()) {
                    if (location.hasLeadingComments()) {
                        String text = location.getLeadingComments().strip().replace("\n ", "\n");
                        byFullName.put(nameAt(location.getPathList(), file), text);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Empty if it has none.
    String of(GenericDescriptor element) {
        return byFullName.getOrDefault(element.getFullName(), "");
    }

    /// A path leads from the file to an element, by a field's number and an index at each step. Empty if that is
    /// something without a name, such as an import.
    private static String nameAt(List<Integer> path, FileDescriptorProto file) {
        StringBuilder name = new StringBuilder(file.getPackage());
        Message element = file;
        for (int step = 0; step < path.size(); step += 2) {
            FieldDescriptor field = element.getDescriptorForType().findFieldByNumber(path.get(step));
            if (step + 1 == path.size()
                    || !field.isRepeated()
                    || !(element.getRepeatedField(field, path.get(step + 1)) instanceof Message inner)
                    || inner.getDescriptorForType().findFieldByName("name") == null) {
                return "";
            }
            element = inner;
            name.append('.').append(inner.getField(inner.getDescriptorForType().findFieldByName("name")));
        }
        return name.toString();
    }
}
