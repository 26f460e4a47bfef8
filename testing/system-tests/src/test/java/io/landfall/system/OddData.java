package io.landfall.system;

import com.google.protobuf.ByteString;
import io.landfall.api.Action;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Draws keys, values and IDs near the sizes and shapes at which the stored form changes. Use it on one thread.
final class OddData {
    /// The first four sort differently if a byte is taken for an end, and some others in UTF-16 and in UTF-8.
    private static final List<String> LETTERS = List.of(
            "a",
            "b",
            "\0",
            "\u0001",
            "\u007f",
            "é",
            "\uffff",
            "\udbff\udfff",
            "\u2028",
            "\n",
            "\r",
            "\"",
            "\\",
            "/",
            "\ue000",
            "😀");

    private static final int HOT_KEYS = 12;
    private static final int RECENT_KEYS = 30;
    private static final int MOST_BYTES = 800_000;

    private final Random random;
    private final List<String> pool;
    private final List<String> recent = new ArrayList<>();

    /// All that have one `seed` draw from the same keys.
    OddData(long seed, int drawer) {
        random = new Random(seed);
        pool = Stream.generate(this::newKey)
                .limit(oneOf(60, 400, 3000))
                .distinct()
                .toList();
        random.setSeed(random.nextLong() + drawer);
    }

    Random random() {
        return random;
    }

    String key() {
        return pool.get(random.nextInt(random.nextInt(4) == 0 ? HOT_KEYS : pool.size()));
    }

    /// Up to three letters with which some key begins.
    String beginning() {
        String key = key();
        int letters = Math.min(key.codePointCount(0, key.length()), between(1, 3));
        return key.substring(0, key.offsetByCodePoints(0, letters));
    }

    Transaction transaction(List<String> collections) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id());
        List<String> shuffled = new ArrayList<>(collections);
        Collections.shuffle(shuffled, random);
        int bytes = 0;
        for (String collection : shuffled.subList(0, oneOf(1, 1, 2, 3))) {
            Map<String, Action> byKey = new LinkedHashMap<>();
            for (int left = oneOf(1, 1, 2, 5, 20, random.nextInt(10) == 0 ? 300 : 3); left > 0; left--) {
                boolean adds = random.nextInt(30) == 0;
                String key = adds ? "n" + beginning() : keyToWrite(transaction.getId());
                Action action = adds ? add(key) : write(key);
                if (bytes + action.getSerializedSize() > MOST_BYTES) {
                    action = delete(key);
                }
                bytes += action.getSerializedSize();
                byKey.put(key, action);
            }
            transaction.addPartsBuilder().setCollection(collection).addAllActions(byKey.values());
        }
        return transaction.build();
    }

    /// A key that holds its writer's ID is stored without it, and one that was just written may be in no save yet.
    private String keyToWrite(String id) {
        int kind = random.nextInt(100);
        String key = kind < 15 && !recent.isEmpty()
                ? recent.get(random.nextInt(recent.size()))
                : kind < 21 ? (random.nextBoolean() ? "" : "x/") + id + (random.nextBoolean() ? "" : "/y") : key();
        recent.add(key);
        if (recent.size() > RECENT_KEYS) {
            recent.removeFirst();
        }
        return key;
    }

    private Action add(String key) {
        Action.Builder action = Action.newBuilder();
        action.getAddBuilder().setKey(key).setDelta(between(-5, 5));
        return action.build();
    }

    private static Action delete(String key) {
        Action.Builder action = Action.newBuilder();
        action.getDeleteBuilder().setKey(key);
        return action.build();
    }

    private Action write(String key) {
        if (random.nextInt(3) == 0) {
            return delete(key);
        }
        Put.Builder put = Put.newBuilder().setKey(key);
        int kind = random.nextInt(10);
        if (kind == 0) {
            long[] numbers = {0, -1, Long.MAX_VALUE, Long.MIN_VALUE, between(-999, 999)};
            put.setInt(numbers[random.nextInt(numbers.length)]);
        } else {
            byte[] bytes = new byte[valueBytes()];
            random.nextBytes(bytes);
            if (kind < 6) {
                put.setBytes(ByteString.copyFrom(bytes));
            } else {
                put.setText(HexFormat.of().formatHex(bytes).substring(0, bytes.length));
            }
        }
        return Action.newBuilder().setPut(put).build();
    }

    private int valueBytes() {
        return random.nextInt(50) == 0
                ? oneOf(between(16_000, 16_500), between(130_900, 131_200), between(20_000, 300_000))
                : oneOf(0, 1, 47, 48, 49, between(0, 100), between(200, 260), between(440, 520), between(500, 5000));
    }

    private String id() {
        UUID uuid = new UUID(random.nextLong(), random.nextLong());
        String hex = uuid.toString().replace("-", "");
        return switch (random.nextInt(7)) {
            case 0 -> hex;
            case 1 -> hex.toUpperCase(Locale.ROOT);
            case 2 -> uuid.toString();
            case 3 -> hex.substring(0, between(14, 31));
            case 4 -> "é😀" + hex;
            case 5 -> hex.repeat(8).substring(0, oneOf(36, 72, 200, 255, 256));
            default -> hex.substring(0, 8) + "-" + hex.substring(8) + "abc";
        };
    }

    private String newKey() {
        int kind = random.nextInt(10);
        if (kind < 5) {
            return letters(4, between(1, 6));
        } else if (kind < 8) {
            return letters(LETTERS.size(), between(1, 5));
        } else if (kind < 9) {
            return "L".repeat(oneOf(500, 508, 1019, 1020)) + letters(4, between(0, 4));
        }
        // These have one hash code.
        return Stream.generate(() -> random.nextBoolean() ? "Aa" : "BB")
                .limit(3)
                .collect(Collectors.joining());
    }

    private String letters(int alphabet, int count) {
        return random.ints(count, 0, alphabet).mapToObj(LETTERS::get).collect(Collectors.joining());
    }

    int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
