package io.landfall.server.calls;

import static java.util.Objects.requireNonNull;

import io.landfall.api.Entry;
import io.landfall.api.KeyExpiry;
import io.landfall.api.Put;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Change;
import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.KeyState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/// Turns the timers of one collection into the API's form.
///
/// @param clockOriginMillis as in [ToGateway.KeyStates]. With 0 no deadline is shown
record ExpiryMapper(Catalog catalog, long clockOriginMillis) {
    static Stream<DatedTimer> timersOf(Stream<KeyState> states) {
        return states.map(KeyState::expiry).filter(Objects::nonNull);
    }

    static Stream<DatedTimer> timersSetBy(Stream<List<Change.Write>> commits) {
        return commits.flatMap(List::stream).map(Change.Write::timer).filter(Objects::nonNull);
    }

    /// Whether the catalog is new enough for the collections that they add to.
    static boolean canName(Stream<DatedTimer> timers, Catalog catalog) {
        return timers.flatMap(timer -> timer.timer().adds().stream())
                .allMatch(add -> catalog.group(add.collection()) != null || catalog.isDropped(add.collection()));
    }

    KeyExpiry of(DatedTimer timer) {
        Put put = OutcomeMapper.expiry(timer.timer(), this::nameUnlessDropped);
        KeyExpiry.Builder expiry = KeyExpiry.newBuilder().setTtl(put.getTtl()).addAllOnExpiry(put.getOnExpiryList());
        if (clockOriginMillis != 0) {
            expiry.setDeadline(OutcomeMapper.time(Math.max(0, clockOriginMillis + timer.deadlineMillis())));
        }
        return expiry.build();
    }

    /// @param states one for each entry
    void addTo(List<Entry.Builder> entries, List<KeyState> states) {
        for (int i = 0; i < states.size(); i++) {
            if (states.get(i).expiry() instanceof DatedTimer timer) {
                entries.get(i).setExpiry(of(timer));
            }
        }
    }

    private String nameUnlessDropped(int group) {
        return catalog.isDropped(group) || catalog.group(group) == null
                ? ""
                : requireNonNull(catalog.group(group)).name();
    }
}
