package io.landfall.client;

import com.google.protobuf.ByteString;
import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Delete;
import io.landfall.api.Entry;
import io.landfall.api.Put;

/** What a {@link Draft} does to one key. */
sealed interface DraftAction {
    /** Writes the fields of an {@link Action}. */
    void write(String key, FieldWriter out);

    /** Call after {@link #write}. Protobuf merges this into the message that that wrote. */
    default void writeCancelExpiry(FieldWriter out) {
        int rest;
        if (this instanceof DeleteKey) {
            rest = out.begin(Action.DELETE_FIELD_NUMBER);
            out.unsigned(Delete.CANCEL_EXPIRY_FIELD_NUMBER, 1);
        } else if (this instanceof AddInt) {
            rest = out.begin(Action.ADD_FIELD_NUMBER);
            out.unsigned(Add.CANCEL_EXPIRY_FIELD_NUMBER, 1);
        } else {
            rest = out.begin(Action.PUT_FIELD_NUMBER);
            out.unsigned(Put.CANCEL_EXPIRY_FIELD_NUMBER, 1);
        }
        out.end(rest);
    }

    /** What a node needs to know of it, once another has replaced it. */
    default Action.Builder asReplaced() {
        return Action.newBuilder().setPut(Put.getDefaultInstance());
    }

    /** What the key would then hold. */
    Entry applyTo(Entry.Builder entry);

    /** About how many bytes its value takes. */
    default int valueBytes() {
        return Long.BYTES;
    }

    /** The message that is begun must be ended. */
    private static int beginPut(String key, FieldWriter out) {
        int put = out.begin(Action.PUT_FIELD_NUMBER);
        out.text(Put.KEY_FIELD_NUMBER, key);
        return put;
    }

    record PutText(String text) implements DraftAction {
        @Override
        public void write(String key, FieldWriter out) {
            int put = beginPut(key, out);
            out.text(Put.TEXT_FIELD_NUMBER, text);
            out.end(put);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return entry.setText(text).build();
        }

        @Override
        public int valueBytes() {
            return text.length();
        }
    }

    final class PutBytes implements DraftAction {
        private final byte[] bytes;

        PutBytes(byte[] bytes) {
            this.bytes = bytes.clone();
        }

        @Override
        public void write(String key, FieldWriter out) {
            int put = beginPut(key, out);
            out.bytes(Put.BYTES_FIELD_NUMBER, bytes);
            out.end(put);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return entry.setBytes(ByteString.copyFrom(bytes)).build();
        }

        @Override
        public int valueBytes() {
            return bytes.length;
        }
    }

    record PutInt(long integer) implements DraftAction {
        @Override
        public void write(String key, FieldWriter out) {
            int put = beginPut(key, out);
            out.signed(Put.INT_FIELD_NUMBER, integer);
            out.end(put);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return entry.setInt(integer).build();
        }
    }

    /** Protobuf merges two messages in one field, so the expiry follows as a put of its own. */
    record Expiring(DraftAction put, Expiry expiry) implements DraftAction {
        @Override
        public void write(String key, FieldWriter out) {
            put.write(key, out);
            int rest = out.begin(Action.PUT_FIELD_NUMBER);
            expiry.write(out);
            out.end(rest);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return put.applyTo(entry.setExpiry(expiry.undated()));
        }

        @Override
        public Action.Builder asReplaced() {
            return Action.newBuilder()
                    .setPut(Put.newBuilder().addAllOnExpiry(expiry.undated().getOnExpiryList()));
        }

        @Override
        public int valueBytes() {
            return put.valueBytes();
        }
    }

    record DeleteKey() implements DraftAction {
        @Override
        public void write(String key, FieldWriter out) {
            int delete = out.begin(Action.DELETE_FIELD_NUMBER);
            out.text(Delete.KEY_FIELD_NUMBER, key);
            out.end(delete);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return Entry.newBuilder().setKey(entry.getKey()).build();
        }

        @Override
        public Action.Builder asReplaced() {
            return Action.newBuilder().setDelete(Delete.getDefaultInstance());
        }
    }

    /** Its delta includes those of the key's earlier adds. A bound that is not given is the extreme of {@code long}. */
    record AddInt(long delta, long min, long max) implements DraftAction {
        boolean isBounded() {
            return min != Long.MIN_VALUE || max != Long.MAX_VALUE;
        }

        @Override
        public Action.Builder asReplaced() {
            Add.Builder add = Add.newBuilder().setDelta(delta);
            if (min != Long.MIN_VALUE) {
                add.setMin(min);
            }
            return Action.newBuilder().setAdd(max == Long.MAX_VALUE ? add : add.setMax(max));
        }

        @Override
        public void write(String key, FieldWriter out) {
            int add = out.begin(Action.ADD_FIELD_NUMBER);
            out.text(Add.KEY_FIELD_NUMBER, key);
            out.signed(Add.DELTA_FIELD_NUMBER, delta);
            if (min != Long.MIN_VALUE) {
                out.signed(Add.MIN_FIELD_NUMBER, min);
            }
            if (max != Long.MAX_VALUE) {
                out.signed(Add.MAX_FIELD_NUMBER, max);
            }
            out.end(add);
        }

        @Override
        public Entry applyTo(Entry.Builder entry) {
            return entry.setInt(Math.addExact(ReadingDraft.asInt(entry.build()), delta))
                    .build();
        }
    }
}
