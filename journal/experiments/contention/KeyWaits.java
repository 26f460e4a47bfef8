import io.landfall.bench.traffic.Arrivals;
import io.landfall.bench.traffic.Demand;
import io.landfall.bench.traffic.Drawn;
import io.landfall.bench.traffic.Line;
import io.landfall.bench.traffic.Op;
import io.landfall.bench.traffic.Shape;
import io.landfall.bench.traffic.Tidewell;
import io.landfall.bench.traffic.Workload;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Part;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.LeaderRunner;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.core.runtime.Replica;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import io.landfall.bench.traffic.*;
import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.wire.*;
import java.util.*;
import java.util.function.*;

/// Runs the benchmark's traffic on the real collections and coordinators, in simulated time and with unlimited CPU.
/// Only hops, rounds and waits for keys take time, so it shows what contention alone costs, on any machine.
///
///   ./landfall java journal/experiments/contention/KeyWaits.java HOP_MS ROUND_MS WORKLOAD...
///
/// A workload is a drawn seed, `hot-parts` or `tidewell`, with an optional `@RATE`. Each runs for 3 s at its peak rate,
/// after a ramp in the first, which does not count. Stocks are endless, and there are no plain reads or resends.
/// A booking is shed if 10,000 are open. With `-Dkeys=true` it lists the keys with the most conflicts.
public class KeyWaits {
    static final int SHARDS = 4, MOST_OPEN = 10_000;
    static final double WARM_UP = 1, SECONDS = 3;
    static final long PATIENCE = 10_000_000_000L, WALL_MICROS = 1_800_000_000_000_000L;

    record Event(long at, long order, Runnable task) {}

    final PriorityQueue<Event> events =
            new PriorityQueue<>((a, b) -> a.at != b.at ? Long.compare(a.at, b.at) : Long.compare(a.order, b.order));
    final SplittableRandom random = new SplittableRandom(1);
    final List<Group> groups = new ArrayList<>();
    final Map<String, Integer> numbers = new HashMap<>();
    final Map<Long, Consumer<Message>> calls = new HashMap<>();
    final Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
    final Map<String, Map<Metric, Long>> conflicts = new HashMap<>();
    final List<Double> waits = new ArrayList<>();
    final double hopMillis, roundMillis;
    long now, order, nextCall, open, attempts, offered, unserved, hot, hotServed;

    KeyWaits(double hopMillis, double roundMillis) {
        this.hopMillis = hopMillis;
        this.roundMillis = roundMillis;
    }

    public static void main(String[] args) {
        for (String workload : Arrays.copyOfRange(args, 2, args.length)) {
            new KeyWaits(Double.parseDouble(args[0]), Double.parseDouble(args[1])).run(workload);
        }
    }

    void run(String name) {
        String[] words = name.split("@");
        boolean drawn = words[0].matches("\\d+");
        double rate = words.length > 1 ? Double.parseDouble(words[1]) : drawn ? 20_000 : 30_000;
        Workload traffic;
        if (drawn) {
            Shape shape = Shape.draw(Long.parseLong(words[0]));
            rate = new Demand(shape, rate).summary().peakRate();
            Shape steady = shape.with(Map.of("burst_factor", "1", "resend_share", "0", "reads_per_booking", "0"));
            traffic = new Drawn(new Arrivals(rate, WARM_UP, 1), new Demand(steady, rate));
        } else {
            var heat = words[0].equals("tidewell") ? new Tidewell.Heat.Fixed() : new Tidewell.Heat.ThreeCollections();
            traffic = new Tidewell(new Arrivals(rate, WARM_UP, 1), 300, heat, Op.Kind.RMW);
        }
        for (int i = 0; i <= SHARDS; i++) {
            groups.add(new Group(i, (context, rows) -> new LedgerReplica(context, rows, Coordinator::new)));
        }
        for (String collection : traffic.collections()) {
            numbers.put(collection, groups.size());
            groups.add(new Group(groups.size(), CollectionReplica::new));
        }
        arrive(traffic, drawn);
        // A booking that is still open a second after the last arrival counts as not served.
        while (!events.isEmpty() && now < (SECONDS + 1) * 1e9 && (open > 0 || now < SECONDS * 1e9)) {
            Event event = events.remove();
            now = event.at;
            event.task.run();
        }
        Collections.sort(waits);
        System.out.printf(
                "%-16s %6.0f/s  p50 %5s  p99 %5s  over 100 ms %5.1f%%  unserved %5.1f%%  attempts %.3f  hot served %5.1f%%"
                        + "  stale %d busy %d%n",
                name, rate, percentile(0.5), percentile(0.99),
                100.0 * (offered - waits.stream().filter(wait -> wait <= 100).count()) / offered,
                100.0 * (offered - waits.size()) / offered, (double) attempts / waits.size(),
                100.0 * hotServed / Math.max(1, hot), count(Metric.FOUND_STALE), count(Metric.FOUND_BUSY));
        printKeys();
    }

    void printKeys() {
        if (Boolean.getBoolean("keys")) {
            conflicts.entrySet().stream()
                    .sorted(Comparator.comparingLong(key -> -key.getValue().values().stream().mapToLong(n -> n).sum()))
                    .limit(5)
                    .forEach(key -> System.out.println("  " + key));
            metrics.keySet().removeIf(metric -> metric.name().endsWith("MICROS"));
            System.out.println("  " + metrics);
        }
    }

    long count(Metric metric) {
        return metrics.getOrDefault(metric, 0L);
    }

    String percentile(double share) {
        int index = (int) (offered * share);
        return index < waits.size() ? String.format("%.0f", waits.get(index)) : "never";
    }

    void arrive(Workload traffic, boolean drawn) {
        Line.Booking booking = (Line.Booking) traffic.next();
        if (booking.at() < SECONDS) {
            after((long) (booking.at() * 1e9) - now, () -> {
                Client client = new Client(booking, drawn && booking.hot());
                if (open > MOST_OPEN) {
                    open--;
                } else {
                    client.attempt();
                }
                arrive(traffic, drawn);
            });
        }
    }

    void after(long nanos, Runnable task) {
        events.add(new Event(now + Math.max(0, nanos), order++, task));
    }

    /// Half of a delay is fixed, and half is exponential.
    long delay(double millis) {
        return (long) (millis * 5e5 * (1 + random.nextExponential()));
    }

    /// A call takes two hops each way, through a gateway.
    void call(int group, Message request, Consumer<Message> answer) {
        ReplyAddress from = new ReplyAddress(0, -1, nextCall++);
        calls.put(from.call(), answer);
        after(delay(hopMillis) + delay(hopMillis), () -> groups.get(group).runner.receive(from, request));
    }

    /// Does what the clients' `transact` does.
    class Client {
        final Line.Booking booking;
        final boolean isHot, counts;
        final Bytes name;
        final long began = now, since = WALL_MICROS + now / 1000;
        final Map<String, Long> seen = new HashMap<>();
        final Set<Integer> turns = new HashSet<>();
        int number = 1, openReads;
        boolean refused;

        Client(Line.Booking booking, boolean isHot) {
            this.booking = booking;
            this.isHot = isHot;
            name = Bytes.of(booking.id());
            counts = booking.at() >= WARM_UP;
            open++;
            offered += counts && !isHot ? 1 : 0;
            hot += counts && isHot ? 1 : 0;
        }

        void attempt() {
            seen.clear();
            turns.clear();
            openReads = 1;
            for (Line.Part part : booking.parts()) {
                List<String> toWrite =
                        part.ops().stream().filter(op -> op.kind() == Op.Kind.RMW).map(Op::key).toList();
                if (!toWrite.isEmpty()) {
                    read(part, toWrite, true);
                }
                for (Op op : part.ops()) {
                    if (op.kind() == Op.Kind.CHECK) {
                        read(part, List.of(op.key()), part.ops().stream().anyMatch(o -> o.writes() && o.key().equals(op.key())));
                    }
                }
            }
            onRead();
        }

        void read(Line.Part part, List<String> keys, boolean mayWrite) {
            int group = numbers.get(part.collection());
            boolean takesTurn = mayWrite || number > 1;
            var read = new ToCollection.Read(keys.stream().map(Bytes::of).toList(), true);
            if (takesTurn) {
                turns.add(group);
            }
            openReads++;
            int patience = (int) Math.min(2_000, (began + PATIENCE - now) / 2_000_000);
            call(group, takesTurn ? new ToCollection.TakeTurn(read, name, since, false, patience, !mayWrite) : read, answer -> {
                if (answer instanceof ToGateway.KeyStates found) {
                    for (int i = 0; i < keys.size(); i++) {
                        seen.put(part.collection() + keys.get(i), found.states().get(i).revision());
                    }
                } else {
                    refused = true;
                }
                onRead();
            });
        }

        void onRead() {
            if (--openReads > 0) {
                return;
            }
            if (refused) {
                turns.forEach(group -> call(group, new ToCollection.EndTurn(new ToCollection.Read(List.of()), name), _ -> {}));
                open--;
                return;
            }
            List<Integer> collections = new ArrayList<>();
            List<byte[]> bodies = new ArrayList<>();
            for (Line.Part part : booking.parts()) {
                Map<String, Part.Touch> touches = new TreeMap<>();
                for (Op op : part.ops()) {
                    long revision = op.kind() == Op.Kind.INSERT ? 0 : seen.getOrDefault(part.collection() + op.key(), Part.UNCHECKED);
                    Action action = switch (op.kind()) {
                        case CHECK -> Action.none();
                        case DELETE -> new Action.Put(Value.absent());
                        case ADD -> new Action.Add(op.delta(), Long.MIN_VALUE, Long.MAX_VALUE);
                        default -> new Action.Put(new Value.Int(1));
                    };
                    touches.put(op.key(), new Part.Touch(Bytes.of(op.key()), revision, action));
                }
                Encoder body = new Encoder();
                new Part(Part.UNCHECKED, List.copyOf(touches.values())).write(body);
                collections.add(numbers.get(part.collection()));
                bodies.add(body.toArray());
            }
            TransactionHeader header = new TransactionHeader(new TransactionId(name, number), 1, since, 10_000);
            var submit = new ToLedger.Submit(header, collections, bodies, 5_000, 60_000, CallOrigin.NONE, true);
            call(1 + Math.floorMod(booking.id().hashCode(), SHARDS), submit, answer -> onOutcome(((ToGateway.OutcomeReply) answer).outcome()));
        }

        void onOutcome(TransactionOutcome outcome) {
            if (outcome.kind() == TransactionOutcome.Kind.COMMITTED) {
                open--;
                hotServed += counts && isHot ? 1 : 0;
                if (counts && !isHot) {
                    waits.add((now - began) / 1e6);
                    attempts += number;
                }
                return;
            }
            after(number == 1 ? 0 : random.nextLong(1_000_000L << Math.min(2 * number, 10)), this::attempt);
            number++;
        }
    }

    /// One group's leader, with its rows in memory.
    class Group implements GroupContext, GroupRows, GroupRows.View, GroupRows.Writer, LeaderLog {
        final int number;
        final Map<Bytes, byte[]> keys = new HashMap<>();
        final ProtocolSettings settings = ProtocolSettings.defaults();
        final Replica replica;
        final LeaderRunner runner;
        long lastRoundEnds;

        Group(int number, BiFunction<GroupContext, GroupRows.View, Replica> load) {
            this.number = number;
            replica = load.apply(this, this);
            runner = new LeaderRunner(this, replica, this);
        }

        public int term() { return 1; }

        public void append(byte[] entry, Runnable committed) {
            confirm(() -> {
                replica.apply(replica.appliedIndex() + 1, 1, entry);
                committed.run();
            });
        }

        public void confirm(Runnable confirmed) {
            lastRoundEnds = Math.max(lastRoundEnds, now + delay(roundMillis));
            after(lastRoundEnds - now, confirmed);
        }

        public void send(int to, Message message) {
            after(delay(hopMillis), () -> groups.get(to).runner.receive(new ReplyAddress(0, number, 0), message));
        }

        public void reply(ReplyAddress to, Message message) {
            if (to.inbox() >= 0) {
                send(to.inbox(), message);
            } else if (calls.remove(to.call()) instanceof Consumer<Message> caller) {
                after(delay(hopMillis) + delay(hopMillis), () -> caller.accept(message));
            }
        }

        public int group() { return number; }
        public ProtocolSettings settings() { return settings; }
        public GroupRows rows() { return this; }
        public long nanoTime() { return now; }
        public long wallMillis() { return (WALL_MICROS + now / 1000) / 1000; }
        public void schedule(long delayNanos, Runnable task) { after(delayNanos, task); }
        /// A loop's turn takes a while, so decisions share rounds.
        public void soon(Runnable task) { after(100_000, task); }
        public int route(int group) { return 0; }
        public void doubt(int group) {}
        public void mark(Metric metric, long amount) { metrics.merge(metric, amount, Long::sum); }

        public void conflict(Metric metric, Bytes key) {
            mark(metric);
            conflicts.computeIfAbsent(number + " " + key, _ -> new EnumMap<>(Metric.class)).merge(metric, 1L, Long::sum);
        }

        public void write(Consumer<Writer> writes, Runnable written) {
            soon(() -> {
                writes.accept(this);
                written.run();
            });
        }

        public <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written) {
            soon(() -> written.accept(writes.apply(this, this)));
        }

        public void lookUp(Bytes key, int mostBytes, Consumer<byte[]> found) { found.accept(keys.get(key)); }

        public void read(ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result) {
            soon(() -> result.accept(reader.apply(this)));
        }

        public byte[] get(Table table, byte[] key) { return table == Table.KEYS ? keys.get(new Bytes(key)) : null; }
        public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {}
        public void put(Table table, byte[] key, byte[] value) { if (table == Table.KEYS) keys.put(new Bytes(key), value); }
        public void delete(Table table, byte[] key) { if (table == Table.KEYS) keys.remove(new Bytes(key)); }
        public void deleteRange(Table table, byte[] start, byte[] end) {}
        public void copyToHistory(byte[] key, byte[] historyKey) {}
    }
}
