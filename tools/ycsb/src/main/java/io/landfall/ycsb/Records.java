package io.landfall.ycsb;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;

/// A record as one value: each field's name and then its bytes, both with their lengths before them.
final class Records {
    private Records() {}

    static Map<String, byte[]> toBytes(Map<String, ByteIterator> fields) {
        Map<String, byte[]> bytes = new HashMap<>();
        fields.forEach((name, value) -> bytes.put(name, value.toArray()));
        return bytes;
    }

    static byte[] encode(Map<String, byte[]> fields) {
        int size = 0;
        for (var field : fields.entrySet()) {
            size += CodedOutputStream.computeStringSizeNoTag(field.getKey())
                    + CodedOutputStream.computeByteArraySizeNoTag(field.getValue());
        }
        byte[] record = new byte[size];
        CodedOutputStream out = CodedOutputStream.newInstance(record);
        try {
            for (var field : fields.entrySet()) {
                out.writeStringNoTag(field.getKey());
                out.writeByteArrayNoTag(field.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return record;
    }

    /// @param wanted null for all fields
    @SuppressWarnings("NonApiType")
    static HashMap<String, ByteIterator> decode(ByteString record, @Nullable Set<String> wanted) {
        HashMap<String, ByteIterator> fields = new HashMap<>();
        CodedInputStream in = record.newCodedInput();
        try {
            while (!in.isAtEnd()) {
                String name = in.readString();
                byte[] value = in.readByteArray();
                if (wanted == null || wanted.contains(name)) {
                    fields.put(name, new ByteArrayByteIterator(value));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return fields;
    }
}
