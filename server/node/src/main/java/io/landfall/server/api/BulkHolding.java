package io.landfall.server.api;

import com.google.protobuf.Message;
import io.landfall.server.budget.Reservation;
import io.landfall.server.calls.Holding;

/// The [Holding] of a bulk request, from when it has its place in a window until it is answered.
final class BulkHolding implements Holding, AutoCloseable {
    interface Place {
        /// @param mayHaveWritten whether it counts towards its tenant's rate of bulk writes
        void release(boolean mayHaveWritten);
    }

    private final Reservation charge;
    private final long wholeBytes;
    private final long transportBytes;
    private final Place place;
    private boolean hasPlace = true;
    private boolean hasItsRequest = true;
    private boolean hasSubmitted;

    /// @param wholeBytes the charge for the whole request
    /// @param transportBytes what the transport keeps of it until the end
    BulkHolding(Reservation charge, long wholeBytes, long transportBytes, Place place) {
        this.charge = charge;
        this.wholeBytes = wholeBytes;
        this.transportBytes = transportBytes;
        this.place = place;
    }

    @Override
    public void keepsOnly(Message objects, int submitBytes) {
        synchronized (this) {
            hasItsRequest = false;
            hasSubmitted |= submitBytes > 0;
        }
        var _ = charge.tryResize(Math.min(wholeBytes, transportBytes + DecodedSizes.ofKept(objects, submitBytes)));
    }

    @Override
    public boolean tryToKeepAll() {
        return charge.tryResize(wholeBytes);
    }

    @Override
    public void waits() {
        boolean mayHaveWritten;
        synchronized (this) {
            if (!hasPlace) {
                return;
            }
            hasPlace = false;
            mayHaveWritten = hasItsRequest || hasSubmitted;
        }
        place.release(mayHaveWritten);
    }

    @Override
    public void close() {
        charge.close();
        waits();
    }
}
