package io.landfall.cli;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.landfall.api.Collection;
import io.landfall.api.Entry;
import io.landfall.backup.CollectionAtCut;
import io.landfall.backup.RestorePlan;
import io.landfall.client.Landfall;
import java.time.Duration;
import java.util.Locale;

/// Loads one collection of a backup into a live cluster, as an import of its keys.
final class SideCopy {
    private SideCopy() {}

    /// Returns what to tell the operator.
    static String load(RestorePlan plan, String name, Landfall landfall, String into, Duration deadline) {
        CollectionAtCut source = new CollectionAtCut(plan, name);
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
        System.err.printf(
                "If keys of '%s' have been erased since that cut, erase them from '%s' too. The backup may not know of it.%n",
                name, into);
        return String.format(
                        Locale.ROOT,
                        "Restored '%s' at %s into '%s': %,d keys, none of which expires.",
                        name,
                        plan.point(),
                        into,
                        counts.keys())
                + (counts.erased() == 0 ? "" : " Keys that are left out, since they were erased: " + counts.erased());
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
