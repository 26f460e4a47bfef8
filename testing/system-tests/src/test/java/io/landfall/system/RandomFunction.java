package io.landfall.system;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A function of random steps on a few keys, and what those would do if each were a transaction of its own.
final class RandomFunction {
    private static final long HOUR_MILLIS = 3_600_000;

    /// @param amount what its expiry adds to the counter, or 0
    private record Held(String value, String counter, long amount) {
        static Held of(long integer) {
            return new Held("int:" + integer, "", 0);
        }
    }

    /// The steps that make the keys as the function finds them.
    final List<String> setUp = new ArrayList<>();

    final List<String> steps = new ArrayList<>();

    /// Why some step would be lost. If there is no such reason, it must commit.
    final Set<String> losses = new HashSet<>();

    /// Whether it does something that one transaction may refuse, though several would not.
    boolean mayThrow;

    private final Random random;
    private final String collection;
    private final String prefix;
    private final Map<String, Held> keys = new TreeMap<>();
    private final List<String> before;
    private final Map<String, String> lastWrites = new HashMap<>();
    private final Set<String> read = new HashSet<>();
    private final Set<String> bounded = new HashSet<>();

    /// The keys whose stored expiry a write has met unawares. To cancel it later in the function is good enough.
    private final Set<String> metUnawares = new HashSet<>();

    private final Set<String> cancelledLate = new HashSet<>();
    private final Set<String> withOwnExpiry = new HashSet<>();

    RandomFunction(long seed, String collection, String prefix) {
        random = new Random(seed);
        this.collection = collection;
        this.prefix = prefix;
        for (int i = 0; i < 2; i++) {
            String counter = prefix + "n/" + i;
            long integer = random.nextInt(4, 12);
            keys.put(counter, Held.of(integer));
            setUp.add(step("add", counter, integer, 0));
            if (random.nextBoolean()) {
                keys.put(prefix + "r/" + i, reservation(counter, 2));
                setUp.add(step("add", counter, 2, 0));
                setUp.add(step("reserve", prefix + "r/" + i, counter, 2, HOUR_MILLIS));
            }
        }
        before = entries();
        steps.add(step("put", prefix + "ran", "int:1"));
        keys.put(prefix + "ran", Held.of(1));
        for (int left = random.nextInt(2, 6); left > 0; left--) {
            addStep(prefix + "r/" + random.nextInt(2), prefix + "n/" + random.nextInt(3) / 2);
        }
        if (!cancelledLate.containsAll(metUnawares)) {
            losses.add("EXPIRY_PENDING");
        }
    }

    /// Whether it may be lost for a write that it cancelled only after a later one.
    boolean cancelsLate() {
        return !metUnawares.isEmpty();
    }

    List<String> before() {
        return before;
    }

    /// As a driver's `scan` gives them, without revisions.
    List<String> entries() {
        List<String> shown = new ArrayList<>();
        keys.forEach((key, held) ->
                shown.add(key + "=" + held.value + (held.amount == 0 ? "" : " " + held.counter + "+" + held.amount)));
        return shown;
    }

    private void addStep(String key, String counter) {
        int amount = random.nextInt(2, 4);
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> {
                long delta = random.nextInt(-4, 5);
                long min = random.nextBoolean() ? random.nextInt(6) : Long.MIN_VALUE;
                long max = random.nextBoolean() ? random.nextInt(7, 14) : Long.MAX_VALUE;
                steps.add(step("add", counter, delta, min, max));
                add(counter, delta, min, max);
            }
            case 3, 4, 5 -> {
                steps.add(step("reserve", key, counter, amount, HOUR_MILLIS));
                mayThrow |= "put".equals(lastWrites.get(key));
                if (keys.containsKey(key)) {
                    losses.addAll(List.of("DECLINED", "EXISTS"));
                }
                write(key, reservation(counter, amount), false);
                add(counter, -amount, 0, Long.MAX_VALUE);
            }
            case 6, 7 -> end(key, random.nextInt(3) == 0 ? "confirm" : "release");
            case 8 -> {
                steps.add(step("expire", key, HOUR_MILLIS, collection, counter, amount));
                write(key, new Held("int:1", counter, amount), perhapsCancel(key));
            }
            case 9 -> {
                boolean puts = random.nextBoolean();
                String written = random.nextInt(4) == 0 ? counter : key;
                steps.add(puts ? step("put", written, "int:7") : step("delete", written));
                write(written, puts ? Held.of(7) : null, perhapsCancel(written));
            }
            case 10 -> {
                String range = prefix + (random.nextInt(4) == 0 ? "n/" : "r/");
                steps.add(step("clear", range));
                List.of(range + 0, range + 1).forEach(each -> write(each, null, false));
            }
            default -> {
                steps.add(step("read", counter));
                if (lastWrites.getOrDefault(counter, "add").equals("add")) {
                    read.add(counter);
                }
            }
        }
    }

    private void end(String key, String verb) {
        steps.add(step(verb, key));
        Held held = keys.get(key);
        if (held == null) {
            if (verb.equals("confirm")) {
                losses.add("DECLINED");
            }
        } else if (held.value.startsWith("int:")) {
            mayThrow = true;
            losses.add("it is no reservation");
        } else {
            write(key, null, true);
            if (verb.equals("release")) {
                add(held.counter, held.amount, Long.MIN_VALUE, Long.MAX_VALUE);
            }
        }
    }

    private boolean perhapsCancel(String key) {
        if (random.nextBoolean()) {
            return false;
        }
        steps.add(step("cancel", key));
        cancelledLate.add(key);
        return true;
    }

    private void add(String counter, long delta, long min, long max) {
        mayThrow |= !lastWrites.getOrDefault(counter, "add").equals("add");
        long sum = Long.parseLong(keys.getOrDefault(counter, Held.of(0)).value.substring("int:".length())) + delta;
        if (sum < min || sum > max) {
            losses.add("OUT_OF_BOUNDS");
        }
        if (min != Long.MIN_VALUE || max != Long.MAX_VALUE) {
            bounded.add(counter);
        }
        keys.put(counter, Held.of(sum));
        lastWrites.put(counter, "add");
    }

    private void write(String key, @Nullable Held next, boolean cancels) {
        mayThrow |= bounded.contains(key) && (!read.contains(key) || losses.contains("OUT_OF_BOUNDS"));
        Held held = keys.get(key);
        boolean isExtension =
                held != null && next != null && next.amount == held.amount && next.counter.equals(held.counter);
        if (held != null && held.amount != 0 && !isExtension && !cancels) {
            if (withOwnExpiry.contains(key)) {
                mayThrow = true;
                losses.add("it cancels its own expiry");
            } else {
                metUnawares.add(key);
            }
        }
        if (next != null && next.amount != 0) {
            withOwnExpiry.add(key);
        }
        var _ = next == null ? keys.remove(key) : keys.put(key, next);
        lastWrites.put(key, next == null ? "delete" : "put");
    }

    private static Held reservation(String counter, long amount) {
        return new Held("text:reserved " + amount + " of " + counter, counter, amount);
    }

    private String step(String verb, Object... words) {
        StringBuilder step = new StringBuilder(verb + " " + collection);
        List.of(words).forEach(word -> step.append(' ').append(word));
        return step.toString();
    }
}
