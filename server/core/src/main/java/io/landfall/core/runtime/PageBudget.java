package io.landfall.core.runtime;

/// Ends a page of an answer at a number of items, or sooner if they are large.
public final class PageBudget {
    private int items;
    private int bytes;

    public PageBudget(int items, SizeLimits sizes) {
        this.items = items;
        bytes = sizes.fullBytes();
    }

    public void spend(int itemBytes) {
        items--;
        bytes -= itemBytes;
    }

    public boolean isSpent() {
        return items <= 0 || bytes <= 0;
    }
}
