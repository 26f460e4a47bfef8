package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;

import io.landfall.core.directory.RecentTraffic.Use;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Divides the collections into the smallest sets that most of their transactions do not leave. It is a function of
/// the samples. See `journal/living-together.md`.
///
/// Each collection begins by itself. In each round, every set that is not yet *closed* joins the set with which it
/// shares most transactions, as in Borůvka's algorithm. So their number at least halves. At the end each collection
/// goes to the set that it is used with most, which mends early choices that rested on few samples.
final class Communities {
    /// A set is closed if this share of the transactions that touch it touch nothing else.
    private static final double CLOSED_SHARE = 2.0 / 3;

    /// @param rate its transactions a second. One that crosses counts by the share of its parts
    /// @param nearRate the same, of those with near names
    record Community(List<Integer> collections, double rate, double nearRate) {}

    private final List<Use> uses;

    /// By collection: the indexes of its uses, and the collection that names its set.
    private final int[][] usesOf;

    private final int[] setOf;

    /// By set, and all zero between two calls of [#strongestNeighbour].
    private final double[] shared;

    private final int[] neighbours;

    private Communities(List<Use> uses, int groups) {
        this.uses = uses;
        int[] counts = new int[groups];
        for (Use use : uses) {
            for (int collection : use.collections()) {
                counts[collection]++;
            }
        }
        usesOf = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int index = 0; index < uses.size(); index++) {
            for (int collection : uses.get(index).collections()) {
                usesOf[collection][--counts[collection]] = index;
            }
        }
        setOf = IntStream.range(0, groups).toArray();
        shared = new double[groups];
        neighbours = new int[groups];
    }

    /// The busiest first. A collection with no sample is in none.
    ///
    /// @param groups more than any collection's number
    static List<Community> of(List<Use> uses, int groups) {
        Communities search = new Communities(uses, groups);
        boolean hasJoined;
        do {
            hasJoined = search.joinOpenSets();
        } while (hasJoined);
        search.mendStrays();
        return search.describe();
    }

    private Map<Integer, List<Integer>> sets() {
        Map<Integer, List<Integer>> sets = new TreeMap<>();
        for (int collection = 0; collection < setOf.length; collection++) {
            if (usesOf[collection].length > 0) {
                sets.computeIfAbsent(setOf[collection], _ -> new ArrayList<>()).add(collection);
            }
        }
        return sets;
    }

    private boolean joinOpenSets() {
        double[] touching = new double[setOf.length];
        double[] within = new double[setOf.length];
        for (Use use : uses) {
            int[] collections = use.collections();
            int sets = 0;
            for (int part = 0; part < collections.length; part++) {
                if (isFirstOfItsSet(collections, part)) {
                    sets++;
                    touching[setOf[collections[part]]] += use.weight();
                }
            }
            within[setOf[collections[0]]] += sets == 1 ? use.weight() : 0;
        }
        int[] joins = IntStream.range(0, setOf.length).toArray();
        boolean hasJoined = false;
        for (var set : sets().entrySet()) {
            int name = set.getKey();
            if (within[name] < CLOSED_SHARE * touching[name]) {
                joins[root(joins, name)] = root(joins, strongestNeighbour(set.getValue(), name));
                hasJoined = true;
            }
        }
        Arrays.setAll(setOf, collection -> root(joins, setOf[collection]));
        return hasJoined;
    }

    private boolean isFirstOfItsSet(int[] collections, int part) {
        for (int earlier = 0; earlier < part; earlier++) {
            if (setOf[collections[earlier]] == setOf[collections[part]]) {
                return false;
            }
        }
        return true;
    }

    private static int root(int[] joins, int set) {
        int at = set;
        while (joins[at] != at) {
            joins[at] = joins[joins[at]];
            at = joins[at];
        }
        return at;
    }

    /// One that is mostly used alone stays as it is.
    private void mendStrays() {
        sets().values().stream()
                .filter(set -> set.size() > 1)
                .flatMap(List::stream)
                .forEach(collection -> setOf[collection] = strongestNeighbour(List.of(collection), -1));
    }

    /// The set that has most of the other parts of these collections' transactions, or their own if there are none.
    private int strongestNeighbour(List<Integer> collections, int exceptSet) {
        int count = 0;
        for (int collection : collections) {
            for (int index : usesOf[collection]) {
                Use use = uses.get(index);
                for (int other : use.collections()) {
                    int set = setOf[other];
                    if (other != collection && set != exceptSet) {
                        if (shared[set] == 0) {
                            neighbours[count++] = set;
                        }
                        shared[set] += use.weight();
                    }
                }
            }
        }
        int strongest = setOf[collections.getFirst()];
        double most = 0;
        for (int i = 0; i < count; i++) {
            int set = neighbours[i];
            strongest = shared[set] > most ? set : strongest;
            most = Math.max(most, shared[set]);
            shared[set] = 0;
        }
        return strongest;
    }

    private List<Community> describe() {
        double[] rates = new double[setOf.length];
        double[] nearRates = new double[setOf.length];
        for (Use use : uses) {
            double ofAPart = use.rate() / use.collections().length;
            for (int collection : use.collections()) {
                rates[setOf[collection]] += ofAPart;
                nearRates[setOf[collection]] += use.hasNearName() ? ofAPart : 0;
            }
        }
        return sets().entrySet().stream()
                .map(set -> new Community(set.getValue(), rates[set.getKey()], nearRates[set.getKey()]))
                .sorted(comparingDouble(community -> -community.rate))
                .toList();
    }
}
