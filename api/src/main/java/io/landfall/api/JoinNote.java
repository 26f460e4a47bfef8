package io.landfall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/** An empty file in a local cluster's folder, which says that a node has joined. Applications have no use for it. */
public final class JoinNote {
    /** The system property that gives a local cluster's node that folder. */
    public static final String FOLDER_PROPERTY = "landfall.joins";

    private JoinNote() {}

    /** The file's name. It differs for a cluster that is formed anew in the same folder. */
    public static String name(String founding, int node) {
        return ".joined-" + node + "-" + UUID.nameUUIDFromBytes(founding.getBytes(UTF_8));
    }
}
