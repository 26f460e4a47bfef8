package peers;

import static com.mongodb.MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL;
import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Filters.in;

import com.mongodb.ClientBulkWriteException;
import com.mongodb.ErrorCategory;
import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.bulk.ClientBulkWriteOptions;
import com.mongodb.client.model.bulk.ClientNamespacedWriteModel;
import com.mongodb.client.model.bulk.ClientReplaceOneOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.bson.Document;
import org.bson.types.Binary;
import peers.Trace.Action;
import peers.Trace.Booking;
import peers.Trace.Key;

/**
 * Every key is a document of one collection, which is sharded by the hash of its ID. A booking is one transaction of
 * three calls: a read, a bulk write and the commit, which waits for the journals of a majority.
 */
final class MongoBackend implements Backend {
    private static final MongoNamespace ROWS = new MongoNamespace("tidewell.rows");

    private final MongoClient client;
    private final MongoCollection<Document> rows;
    private final ExecutorService threads;

    MongoBackend(List<String> routers, int connections) {
        client = MongoClients.create("mongodb://" + String.join(",", routers)
                + "/?w=majority&journal=true&readConcernLevel=majority&maxPoolSize=" + connections);
        rows = client.getDatabase(ROWS.getDatabaseName()).getCollection(ROWS.getCollectionName());
        threads = Executors.newFixedThreadPool(connections);
        client.getDatabase("admin").runCommand(
                new Document("shardCollection", ROWS.getFullName()).append("key", new Document("_id", "hashed")));
    }

    @Override
    public CompletableFuture<?> load(Map<Key, byte[]> values) {
        var documents = values.entrySet().stream().map(row -> document(row.getKey(), row.getValue())).toList();
        return inSession(session -> rows.insertMany(session, documents, new InsertManyOptions().ordered(false)));
    }

    /** Only a read in a transaction waits for one that has been acknowledged and is still prepared on a shard. */
    @Override
    public CompletableFuture<Map<Key, byte[]>> get(List<Key> keys) {
        return inSession(session -> session.withTransaction(() -> read(session, keys)));
    }

    @Override
    public CompletableFuture<Attempt> attempt(Booking booking, boolean isRetry) {
        return inSession(session -> {
            try {
                return book(session, booking.actions());
            } catch (MongoException error) {
                return afterFailure(error);
            }
        });
    }

    /** A write fails if its document has changed since the transaction's read, so no version is compared here. */
    private Attempt book(ClientSession session, List<Action> actions) {
        session.startTransaction();
        Map<Key, byte[]> found = read(session, actions.stream().filter(Action::needsRead).map(Action::key).toList());
        if (actions.stream().anyMatch(action -> action.refuses(found.get(action.key())))) {
            return Attempt.REFUSED;
        }
        client.bulkWrite(session, actions.stream().map(action -> write(action, found.get(action.key()))).toList(),
                ClientBulkWriteOptions.clientBulkWriteOptions().ordered(false));
        session.commitTransaction();
        return Attempt.COMMITTED;
    }

    private static Attempt afterFailure(MongoException error) {
        if (error.hasErrorLabel(TRANSIENT_TRANSACTION_ERROR_LABEL)) {
            return Attempt.LOST;
        }
        if (error instanceof ClientBulkWriteException bulk && bulk.getWriteErrors().values().stream()
                .anyMatch(write -> write.getCategory() == ErrorCategory.DUPLICATE_KEY)) {
            return Attempt.REFUSED;
        }
        throw error;
    }

    private static ClientNamespacedWriteModel write(Action action, byte[] current) {
        Key key = action.key();
        return switch (action.op()) {
            case INSERT -> ClientNamespacedWriteModel.insertOne(ROWS, document(key, action.newValue(null)));
            case PUT, ADD, RMW -> ClientNamespacedWriteModel.replaceOne(ROWS, eq(key.path()),
                    document(key, action.newValue(current)), ClientReplaceOneOptions.clientReplaceOneOptions().upsert(true));
            case DELETE -> ClientNamespacedWriteModel.deleteOne(ROWS, eq(key.path()));
            case CHECK -> throw new IllegalArgumentException("MongoDB cannot check a key that it does not write");
        };
    }

    private Map<Key, byte[]> read(ClientSession session, List<Key> keys) {
        Map<String, Key> byPath = new HashMap<>();
        keys.forEach(key -> byPath.put(key.path(), key));
        Map<Key, byte[]> values = new HashMap<>();
        if (!keys.isEmpty()) {
            rows.find(session, in("_id", byPath.keySet())).forEach(row ->
                    values.put(byPath.get(row.getString("_id")), row.get("value", Binary.class).getData()));
        }
        return values;
    }

    private static Document document(Key key, byte[] value) {
        return new Document("_id", key.path()).append("value", value);
    }

    /** Closing the session aborts a transaction that is still open. */
    private <T> CompletableFuture<T> inSession(Function<ClientSession, T> work) {
        return CompletableFuture.supplyAsync(() -> {
            try (ClientSession session = client.startSession()) {
                return work.apply(session);
            }
        }, threads);
    }

    @Override
    public void close() {
        threads.shutdown();
        client.close();
    }
}
