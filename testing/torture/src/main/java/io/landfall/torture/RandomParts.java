package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.check;
import static io.landfall.torture.Requests.delete;
import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.put;
import static io.landfall.torture.Requests.read;

import com.google.protobuf.ByteString;
import io.landfall.api.Action;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.Turn;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// Makes one client's parts. They are of every kind, and on so few keys that clients collide.
final class RandomParts {
    private static final int COUNTERS = 4;
    private static final int ACCOUNTS = 30;
    private static final int SEATS = 12;

    private final Recorder recorder;
    private final RandomGenerator random;
    private final Turn turn;

    RandomParts(Recorder recorder, RandomGenerator random, String name) {
        this.recorder = recorder;
        this.random = random;
        turn = Turn.newBuilder()
                .setName(name)
                .setSinceMicros(System.currentTimeMillis() * 1000)
                .setDatedByPing(true)
                .build();
    }

    long sinceMicros() {
        return turn.getSinceMicros();
    }

    static String counter(RandomGenerator random) {
        return "count/" + random.nextInt(COUNTERS);
    }

    static String account(RandomGenerator random) {
        return "owed/" + random.nextInt(ACCOUNTS);
    }

    /// The last two sort one way as UTF-8 and the other way as UTF-16.
    static String item(RandomGenerator random) {
        return "item/" + List.of("a", "b", "\uFF21", "\uD83D\uDE9A").get(random.nextInt(4)) + random.nextInt(8);
    }

    /// @param strict a collection where half the parts depend on all of it; elsewhere that would stifle the rest
    Part make(String collection, boolean strict, String id) {
        Part.Builder part = part(collection);
        if (random.nextInt(100) < (strict ? 50 : 1)) {
            Call.Builder call = read(collection, counter(random));
            if (random.nextInt(3) == 0) {
                call.getReadBuilder().setTurn(turn.toBuilder().setWhole(true));
            }
            part.setRevision(recorder.ask(call).heard().getRead().getRevision());
            return (random.nextInt(4) == 0 ? part : part.addActions(add(counter(random), 1))).build();
        }
        do {
            Part more = oneKey(part(collection), id).build();
            if (Collections.disjoint(keys(more), keys(part.build()))) {
                part.mergeFrom(more);
            }
        } while (random.nextInt(4) == 0);
        return part.build();
    }

    private Part.Builder oneKey(Part.Builder part, String id) {
        int dice = random.nextInt(100);
        if (dice < 25) {
            return part.addActions(add(counter(random), random.nextInt(1, 100)));
        } else if (dice < 45) {
            return part.addActions(add(
                    "seats/" + random.nextInt(2), random.nextLong(1, 4) * (random.nextBoolean() ? 1 : -1), 0, SEATS));
        } else if (dice < 65) {
            Entry owed = readAndCheck(part, account(random));
            return part.addActions(put(owed.getKey(), owed.getInt() + 1));
        } else if (dice < 75) {
            return part.mergeFrom(insert(part.getCollection(), "order/" + id, text(id)));
        } else if (dice < 83) {
            Entry item = readAndCheck(part, item(random));
            return part.addActions(item.getRevision() == 0 ? put(item.getKey(), text(id)) : delete(item.getKey()));
        } else if (dice < 93) {
            var _ = readAndCheck(part, random.nextBoolean() ? account(random) : item(random));
            return part;
        }
        return part.addActions(blind(id));
    }

    /// No check protects these. They also make adds meet text, bytes and the end of 64 bits.
    private Action blind(String id) {
        return switch (random.nextInt(6)) {
            case 0 -> put(item(random), text(id));
            case 1 ->
                Action.newBuilder()
                        .setPut(Put.newBuilder().setKey(item(random)).setBytes(ByteString.copyFromUtf8(text(id))))
                        .build();
            case 2 -> delete(item(random));
            case 3 -> add(item(random), 1);
            case 4 -> put("seats/" + random.nextInt(2), SEATS / 2);
            default -> add("huge", Long.MAX_VALUE / 2 * (random.nextBoolean() ? 1 : -1));
        };
    }

    /// Half are longer than a leader loads at first.
    private static String text(String id) {
        return id.hashCode() % 2 == 0 ? id : id + ".".repeat(600);
    }

    /// If the read fails, the key is taken to be absent, which the check then tests. Half are tentative, and most of
    /// those take a turn as the clients' do, so that they start from staged values.
    private Entry readAndCheck(Part.Builder part, String key) {
        Call.Builder call = read(part.getCollection(), key);
        boolean tentative = random.nextBoolean();
        call.getReadBuilder().setTentative(tentative);
        if (random.nextInt(3) < (tentative ? 2 : 1)) {
            call.getReadBuilder().setTurn(turn);
        }
        Entry entry = recorder.ask(call).heard().getRead().getEntriesList().stream()
                .findFirst()
                .orElse(Entry.newBuilder().setKey(key).build());
        part.addChecks(check(key, entry.getRevision()));
        return entry;
    }

    private static List<String> keys(Part part) {
        return Stream.concat(
                        part.getChecksList().stream().map(Check::getKey),
                        part.getActionsList().stream()
                                .map(action -> action.getPut().getKey()
                                        + action.getDelete().getKey()
                                        + action.getAdd().getKey()))
                .toList();
    }
}
