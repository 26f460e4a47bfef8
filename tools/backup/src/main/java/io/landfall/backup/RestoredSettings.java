package io.landfall.backup;

import com.google.protobuf.ByteString;
import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupCollection;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Retention;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// The old cluster's settings, whichever they are, less the zones that the new cluster lacks.
final class RestoredSettings {
    private RestoredSettings() {}

    /// @param gone the collections that only keep their numbers
    static ByteString of(BackupCatalog old, Set<Integer> gone, List<String> zones, Reporter reporter) {
        List<Catalog.Setting> fitted = Stream.concat(settingsIn(old).stream(), ofThoseBroughtBack(old, gone).stream())
                .flatMap(setting -> setting instanceof Catalog.PreferredZones(List<String> preferred)
                        ? within(zones, preferred, reporter)
                        : Stream.of(setting))
                .toList();
        return ByteString.copyFrom(
                Catalog.Setting.writeAll(fitted, new Encoder()).toArray());
    }

    /// A drop ends a collection's own retention, so the settings lack it.
    private static List<Catalog.Setting> ofThoseBroughtBack(BackupCatalog old, Set<Integer> gone) {
        List<Catalog.Setting> retentions = new ArrayList<>();
        int group = old.getLedgerShards();
        for (BackupCollection collection : old.getCollectionsList()) {
            if (!gone.contains(++group) && collection.hasDroppedAt() && collection.hasChangesMillis()) {
                retentions.add(new Catalog.ChangesRetained(group, collection.getChangesMillis()));
            }
        }
        return retentions;
    }

    /// Older backups have only these fields.
    private static List<Catalog.Setting> settingsIn(BackupCatalog old) {
        return old.getSettings().isEmpty()
                ? List.of(
                        new Catalog.Retained(
                                new Retention(old.getOutcomesMillis(), old.getChangesMillis(), 0, old.getFeedMillis())),
                        new Catalog.PreferredZones(old.getPreferredZonesList()))
                : Catalog.Setting.readAll(new Decoder(old.getSettings().toByteArray()));
    }

    private static Stream<Catalog.Setting> within(List<String> zones, List<String> preferred, Reporter reporter) {
        preferred.stream()
                .filter(zone -> !zones.contains(zone))
                .forEach(zone -> reporter.say("The old cluster preferred its leaders in zone '" + zone
                        + "', which this one lacks (see `landfall leaders`)."));
        List<String> kept = preferred.stream().filter(zones::contains).toList();
        return kept.isEmpty() ? Stream.of() : Stream.of(new Catalog.PreferredZones(kept));
    }
}
