package io.landfall.api;

/** How a call says which cluster it is meant for. Addresses alone do not, since another cluster may take them over. */
public final class ClusterHeader {
    /** Holds the cluster's ID, or its founding. A node of any other cluster refuses the call. */
    public static final String NAME = "landfall-cluster";

    /**
     * Holds a digest of a local cluster's path, since a copy of its folder has the same ID and founding. A node that was
     * started from another folder refuses the call.
     */
    public static final String FOLDER = "landfall-folder";

    /** The system property that gives a local cluster's node that digest. */
    public static final String FOLDER_PROPERTY = "landfall.folder";

    private ClusterHeader() {}
}
