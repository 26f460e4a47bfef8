package io.landfall.ycsb;

import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.client.Tx;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/// YCSB's operations on the Java client, with its default settings. docs/ycsb.md says how to run it.
///
/// A record is one value, so an update of one field is a transaction that reads the record and writes it back. Reads
/// are linearizable. YCSB makes one of these for each of its threads, and they share a client.
@SuppressWarnings({"NullAway.Init", "JdkObsolete"})
public final class LandfallDb extends DB {
    private static final Object SHARING = new Object();
    private static @Nullable Landfall shared;
    private static int users;

    private Landfall landfall;
    private Ranges ranges;

    @Override
    public void init() throws DBException {
        ranges = new Ranges(Integer.parseInt(getProperties().getProperty("landfall.collections", "20")));
        synchronized (SHARING) {
            if (shared == null) {
                shared = connect();
            }
            landfall = shared;
            users++;
        }
    }

    private Landfall connect() throws DBException {
        Landfall client = Landfall.connect(getProperties().getProperty("landfall.cluster", "127.0.0.1:7400"));
        try {
            ranges.from(getProperties().getProperty("table", "usertable"), "").forEach(client::createCollection);
            return client;
        } catch (LandfallException e) {
            client.close();
            throw new DBException(e);
        }
    }

    @Override
    public void cleanup() {
        synchronized (SHARING) {
            if (--users == 0) {
                landfall.close();
                shared = null;
            }
        }
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return reportingErrors(() -> {
            Entry entry = landfall.read(ranges.collectionOf(table, key), key);
            result.putAll(Records.decode(entry.getBytes(), fields));
            return entry.getRevision() == 0 ? Status.NOT_FOUND : Status.OK;
        });
    }

    /// Each page is up to date at its own moment, so a scan that crosses into another collection is no snapshot.
    @Override
    public Status scan(
            String table,
            String start,
            int count,
            @Nullable Set<String> fields,
            Vector<HashMap<String, ByteIterator>> result) {
        return reportingErrors(() -> {
            for (String collection : ranges.from(table, start)) {
                var request = ScanRequest.newBuilder().setCollection(collection).setStart(start);
                do {
                    if (result.size() >= count) {
                        return Status.OK;
                    }
                    ScanResponse page = landfall.scan(request.setLimit(Math.min(count - result.size(), 1_000))
                            .build());
                    page.getEntriesList().forEach(entry -> result.add(Records.decode(entry.getBytes(), fields)));
                    request.setPageToken(page.getNextPageToken());
                } while (!request.getPageToken().isEmpty());
            }
            return Status.OK;
        });
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        String collection = ranges.collectionOf(table, key);
        // An iterator can be read only once, and the function may run again.
        Map<String, byte[]> changed = Records.toBytes(values);
        return transact(tx -> {
            Entry entry = tx.read(collection, key);
            if (entry.getRevision() == 0) {
                tx.giveUp("there is no such record");
            } else {
                Map<String, byte[]> record = Records.toBytes(Records.decode(entry.getBytes(), null));
                record.putAll(changed);
                tx.put(collection, key, Records.encode(record));
            }
        });
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        byte[] record = Records.encode(Records.toBytes(values));
        return transact(tx -> tx.put(ranges.collectionOf(table, key), key, record));
    }

    @Override
    public Status delete(String table, String key) {
        return transact(tx -> tx.delete(ranges.collectionOf(table, key), key));
    }

    private Status transact(Consumer<Tx> function) {
        var random = ThreadLocalRandom.current();
        String name = new UUID(random.nextLong(), random.nextLong()).toString();
        return reportingErrors(() -> switch (landfall.transact("ycsb-" + name, function)) {
            case Outcome.Committed _ -> Status.OK;
            case Outcome.Lost loss when loss.answer().hasDeclined() -> Status.NOT_FOUND;
            case Outcome other -> failed(other.toString());
        });
    }

    private static Status reportingErrors(Supplier<Status> call) {
        try {
            return call.get();
        } catch (LandfallException e) {
            return failed(String.valueOf(e.getMessage()));
        }
    }

    /// YCSB counts a status by its name, and shows no reason.
    private static Status failed(String why) {
        System.err.println(why);
        return Status.ERROR;
    }
}
