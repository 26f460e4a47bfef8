package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/// Which of a collection's revisions, or of a feed's positions, are in a cut. Transactions that do not conflict commit
/// in any order, so a few that are in the cut may follow some that are not.
///
/// @param through all up to and including this one are in it
/// @param also the later ones that are in it, ascending
public record Included(long through, List<Long> also) {
    public static Included of(long through, Collection<Long> others) {
        return new Included(
                through,
                others.stream().filter(number -> number > through).sorted().toList());
    }

    public boolean has(long number) {
        return number <= through || Collections.binarySearch(also, number) >= 0;
    }

    public long last() {
        return also.isEmpty() ? through : also.getLast();
    }

    public void write(Encoder out) {
        out.number(through).list(also, (number, o) -> o.number(number - through));
    }

    public static Included read(Decoder in) {
        long through = in.number();
        return new Included(through, in.list(each -> through + each.number()));
    }
}
