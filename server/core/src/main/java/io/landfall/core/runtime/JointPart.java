package io.landfall.core.runtime;

import io.landfall.core.model.TransactionHeader;

/// One part of a [Joint], as its collection sees it.
public interface JointPart {
    /// What the collection holds for the part. It gets at most one of these two calls.
    interface Claim {
        /// Comes within the collection's share, and only if the part has passed.
        ///
        /// @return its revision, or 0 if it writes nothing
        long commit();

        void release();
    }

    TransactionHeader header();

    byte[] body();

    /// Whose share of the memory it is charged to.
    int client();

    /// The collection calls this once, unless the part is released or its term ends first.
    ///
    /// @param passed whether the part holds its keys, and nothing can keep it from committing
    void checked(boolean passed);
}
