import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.model.Watermark;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.LeaderRunner;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.core.runtime.RecentReaders;
import io.landfall.core.runtime.RecentRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.lang.management.ManagementFactory;

/// The collection leaders of one loop, with no network, log or store: `java -cp CORE_CLASSES LeaderCost.java`.
///
/// Each turn of 3 ms brings 18 bookings to 60 collections. A booking reads two keys in turns, and has four parts with
/// three new keys. Between turns 4 MiB are written, as a loop's other work would, so the core's own cache is cold.
final com.sun.management.ThreadMXBean threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

static final int GROUPS = 60;
static final int SHARDS = 20;
static final int BOOKINGS_A_TURN = 18;
static final int TURNS = 5_000;

record Timer(long at, long order, Runnable task) {}

record Letter(Group to, ReplyAddress from, Message message) {}

record Entry(Group group, byte[] bytes, Runnable committed) {}

final PriorityQueue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
final ArrayDeque<Runnable> soon = new ArrayDeque<>();
final ArrayDeque<Entry> appended = new ArrayDeque<>();
final List<Letter> replies = new ArrayList<>();
final Map<Long, ToCollection.TakeTurn> reading = new HashMap<>();
final RecentRows recentRows = new RecentRows(128 << 20);
final RecentReaders readers = new RecentReaders();
final SplittableRandom random = new SplittableRandom(1);
final long[] sequences = new long[SHARDS + 1];
final long[] other = new long[4 << 17];
final List<Group> groups = new ArrayList<>();
long now;
long calls;
long commits;
long entryBytes;

void main() {
    for (int i = 0; i < GROUPS; i++) {
        groups.add(new Group(100 + i));
    }
    for (int run = 0; run < 8; run++) {
        long nanos = 0;
        long bytes = 0;
        commits = 0;
        entryBytes = 0;
        for (int turn = 0; turn < TURNS; turn++) {
            now += 3_000_000;
            List<Entry> committed = List.copyOf(appended);
            appended.clear();
            committed.forEach(entry -> entry.group.apply(entry.bytes));
            for (int i = 0; i < other.length; i += 8) {
                other[i]++;
            }
            List<Letter> letters = letters(turn);
            nanos -= threads.getCurrentThreadCpuTime();
            bytes -= threads.getCurrentThreadAllocatedBytes();
            work(committed, letters);
            bytes += threads.getCurrentThreadAllocatedBytes();
            nanos += threads.getCurrentThreadCpuTime();
        }
        double bookings = TURNS * BOOKINGS_A_TURN;
        if (run >= 3) {
            System.out.printf(
                    "%.1f us, %.0f B allocated, %.0f B logged, %.2f parts committed%n",
                    nanos / bookings / 1000, bytes / bookings, entryBytes / bookings, commits / bookings);
        }
    }
}

void work(List<Entry> committed, List<Letter> letters) {
    committed.forEach(entry -> entry.committed.run());
    letters.forEach(letter -> letter.to.runner.receive(letter.from, letter.message));
    while (!timers.isEmpty() && timers.peek().at <= now) {
        timers.remove().task.run();
    }
    while (!soon.isEmpty()) {
        soon.remove().run();
    }
}

/// What follows from the last turn's answers, and new bookings.
List<Letter> letters(int turn) {
    List<Letter> letters = new ArrayList<>();
    for (Letter reply : replies) {
        if (reply.message instanceof ToGateway.KeyStates read) {
            ToCollection.TakeTurn asked = reading.remove(reply.from.call());
            long revision = read.states().getFirst().revision();
            var update = new Part.Touch(asked.read().keys().getFirst(), revision, new Action.Put(new Value.Int(turn)));
            boolean isInvoice = reply.to.id % 2 == 0;
            List<Part.Touch> touches = isInvoice ? List.of(update, insert(asked.name())) : List.of(update);
            letters.add(pend(reply.to, asked.name(), asked.sinceMicros(), touches));
        } else if (reply.message instanceof ToLedger.PartReply part) {
            commits += part.partState() instanceof PartState.Committed ? 1 : 0;
            if (part.partState() instanceof PartState.Staged) {
                var commit = new ToCollection.Step(ToCollection.Step.Verb.COMMIT, part.ticket(), 2);
                letters.add(new Letter(reply.to, new ReplyAddress(0, part.ticket().shard(), 0), commit));
            }
        }
    }
    replies.clear();
    for (int i = 0; i < BOOKINGS_A_TURN * 2; i++) {
        Bytes name = Bytes.of(UUID.nameUUIDFromBytes(new Encoder().number(++calls).toArray()).toString());
        letters.add(pend(groups.get(random.nextInt(GROUPS / 2)), name, now / 1000, List.of(insert(name))));
        Bytes key = Bytes.of("lane/" + (int) (20_000 * Math.pow(random.nextDouble(), 2.5)));
        var read = new ToCollection.TakeTurn(new ToCollection.Read(List.of(key), true), name, now / 1000, false);
        reading.put(calls, read);
        letters.add(new Letter(groups.get(random.nextInt(GROUPS / 2, GROUPS)), new ReplyAddress(0, -1, calls), read));
    }
    for (int i = 0; i < 7; i++) {
        int pair = (7 * turn + i) % (GROUPS * SHARDS);
        int shard = 1 + pair / GROUPS;
        var floor = new Ticket(shard, 1, Math.max(0, sequences[shard] - 1_000));
        var forget = new ToCollection.Forget(new Watermark(floor, Set.of()));
        letters.add(new Letter(groups.get(pair % GROUPS), new ReplyAddress(0, shard, 0), forget));
    }
    return letters;
}

Part.Touch insert(Bytes name) {
    return new Part.Touch(Bytes.of("order/" + name), 0, new Action.Put(new Value.Binary(new Bytes(new byte[130]))));
}

Letter pend(Group to, Bytes name, long since, List<Part.Touch> touches) {
    int shard = 1 + random.nextInt(SHARDS);
    Encoder body = new Encoder();
    new Part(Part.UNCHECKED, touches).write(body);
    var header = new TransactionHeader(new TransactionId(new Bytes(name.array().clone()), 1), 7, since, 10_000);
    var pend = new ToCollection.Pend(new Ticket(shard, 1, sequences[shard]++), header, body.toArray(), 5_000);
    return new Letter(to, new ReplyAddress(0, shard, 0), pend);
}

/// Its store keeps nothing, so a key that has left the cache is new again.
final class Group implements GroupContext, GroupRows, GroupRows.View, LeaderLog {
    final int id;
    final ProtocolSettings settings = ProtocolSettings.defaults();
    final CollectionReplica replica;
    final LeaderRunner runner;

    Group(int id) {
        this.id = id;
        replica = new CollectionReplica(this, this);
        runner = new LeaderRunner(this, replica, this);
    }

    void apply(byte[] entry) {
        entryBytes += entry.length;
        if (entry.length > 0) {
            replica.apply(replica.appliedIndex() + 1, 1, entry);
        }
    }

    public int term() { return 1; }
    public void append(byte[] entry, Runnable committed) { appended.add(new Entry(this, entry, committed)); }
    public void confirm(Runnable confirmed) { append(new byte[0], confirmed); }
    public int group() { return id; }
    public ProtocolSettings settings() { return settings; }
    public GroupRows rows() { return this; }
    public RecentRows recentRows() { return recentRows; }
    public RecentReaders recentReaders() { return readers; }
    public long nanoTime() { return now; }
    public long wallMillis() { return now / 1_000_000; }
    public long beatNanos() { return 3_000_000; }
    public void schedule(long delay, Runnable task) { timers.add(new Timer(now + delay, calls++, task)); }
    public void soon(Runnable task) { soon.add(task); }
    public void send(int group, Message message) {}
    public void reply(ReplyAddress to, Message message) { replies.add(new Letter(this, to, message)); }
    public int route(int group) { return 0; }
    public void doubt(int group) {}
    public void mark(Metric metric, long amount) {}
    public void write(Consumer<Writer> writes, Runnable written) { schedule(5_000_000, written); }
    public <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written) {}
    public void lookUp(Bytes key, int mostBytes, Consumer<byte[]> found) { found.accept(null); }
    public void read(ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result) {}
    public byte[] get(Table table, byte[] key) { return null; }
    public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {}
}
