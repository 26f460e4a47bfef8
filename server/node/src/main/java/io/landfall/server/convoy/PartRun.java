package io.landfall.server.convoy;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.TransactionHeader;
import io.landfall.core.runtime.JointPart;
import org.jspecify.annotations.Nullable;

/// One part of a [JointRun], on its collection's loop. Running it has the collection check it.
final class PartRun implements JointPart, Runnable {
    final ConvoyMember collection;
    long revision;
    private final JointRun joint;
    private final byte[] body;
    private @Nullable Claim claim;
    private boolean isChecked;
    private volatile boolean isLoading;

    PartRun(JointRun joint, ConvoyMember collection, byte[] body) {
        this.joint = joint;
        this.collection = collection;
        this.body = body;
    }

    @Override
    public TransactionHeader header() {
        return joint.header;
    }

    @Override
    public byte[] body() {
        return body;
    }

    @Override
    public int client() {
        return joint.client;
    }

    @Override
    public void run() {
        if (joint.convoy.hasEnded()) {
            checked(false);
        } else {
            claim = collection.runner().check(this);
            if (!isChecked) {
                isLoading = true;
            }
        }
    }

    /// Any loop may call.
    boolean isLoading() {
        return isLoading;
    }

    @Override
    public void checked(boolean passed) {
        isChecked = true;
        if (isLoading) {
            isLoading = false;
        }
        joint.partChecked(this, passed);
    }

    void commit() {
        revision = requireNonNull(claim).commit();
        claim = null;
    }

    void release() {
        if (claim != null && !collection.isClosed()) {
            claim.release();
        }
        claim = null;
    }
}
