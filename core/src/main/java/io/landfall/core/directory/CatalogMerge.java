package io.landfall.core.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Compares a node's catalog with that of a directory which has lost some of its history.
///
/// Placements are only wishes, so the directory's may stand. But a node or a group that it has forgotten still
/// exists, and its number must not be given to another.
public final class CatalogMerge {
    private CatalogMerge() {}

    /// The events that give the directory what only the node knows. There is no answer if the two have already
    /// given one number or one name to different things.
    public static Optional<List<Catalog.Event>> missingFrom(Catalog directory, Catalog cached) {
        List<Catalog.Event> missing = new ArrayList<>();
        for (Catalog.Node node : cached.nodes()) {
            if (node.id() >= directory.nodes().size()) {
                missing.add(node);
            } else if (!directory.nodes().get(node.id()).peer().equals(node.peer())) {
                return Optional.empty();
            }
        }
        for (Catalog.Group group : cached.groups()) {
            Catalog.Group known = directory.group(group.id());
            if (known == null ? directory.created(group.name()) != null : !isSameGroup(known, group)) {
                return Optional.empty();
            }
            if (known == null || (group.birth().recorded() && !known.birth().recorded())) {
                missing.add(group);
            }
        }
        cached.revokedTokens().stream()
                .filter(token -> !directory.isRevoked(token))
                .sorted()
                .forEach(token -> missing.add(new Catalog.Revocation(token)));
        return Optional.of(missing);
    }

    private static boolean isSameGroup(Catalog.Group one, Catalog.Group other) {
        return one.name().equals(other.name())
                && one.born().birth().equals(other.born().birth());
    }
}
