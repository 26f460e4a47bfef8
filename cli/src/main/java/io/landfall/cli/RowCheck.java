package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.landfall.api.Entry;
import io.landfall.server.common.RequestLimits;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/// Reads all the rows of an import before any is loaded. It names the bad ones, and sums up the rest.
final class RowCheck {
    private static final int MOST_SHOWN = 20;

    /// What goes into one collection.
    ///
    /// @param digest of the collection's name, its keys and values in order, and all else that the import loads.
    ///     So no share of another import passes for it. How the files were saved has no part in it, so an import
    ///     resumes even if they have been saved again
    record Share(long keys, String digest) {}

    static final class Shares {
        private static final class Sum {
            final Hasher digest = Hashing.sha256().newHasher();
            long keys;

            Sum(String collection) {
                if (!RequestLimits.COLLECTION_NAME.matcher(collection).matches()) {
                    throw new Row.Bad(
                            "'" + collection + "' cannot name a collection: use letters, digits, '.', '_' and '-'");
                }
                digest.putString(collection + "\n", UTF_8);
            }
        }

        private final Map<String, Sum> sums = new HashMap<>();

        void add(String collection, Entry entry) {
            Sum sum = sums.computeIfAbsent(collection, Sum::new);
            byte[] bytes = entry.toByteArray();
            sum.digest.putInt(bytes.length).putBytes(bytes);
            sum.keys++;
        }

        Map<String, Share> finish() {
            Map<String, Share> shares = new TreeMap<>();
            sums.forEach((collection, sum) ->
                    shares.put(collection, new Share(sum.keys, sum.digest.hash().toString())));
            if (shares.size() > 1) {
                String whole =
                        sha256(shares.values().stream().map(Share::digest).collect(joining()));
                shares.replaceAll((_, share) -> new Share(share.keys, sha256(share.digest + whole)));
            }
            return shares;
        }

        private static String sha256(String text) {
            return Hashing.sha256().hashString(text, UTF_8).toString();
        }
    }

    private interface Visitor {
        void visit(RowFile file, Row row, String collection, Entry entry);
    }

    private final List<RowFile> files;
    private final RowMapping mapping;
    private long badRows;

    private RowCheck(List<RowFile> files, RowMapping mapping) {
        this.files = files;
        this.mapping = mapping;
    }

    /// @throws IOException if any row is bad
    static Map<String, Share> run(List<RowFile> files, RowMapping mapping) throws IOException {
        RowCheck check = new RowCheck(files, mapping);
        Shares shares = new Shares();
        LongStream.Builder hashes = LongStream.builder();
        check.eachRow((_, _, collection, entry) -> {
            shares.add(collection, entry);
            hashes.add(hash(collection, entry));
        });
        check.requireEachKeyOnce(hashes.build().toArray());
        return shares.finish();
    }

    /// Only hashes are kept of all keys. If two are equal, the files are read again to compare those keys.
    private void requireEachKeyOnce(long[] hashes) throws IOException {
        Arrays.sort(hashes);
        Set<Long> repeated = new HashSet<>();
        for (int i = 1; i < hashes.length; i++) {
            if (hashes[i] == hashes[i - 1]) {
                repeated.add(hashes[i]);
            }
        }
        if (repeated.isEmpty()) {
            return;
        }
        Map<String, String> firstPlaces = new HashMap<>();
        eachRow((file, row, collection, entry) -> {
            String first = repeated.contains(hash(collection, entry))
                    ? firstPlaces.putIfAbsent(collection + "/" + entry.getKey(), file.place(row.line()))
                    : null;
            if (first != null) {
                throw new Row.Bad("the key '" + entry.getKey() + "' is also in " + first);
            }
        });
    }

    private void eachRow(Visitor visitor) throws IOException {
        for (RowFile file : files) {
            file.read(mapping.columns(), row -> {
                try {
                    visitor.visit(file, row, mapping.collection().fill(row), mapping.entry(row));
                } catch (Row.Bad bad) {
                    if (++badRows <= MOST_SHOWN) {
                        System.err.println(Words.printable(file.place(row.line()) + ": " + bad.getMessage()));
                    }
                }
            });
        }
        if (badRows > 0) {
            throw new IOException((badRows == 1 ? "1 row is bad" : badRows + " rows are bad")
                    + (badRows > MOST_SHOWN ? " (the first " + MOST_SHOWN + " are shown)" : "")
                    + ", so nothing was loaded");
        }
    }

    private static long hash(String collection, Entry entry) {
        return Hashing.farmHashFingerprint64()
                .hashBytes((collection + "/" + entry.getKey()).getBytes(UTF_8))
                .asLong();
    }
}
