package io.landfall.client;

import io.landfall.api.Entry;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a reservation's key holds, in every client, such as {@code reserved 2 of lane/7}. */
record Reservation(long amount, String counter) {
    private static final Pattern TEXT = Pattern.compile("reserved ([1-9][0-9]{0,18}) of (.+)", Pattern.DOTALL);

    Reservation {
        if (amount <= 0) {
            throw new IllegalArgumentException("The amount must be more than 0.");
        }
    }

    static Reservation of(Entry entry) {
        Matcher text = TEXT.matcher(entry.getText());
        if (!text.matches()) {
            throw new IllegalStateException(entry.getKey() + " does not hold a reservation.");
        }
        return new Reservation(Long.parseLong(text.group(1)), text.group(2));
    }

    String text() {
        return "reserved " + amount + " of " + counter;
    }
}
