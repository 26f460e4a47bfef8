package io.landfall.api;

/** How a call says which cluster it is meant for. Addresses alone do not, since another cluster may take them over. */
public final class ClusterHeader {
    /** Holds the cluster's ID, or its founding. A node of any other cluster refuses the call. */
    public static final String NAME = "landfall-cluster";

    private ClusterHeader() {}
}
