package io.landfall.server.api;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.landfall.api.ReadResponse;
import io.landfall.api.ScanResponse;
import java.io.IOException;
import java.io.UncheckedIOException;

/// A unary request or response that stays encoded while it passes through the API travels as an [Any]. Decoding a page
/// of 10,000 entries takes five times as long as encoding it, and only JSON needs that.
final class EncodedBodies {
    private EncodedBodies() {}

    static Any of(Message prototype, ByteString encoding) {
        return Any.newBuilder()
                .setTypeUrl("/" + prototype.getDescriptorForType().getFullName())
                .setValue(encoding)
                .build();
    }

    /// The response as objects of its own type.
    static Message decoded(Message response) {
        return response instanceof Any any
                ? parse(
                        any.is(ReadResponse.class)
                                ? ReadResponse.getDefaultInstance()
                                : ScanResponse.getDefaultInstance(),
                        any)
                : response;
    }

    /// A message that is the same on the wire. To an [Empty] every field is unknown, and so is kept as its bytes.
    static Message forGrpc(Message response) {
        return response instanceof Any any ? parse(Empty.getDefaultInstance(), any) : response;
    }

    /// Counts each item of a repeated field, and nothing within it.
    static int fields(Any body) {
        CodedInputStream in = body.getValue().newCodedInput();
        try {
            int count = 0;
            for (int tag; (tag = in.readTag()) != 0; count++) {
                in.skipField(tag);
            }
            return count;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Message parse(Message prototype, Any body) {
        CodedInputStream in = body.getValue().newCodedInput();
        in.enableAliasing(true);
        try {
            return prototype.getParserForType().parseFrom(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
