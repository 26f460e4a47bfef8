package io.landfall.raft;

import io.microraft.RaftNode;
import java.security.CodeSource;
import java.util.Arrays;
import java.util.List;

/// Keeps a node from running on an unguarded MicroRaft, which can lose acknowledged writes.
public final class Guarded {
    private Guarded() {}

    /// Checks the classes that are really loaded, since a released jar earlier on the class path would hide ours.
    ///
    /// @throws IllegalStateException unless they carry every [Patch]
    public static void require() {
        List<Patch> missing =
                Arrays.stream(Patch.values()).filter(patch -> !isApplied(patch)).toList();
        if (!missing.isEmpty()) {
            throw new IllegalStateException("MicroRaft, loaded from " + origin() + ", lacks the guards " + missing
                    + " and could lose data. Take io.microraft:microraft off the class path:"
                    + " landfall-guarded-raft already holds its classes.");
        }
    }

    private static boolean isApplied(Patch patch) {
        try {
            Class<?> loaded = Class.forName(patch.className(), false, RaftNode.class.getClassLoader());
            return Arrays.stream(loaded.getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals(patch.methodName())
                            && method.isAnnotationPresent(Patch.Applied.class));
        } catch (ClassNotFoundException otherVersion) {
            return false;
        }
    }

    private static String origin() {
        CodeSource source = RaftNode.class.getProtectionDomain().getCodeSource();
        return source == null || source.getLocation() == null
                ? "an unknown place"
                : source.getLocation().toString();
    }
}
