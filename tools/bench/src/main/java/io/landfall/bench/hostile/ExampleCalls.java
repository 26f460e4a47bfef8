package io.landfall.bench.hostile;

import com.google.protobuf.TextFormat;
import io.landfall.api.Call;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Calls that are within every limit. Together they have every kind of call, and every message that a call can
/// contain, which a test checks against the `.proto` files. [Inflated] makes all the others from them.
public final class ExampleCalls {
    /// How many keys of `large` a finish has read.
    private static final int LARGE_READS = 16;

    private static final String RANGE = "prefix: 'r' start: 'r1' end: 'r2'";
    /// Its digest is that of an empty range.
    private static final String PART = """
            collection: '$own'
            checks { key: 'hot' }
            range_checks { $range digest: 0x2000000000000000 }
            delete_ranges { prefix: 's' start: 's1' end: 's2' }
            actions { put { key: 'text' text: 't' ttl { seconds: 60 } on_expiry { key: 'counter' delta: 1 } } }
            actions { delete { key: 'gone' } }
            actions { add { key: 'counter' delta: 1 } }
            replaced {
              key: 'gone'
              actions { delete {} }
              actions { put { ttl { seconds: 60 } on_expiry { key: 'counter' delta: 1 } } }
              actions { put { int: 1 cancel_expiry: true } }
            }
            replaced { key: 'counter' actions { add { delta: 1 } } }
            """;
    private static final String TRANSACTION = "timeout { seconds: 5 } hold { seconds: 1 } parts { $part }";
    private static final String RUN = "run { name: '$id' } call_id: 1";
    private static final String WAIT = "wait { nanos: 1000000 }";
    private static final String PARENT = "traceparent: '00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01'";

    private static final List<String> TEXTS = List.of(
            "create_collection { name: '$own' }",
            "drop_collection { name: '$own-never' }",
            "erase { collection: '$own-never' prefixes: 'p' }",
            "list_collections {}",
            "read { collection: '$own' keys: 'hot' turn { name: '$id' } $parent }",
            "read { collection: '$own' keys: 'hot' run { name: '$id' turns: NEVER } $parent }",
            "scan { collection: '$large' }",
            "changes { collection: '$large' $wait }",
            "submit { id: '$id' $transaction $parent }",
            "lookup { id: '$id' $wait }",
            "resolve { id: '$id' $wait }",
            "partials {}",
            "partial_feed { $wait }",
            "acknowledge { id: '$id' }",
            "decline { name: '$id' why { collections: '$own' } }",
            "snapshot { reads { collection: '$own' keys: 'hot' } scans { collection: '$own' $range } }",
            "cut { collections: '$own' }",
            "cluster_changes { collections: '$own' $wait }",
            "cluster_changes { collections: '$own' since { seconds: 4000000000 } }",
            "catch_up { cut { collection: '$large' through: 1 also: 3 } }",
            "transact { $run transaction { $transaction $parent } }",
            "transact { $run contended: true transaction { $transaction $parent } reads { $largeReads } }",
            "transact { $run ending: MISREAD reads { $part } reads { $largeReads } }",
            "transact { $run ending: GAVE_UP expected { $part } why { collections: '$own' } }",
            "transact { $run ending: OUT_OF_TIME locked { collection: '$own' key: 'hot' } }",
            "consume { name: '$own.reader' collection: '$large' copy: 1 $wait }",
            "list_consumers {}",
            "move_consumer { name: '$own.follower' report { cursor: 'c' time { seconds: 1 } } }",
            "move_consumer { name: '$own.absent' cursor: 'c' }");

    private ExampleCalls() {}

    /// @param own a collection that they write, and whose name all their other names begin with
    /// @param large one that they read, with keys from `doc/0` on
    public static List<Call> in(String own, String large, Supplier<String> newIds) {
        String largeReads = IntStream.range(0, LARGE_READS)
                .mapToObj(key -> "checks { key: 'doc/" + key + "' }")
                .collect(Collectors.joining(" ", "collection: '$large' ", ""));
        return TEXTS.stream()
                .map(text -> parse(text.replace("$transaction", TRANSACTION)
                        .replace("$parent", PARENT)
                        .replace("$part", PART)
                        .replace("$range", RANGE)
                        .replace("$run", RUN)
                        .replace("$wait", WAIT)
                        .replace("$largeReads", largeReads)
                        .replace("$large", large)
                        .replace("$own", own)
                        .replace("$id", newIds.get())))
                .toList();
    }

    private static Call parse(String text) {
        try {
            return TextFormat.parse(text, Call.class);
        } catch (TextFormat.ParseException e) {
            throw new IllegalStateException(text, e);
        }
    }
}
