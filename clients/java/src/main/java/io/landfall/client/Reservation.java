package io.landfall.client;

import io.landfall.api.Entry;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a reservation's key holds, in every client, such as {@code reserved 2 of lane/7}. */
record Reservation(long amount, String counter) {
    private static final Pattern TEXT = Pattern.compile("reserved ([1-9][0-9]{0,18}) of (.+)", Pattern.DOTALL);

    Reservation {
        if (amount <= 0) {
            throw new IllegalArgumentException("The amount must be more than 0.");
        }
    }

    /** Null if the key is absent. */
    static @Nullable Reservation in(Entry entry) {
        Reservation held = parse(entry.getText());
        if (held == null && entry.getValueCase() != Entry.ValueCase.VALUE_NOT_SET) {
            throw new IllegalStateException(entry.getKey() + " does not hold a reservation.");
        }
        return held;
    }

    /** Null for any other text. */
    static @Nullable Reservation parse(String text) {
        Matcher words = TEXT.matcher(text);
        return words.matches() ? new Reservation(Long.parseLong(words.group(1)), words.group(2)) : null;
    }

    String text() {
        return "reserved " + amount + " of " + counter;
    }
}
