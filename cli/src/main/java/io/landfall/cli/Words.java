package io.landfall.cli;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Before;
import io.landfall.api.Closure;
import io.landfall.api.Entry;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.KeyExpiry;
import io.landfall.api.PartOutcome;
import io.landfall.api.Put;
import io.landfall.api.Reason;
import io.landfall.api.Write;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/// The API's values, for people.
final class Words {
    private Words() {}

    static String of(Entry entry) {
        return valueOf(entry) + (entry.hasExpiry() ? of(entry.getExpiry()) : "");
    }

    private static String valueOf(Entry entry) {
        return switch (entry.getValueCase()) {
            case TEXT -> text(entry.getText());
            case BYTES -> bytes(entry.getBytes());
            case INT -> Long.toString(entry.getInt());
            case VALUE_NOT_SET -> "(absent)";
        };
    }

    static String of(Write write) {
        return valueOf(write) + expiryOf(write);
    }

    private static String valueOf(Write write) {
        return switch (write.getValueCase()) {
            case TEXT -> text(write.getText());
            case BYTES -> bytes(write.getBytes());
            case INT -> Long.toString(write.getInt());
            case DELETED, VALUE_NOT_SET -> "(deleted)";
        };
    }

    /// With what was added, or what the key held before.
    static String withCause(Write write) {
        if (write.hasDelta()) {
            return valueOf(write) + " (" + (write.getDelta() < 0 ? "" : "+") + write.getDelta() + ")";
        }
        Before before = write.getBefore();
        return valueOf(write)
                + switch (before.getValueCase()) {
                    case TEXT -> " (was " + text(before.getText()) + ")";
                    case BYTES -> " (was " + bytes(before.getBytes()) + ")";
                    case INT -> " (was " + before.getInt() + ")";
                    case ABSENT -> " (was absent)";
                    case VALUE_NOT_SET -> "";
                }
                + expiryOf(write);
    }

    static String of(Action action) {
        boolean cancels = action.getPut().getCancelExpiry()
                || action.getDelete().getCancelExpiry()
                || action.getAdd().getCancelExpiry();
        return writeOf(action) + (cancels ? ", cancel its expiry" : "");
    }

    private static String writeOf(Action action) {
        Add add = action.getAdd();
        return switch (action.getKindCase()) {
            case PUT -> "put " + action.getPut().getKey() + " = " + of(action.getPut()) + expiry(action.getPut());
            case DELETE -> "delete " + action.getDelete().getKey();
            case ADD ->
                "add " + add.getDelta() + " to " + add.getKey() + (add.hasMin() ? ", min " + add.getMin() : "")
                        + (add.hasMax() ? ", max " + add.getMax() : "");
            case KIND_NOT_SET -> "?";
        };
    }

    static String of(Closure closure) {
        return switch (closure.getByCase()) {
            case ACKNOWLEDGED ->
                ("acknowledged " + (closure.getAcknowledged().isEmpty() ? "" : text(closure.getAcknowledged())))
                        .strip();
            case REPAIR -> "repaired by " + closure.getRepair();
            case BY_NOT_SET -> "open";
        };
    }

    static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /// Why the part did not land, or "".
    static String why(PartOutcome part) {
        return part.getReason() == Reason.REASON_UNSPECIFIED
                ? ""
                : of(part.getReason()) + (part.getKey().isEmpty() ? "" : " at " + part.getKey());
    }

    /// Stored data must not be able to drive a terminal, break a table, hide, or turn its neighbours round.
    static String printable(String text) {
        StringBuilder safe = new StringBuilder();
        text.codePoints().forEach(next -> {
            switch (Character.getType(next)) {
                case Character.CONTROL -> safe.append("\\x%02x".formatted(next));
                case Character.FORMAT, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR ->
                    Character.toString(next).chars().forEach(unit -> safe.append("\\u%04x".formatted(unit)));
                default -> safe.appendCodePoint(next);
            }
        });
        return safe.toString();
    }

    private static String of(Put put) {
        return switch (put.getValueCase()) {
            case TEXT -> text(put.getText());
            case BYTES -> bytes(put.getBytes());
            case INT, VALUE_NOT_SET -> Long.toString(put.getInt());
        };
    }

    private static String expiry(Put put) {
        return (put.hasTtl() ? ", ttl " + Durations.toString(put.getTtl()) : "") + onExpiry(put.getOnExpiryList());
    }

    private static String expiryOf(Write write) {
        return write.hasExpiry() ? of(write.getExpiry()) : "";
    }

    private static String of(KeyExpiry expiry) {
        return ", ttl " + Durations.toString(expiry.getTtl())
                + (expiry.hasDeadline() ? ", due " + Timestamps.toString(expiry.getDeadline()) : "")
                + onExpiry(expiry.getOnExpiryList())
                + (expiry.getWithheldAdds() == 0
                        ? ""
                        : ", on expiry " + expiry.getWithheldAdds() + " more that this token may not read");
    }

    private static String onExpiry(List<ExpiryAdd> adds) {
        StringBuilder words = new StringBuilder();
        for (ExpiryAdd add : adds) {
            words.append(", on expiry add " + add.getDelta() + " to " + add.getKey())
                    .append(add.getCollection().isEmpty() ? "" : " in " + add.getCollection());
        }
        return words.toString();
    }

    private static String text(String text) {
        return '"' + text + '"';
    }

    private static String bytes(ByteString bytes) {
        return "base64:" + Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
