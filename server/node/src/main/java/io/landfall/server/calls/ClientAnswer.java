package io.landfall.server.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.landfall.api.Answer;
import io.landfall.api.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;

/// An [Answer] on its way from a gateway to the API.
public sealed interface ClientAnswer {
    /// The answer to a read or a scan of keys that do not expire, or the commit of the caller's own submit. It holds
    /// nothing but what its call named, so whoever may make the call may see all of it.
    record Encoded(long tag, Answer.ResponseCase kind, ByteString encoding) implements ClientAnswer {
        @Override
        public Answer message() {
            try {
                return Answer.parseFrom(reader());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /// The encoding of its response alone.
        public ByteString response() {
            CodedInputStream in = reader();
            try {
                for (int field; WireFormat.getTagFieldNumber(field = in.readTag()) != kind.getNumber(); ) {
                    in.skipField(field);
                }
                return in.readBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public int length() {
            return encoding.size();
        }

        private CodedInputStream reader() {
            CodedInputStream in = encoding.newCodedInput();
            in.enableAliasing(true);
            return in;
        }
    }

    record Built(Answer message) implements ClientAnswer {
        @Override
        public long tag() {
            return message.getTag();
        }

        @Override
        public Answer.ResponseCase kind() {
            return message.getResponseCase();
        }

        @Override
        public int length() {
            return message.getSerializedSize();
        }

        @Override
        public ByteString encoding() {
            return message.toByteString();
        }
    }

    static ClientAnswer failed(long tag, Failure failure) {
        return new Built(Answer.newBuilder().setTag(tag).setFailure(failure).build());
    }

    long tag();

    Answer.ResponseCase kind();

    /// As protobuf objects, which an encoded answer pays for each time.
    Answer message();

    int length();

    ByteString encoding();
}
