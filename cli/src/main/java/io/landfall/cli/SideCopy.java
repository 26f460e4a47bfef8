package io.landfall.cli;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.landfall.api.Collection;
import io.landfall.api.Entry;
import io.landfall.backup.CollectionAtCut;
import io.landfall.backup.RestorePlan;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/// Loads one collection of a backup into a live cluster, as an import of its keys.
final class SideCopy {
    private static final int PREFIXES_AT_ONCE = 100;

    private SideCopy() {}

    /// Returns what to tell the operator.
    static String load(
            RestorePlan plan, String name, Landfall landfall, String into, Duration deadline, boolean allowsErased) {
        CollectionAtCut source = new CollectionAtCut(plan, name, new ClientCalls(landfall));
        source.doubt().filter(_ -> !allowsErased).ifPresent(why -> {
            throw new IllegalStateException("nothing is restored, because keys of " + name
                    + " may have been erased after that cut: " + why + ". Choose a later cut, or bring the backup up to"
                    + " date. Or add --allow-erased, and then erase the same prefixes from the copy");
        });
        Hasher content = Hashing.sha256().newHasher();
        CollectionAtCut.Counts counts = source.forEach(
                entry -> content.putInt(entry.getSerializedSize()).putBytes(entry.toByteArray()));
        String clusterId = landfall.clusterId();
        Collection created = landfall.createCollection(into);
        // A restored cluster keeps its collections' IDs, and may know these batches' names as undone.
        String digest = content.putInt(created.getId())
                .putUnencodedChars(clusterId)
                .hash()
                .toString();
        requireOnlyOwnKeys(landfall, into, Importer.namePrefix(digest));
        System.err.printf(
                "Loading '%s' as it was at %s. If this is interrupted, run it again with --cut %d.%n",
                name, plan.point(), plan.point().cut());
        Importer importer = new Importer(landfall, deadline, false, into, counts.keys());
        Importer.Target target = importer.into(into, digest);
        var _ = source.forEach(target::add);
        importer.finish();
        if (landfall.listCollections().stream().noneMatch(each -> each.getId() == created.getId())) {
            throw new IllegalStateException(into + " was dropped meanwhile. Drop it, and run the same command again");
        }
        // A batch lands only once, even if its keys have been deleted since.
        if (target.loadedEarlier > 0 && landfall.scan(into, "").count() < counts.keys()) {
            throw new IllegalStateException(
                    into + " lacks keys that an earlier run had loaded. Drop it, or give --into a new name");
        }
        eraseFrom(landfall, into, source.erasedMeanwhile());
        source.doubt().ifPresent(why -> {
            String words = into + " is loaded, but may have keys that were erased from " + name + ", since " + why
                    + ". Erase the same prefixes from it";
            if (!allowsErased) {
                throw new IllegalStateException(words + ", or drop it");
            }
            System.err.println(words + ".");
        });
        return String.format(
                        Locale.ROOT,
                        "Restored '%s' at %s into '%s': %,d keys, none of which expires.",
                        name,
                        plan.point(),
                        into,
                        counts.keys())
                + (counts.erased() == 0 ? "" : " Keys that are left out, since they were erased: " + counts.erased());
    }

    /// An erasure that ran beside the copy may have returned before their batches landed.
    private static void eraseFrom(Landfall landfall, String into, List<String> erased) {
        List<String> prefixes = erased.stream()
                .filter(prefix -> landfall.scan(into, prefix).findAny().isPresent())
                .toList();
        try {
            for (List<String> some : Lists.partition(prefixes, PREFIXES_AT_ONCE)) {
                System.err.println(
                        "Keys were erased while they were copied, so they are now erased from the copy too.");
                var _ = landfall.erase(into, some);
            }
        } catch (LandfallException failure) {
            throw new IllegalStateException(
                    into + " has keys that were erased while they were copied (" + failure.getMessage()
                            + "). Erase these prefixes from it: " + Words.printable(String.join(" ", prefixes)),
                    failure);
        }
    }

    private static void requireOnlyOwnKeys(Landfall landfall, String into, String namePrefix) {
        landfall.scan(into, "")
                .filter(entry -> !entry.getTransaction().startsWith(namePrefix))
                .map(Entry::getKey)
                .findFirst()
                .ifPresent(key -> {
                    throw new IllegalStateException(into + " has the key '" + Words.printable(key)
                            + "', which is no part of this copy. Give --into a new name. To go on with a copy that"
                            + " was interrupted, give the --cut that it showed");
                });
    }
}
