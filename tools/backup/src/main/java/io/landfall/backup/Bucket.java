package io.landfall.backup;

import java.util.List;
import java.util.Optional;

/// The objects under one path of an object store, by their names within it. Its `toString` is that path's URL.
///
/// Any thread may call. Each call blocks, is repeated until it is answered or its time is up, and then throws a
/// [StoreException]. What a call has confirmed, every later call sees.
public interface Bucket {
    record Item(String name, long bytes) {}

    /// Says whether the name was free. If it was not, nothing has changed, but the object there may be this very one,
    /// from a try whose answer was lost.
    boolean create(String name, byte[] content);

    Optional<byte[]> get(String name);

    boolean has(String name);

    /// Some of the folder's objects, in any order, by their names within it. It gives all, unless there are more.
    List<Item> list(String folder, int most);

    /// In order. Some stores list a folder whose objects have all been deleted.
    List<String> folders();

    /// Harmless if there is none.
    void delete(String name);
}
