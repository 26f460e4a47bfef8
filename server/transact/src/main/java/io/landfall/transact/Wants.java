package io.landfall.transact;

import io.landfall.api.Action;
import io.landfall.api.Check;
import io.landfall.api.Finish;
import io.landfall.api.Part;
import io.landfall.transact.Room.Use;
import io.landfall.transact.Room.Want;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The keys that a run has used, and so the next will most likely want.
final class Wants {
    /// Any further keys are contended for at their collections. Those that were read come first.
    private static final int MOST_KEYS = 128;

    private record Place(String collection, String key) {}

    private Wants() {}

    /// A key that it inserts is left out: rivals for that do not take turns, since only one can win.
    static List<Want> of(Finish finish, ReadSet reads) {
        Map<Place, Use> uses = new LinkedHashMap<>();
        // A function that did not return has not said what it would write.
        Use ofRead = finish.getEnding() == Finish.Ending.MISREAD ? Use.REWRITE : Use.CHECK;
        reads.reads().forEach(read -> uses.put(new Place(read.collection(), read.key()), ofRead));
        for (Part part : finish.getTransaction().getPartsList()) {
            if (part.getActionsCount() > 0) {
                uses.replace(new Place(part.getCollection(), ""), Use.REWRITE);
            }
            for (Check check : part.getChecksList()) {
                uses.putIfAbsent(new Place(part.getCollection(), check.getKey()), Use.CHECK);
            }
            for (Action action : part.getActionsList()) {
                uses.merge(
                        new Place(part.getCollection(), keyOf(action)),
                        action.hasAdd() ? Use.ADD : Use.PUT,
                        (_, _) -> Use.REWRITE);
            }
            part.getChecksList().stream()
                    .filter(Check::getInserts)
                    .forEach(insert -> uses.remove(new Place(part.getCollection(), insert.getKey())));
        }
        List<Want> wants = new ArrayList<>();
        uses.forEach((place, use) -> {
            if (wants.size() < MOST_KEYS) {
                wants.add(new Want(place.collection(), place.key(), use));
            }
        });
        return wants;
    }

    private static String keyOf(Action action) {
        return action.hasAdd()
                ? action.getAdd().getKey()
                : action.hasPut()
                        ? action.getPut().getKey()
                        : action.getDelete().getKey();
    }
}
