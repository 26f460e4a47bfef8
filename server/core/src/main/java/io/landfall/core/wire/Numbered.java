package io.landfall.core.wire;

/// A kind that is stored or sent. Its number is part of the format: it never changes, and is never used again.
public interface Numbered {
    int number();
}
