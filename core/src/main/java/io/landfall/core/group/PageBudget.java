package io.landfall.core.group;

/// Ends a page of an answer at a number of items, or sooner if they are large.
public final class PageBudget {
    private static final int FULL_BYTES = 1 << 20;

    private int items;
    private int bytes = FULL_BYTES;

    public PageBudget(int items) {
        this.items = items;
    }

    public void spend(int itemBytes) {
        items--;
        bytes -= itemBytes;
    }

    public boolean isSpent() {
        return items <= 0 || bytes <= 0;
    }
}
