package io.landfall.backup;

import static java.util.Comparator.comparingLong;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// The encrypted objects of one chain, numbered from 1 without a gap. None ever changes, and each is created only if
/// its name is free. So of two backups that would add the same one, exactly one does.
final class ChainObjects {
    record Listed(long number, long bytes) {}

    record Found(long number, byte[] salt, Segment segment, ByteBuffer pages) {}

    /// Names count down from here, so that a listing in their order begins with the newest.
    private static final long NAMES = 10_000_000_000L;

    /// A store that lists this many in a row lists in order. S3 does not promise that for every kind of bucket.
    private static final int ORDERED_RUN = 100;

    private static final int MOST_AT_ONCE = 32;
    private static final int MOST_BYTES_AT_ONCE = 96 << 20;

    final String chain;

    private final Bucket bucket;
    private final BackupKey key;

    ChainObjects(Bucket bucket, BackupKey key, String chain) {
        this.bucket = bucket;
        this.key = key;
        this.chain = chain;
    }

    private String nameOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", chain, NAMES - number);
    }

    /// Newest first.
    List<Listed> list() {
        return listAsTheStoreDoes(Integer.MAX_VALUE).stream()
                .sorted(comparingLong(Listed::number).reversed())
                .toList();
    }

    private List<Listed> listAsTheStoreDoes(int most) {
        return bucket.list(chain, most).stream()
                .filter(item -> item.name().matches("9[0-9]{9}"))
                .map(item -> new Listed(NAMES - Long.parseLong(item.name()), item.bytes()))
                .toList();
    }

    /// 0 if there is none.
    long newest() {
        List<Listed> first = listAsTheStoreDoes(ORDERED_RUN);
        boolean isInOrder = first.size() >= ORDERED_RUN
                && IntStream.range(0, first.size())
                        .allMatch(i -> first.get(i).number() == first.getFirst().number() - i);
        List<Listed> found = isInOrder ? first : list();
        return found.isEmpty() ? 0 : found.getFirst().number();
    }

    Found read(long number) {
        byte[] object = bucket.get(nameOf(number)).orElseThrow(() -> damaged(number, "is missing"));
        ByteBuffer content = ByteBuffer.wrap(key.decrypt(nameOf(number), object, locate(number)));
        return new Found(number, BackupKey.saltOf(object), Segment.decode(content), content);
    }

    /// Empty if that object is damaged.
    Optional<Segment.Kind> kindOf(long number) {
        try {
            return Optional.of(read(number).segment().kind());
        } catch (BackupException _) {
            return Optional.empty();
        }
    }

    /// Returns its salt, or nothing if another backup has taken that number.
    Optional<byte[]> create(long number, Segment segment, List<byte[]> pages) {
        String name = nameOf(number);
        byte[] object = key.encrypt(name, segment.encode(pages));
        boolean isOurs = bucket.create(name, object)
                || bucket.get(name)
                        .filter(found -> Arrays.equals(found, object))
                        .isPresent();
        return isOurs ? Optional.of(BackupKey.saltOf(object)) : Optional.empty();
    }

    /// Some stores take the condition and ignore it. Writing the first object again, as it is, harms none of them.
    void requireConditionalWrites() {
        if (bucket.get(nameOf(1)).filter(same -> bucket.create(nameOf(1), same)).isPresent()) {
            throw new StoreException("the store at " + bucket + " ignores If-None-Match, so two backups could spoil"
                    + " each other there; use a store, or a version of it, that has conditional writes");
        }
    }

    /// Deleting begins with it.
    boolean hasTheFirst() {
        return bucket.has(nameOf(1));
    }

    void delete(long number) {
        bucket.delete(nameOf(number));
    }

    /// Runs the task for several at a time, and throws the first failure once none is running.
    static void forEach(List<Listed> objects, Consumer<Listed> task) {
        Semaphore room = new Semaphore(MOST_BYTES_AT_ONCE);
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        try (var threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory())) {
            for (int i = 0; i < objects.size() && failure.get() == null; i++) {
                Listed object = objects.get(i);
                int share = Math.clamp(object.bytes(), MOST_BYTES_AT_ONCE / MOST_AT_ONCE, MOST_BYTES_AT_ONCE);
                room.acquireUninterruptibly(share);
                threads.execute(() -> {
                    try {
                        task.accept(object);
                    } catch (RuntimeException e) {
                        failure.compareAndSet(null, e);
                    } catch (Error e) {
                        failure.compareAndSet(null, new IllegalStateException(e));
                    } finally {
                        room.release(share);
                    }
                });
            }
        }
        if (failure.get() instanceof RuntimeException first) {
            throw first;
        }
    }

    BackupException damaged(long number, String how) {
        return BackupException.damaged(locate(number), how);
    }

    private String locate(long number) {
        return bucket + "/" + nameOf(number);
    }

    @Override
    public String toString() {
        return bucket + "/" + chain;
    }
}
