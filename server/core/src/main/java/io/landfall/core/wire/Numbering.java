package io.landfall.core.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Finds the kinds of one family by their numbers, which may have gaps.
public final class Numbering<E extends Numbered> {
    private final @Nullable E[] byNumber;

    private Numbering(E[] kinds) {
        int highest = Arrays.stream(kinds).mapToInt(Numbered::number).max().orElse(-1);
        byNumber = Arrays.copyOf(kinds, highest + 1);
        Arrays.fill(byNumber, null);
        for (E kind : kinds) {
            if (byNumber[kind.number()] != null) {
                throw new IllegalArgumentException(kind + " has the number of " + byNumber[kind.number()]);
            }
            byNumber[kind.number()] = kind;
        }
    }

    /// Throws if two kinds share a number.
    public static <E extends Numbered> Numbering<E> of(E[] kinds) {
        return new Numbering<>(kinds);
    }

    public @Nullable E find(int number) {
        return number < byNumber.length ? byNumber[number] : null;
    }
}
