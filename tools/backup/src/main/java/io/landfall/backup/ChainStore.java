package io.landfall.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/// Where one cluster's chains are kept: a [FolderStore] or a [BucketStore]. Its `toString` is what the operator typed.
///
/// A *draft* is a chain that is no part of the backup until it is [published][StoredChain#publish].
interface ChainStore {
    Pattern CHAIN_NAME = Pattern.compile("full-[0-9]{6}");

    /// Opening it throws a [BackupException] if it is damaged.
    record Listed(String name, Supplier<StoredChain> opener) {}

    /// Keeps two backups from writing at once.
    interface Lock extends AutoCloseable {
        /// @param asks whether to ask a follower to make way
        void take(boolean asks) throws IOException;

        boolean isAskedFor();

        /// Returns once the other backup has ended, and this one may write again.
        void makeWay() throws IOException;

        @Override
        void close() throws IOException;
    }

    static String nameOf(int number) {
        return String.format(Locale.ROOT, "full-%06d", number);
    }

    /// @param names of chains, oldest first
    static String nameAfter(List<String> names) {
        return nameOf(names.isEmpty() ? 1 : Integer.parseInt(names.getLast().replace("full-", "")) + 1);
    }

    /// Oldest first. If the operator named one chain, only that.
    List<Listed> chains();

    /// If the operator named one chain, the later ones beside it, oldest first.
    List<Listed> laterSiblings();

    /// Throws unless a backup may be written here.
    Lock openLock(Consumer<Duration> sleep) throws IOException;

    String nextName();

    /// Unless it is a draft, no earlier chain can be added to from now on.
    ///
    /// @param name from [#nextName]. If another backup has begun a chain since, this throws
    StoredChain begin(String name, byte[] manifest, boolean isDraft) throws IOException;

    /// Takes a chain, or this backup's draft, out of the backup at once and whole. [#sweep] then deletes it.
    void discard(String name) throws IOException;

    /// Deletes drafts and discarded chains. Call only while this backup has no draft.
    void sweep() throws IOException;
}
