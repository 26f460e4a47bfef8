package io.landfall.core.runtime;

/// Where entries, rows and pages end, so that each fits in a message between nodes with its last item. Every node has
/// the same. Only the simulator has less than the usual, so that its little data reaches these limits.
public record SizeLimits(int maxMessageBytes) {
    public static final SizeLimits USUAL = new SizeLimits(16 << 20);

    /// Nothing more is added to a log entry or to a page of an answer of this size.
    public int fullBytes() {
        return maxMessageBytes / 16;
    }

    /// The same for a row, which a copy of the state carries in one piece.
    public int fullRowBytes() {
        return maxMessageBytes / 4;
    }

    /// How many open tickets a collection's watermarks list in all. None takes over 16 bytes, so half a message.
    public int listedTickets() {
        return maxMessageBytes / 32;
    }

    /// How many of the catalog's events go in a message. None takes 3 KiB, and none of the simulator's 100 bytes.
    public int eventsInAPage() {
        return (int) Math.max(16, 5000L * maxMessageBytes / USUAL.maxMessageBytes);
    }
}
