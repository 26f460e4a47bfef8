package io.landfall.junit;

import io.landfall.client.Credentials;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Runs {@code landfall dev} on a free port, with no data. In a static field it serves all tests of the class, and
 * otherwise each test gets its own.
 *
 * <pre>{@code
 * @RegisterExtension
 * final LandfallDev dev = LandfallDev.withCollections("orders", "capacity");
 * }</pre>
 *
 * It runs the {@code landfall} on the PATH, or the one that {@code LANDFALL_COMMAND} names.
 */
public final class LandfallDev implements BeforeAllCallback, AfterAllCallback, BeforeEachCallback, AfterEachCallback {
    private static final Duration SHORT_HOLD = Duration.ofMillis(200);

    private record Running(ExtensionContext owner, DevProcess process, Landfall client) {}

    private final String command;
    private final List<String> collections;
    private final List<Running> nodes = new CopyOnWriteArrayList<>();

    /** The classes and the test that a thread is running, innermost first. Concurrent ones may share this object. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Deque<ExtensionContext>> entered = ThreadLocal.withInitial(ArrayDeque::new);

    private LandfallDev(String command, List<String> collections) {
        this.command = command;
        this.collections = collections;
    }

    public static LandfallDev withCollections(String... names) {
        return new LandfallDev(System.getenv().getOrDefault("LANDFALL_COMMAND", "landfall"), List.of(names));
    }

    /** The same, run by this {@code landfall} command. */
    public LandfallDev withCommand(String path) {
        return new LandfallDev(path, collections);
    }

    /** As {@code HOST:PORT}, for an application that makes its own client. */
    public String address() {
        return running().process.address();
    }

    /** A client that is closed with the node. Its hold is short, so that {@link #makePartial} is quick. */
    public Landfall client() {
        return running().client;
    }

    /**
     * Runs a booking so that it ends partial: all of it lands but its part in one collection. Its commit is kept from
     * that collection until its hold is over, and the rival commits there instead. So this takes about the booking's
     * hold and a second more. Run no other transaction on that collection meanwhile.
     *
     * @param booking runs on another thread, and must wait for its transaction
     * @param rival must conflict with the booking in that collection
     * @throws IllegalStateException if no partial came of it, and says why
     */
    public Outcome.Partial makePartial(String collection, Runnable booking, Draft rival) {
        ExtensionContext owner = running().owner;
        Runnable onThisNode = () -> {
            entered.get().push(owner);
            try {
                booking.run();
            } finally {
                entered.get().pop();
            }
        };
        try (Overtaking overtaking = new Overtaking(address(), client(), collection)) {
            return overtaking.run(onThisNode, rival);
        }
    }

    private Running running() {
        return Optional.ofNullable(entered.get().peek()).flatMap(this::nodeOf).orElseGet(this::onlyNode);
    }

    private Optional<Running> nodeOf(ExtensionContext context) {
        for (Running node : nodes) {
            if (isWithin(context, node.owner)) {
                return Optional.of(node);
            }
        }
        return Optional.empty();
    }

    private static boolean isWithin(ExtensionContext context, ExtensionContext owner) {
        return context.equals(owner)
                || context.getParent().filter(parent -> isWithin(parent, owner)).isPresent();
    }

    private Running onlyNode() {
        List<Running> now = List.copyOf(nodes);
        if (now.size() != 1) {
            throw new IllegalStateException(
                    now.isEmpty()
                            ? "landfall dev is not running: mark the field with @RegisterExtension."
                            : "Concurrent tests share this field: call client() or address() on the test's own thread.");
        }
        return now.get(0);
    }

    private void start(ExtensionContext context) {
        if (nodeOf(context).isEmpty()) {
            DevProcess process = new DevProcess(command, collections);
            Settings settings =
                    Settings.defaults().withCredentials(Credentials.none()).withHold(SHORT_HOLD);
            nodes.add(new Running(context, process, Landfall.connect(process.address(), settings)));
        }
        entered.get().push(context);
    }

    private void stop(ExtensionContext context) {
        entered.get().remove(context);
        for (Running node : nodes) {
            if (node.owner.equals(context)) {
                nodes.remove(node);
                node.client.close();
                node.process.close();
                return;
            }
        }
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        // With one instance for each class, JUnit calls this for the instance's fields too.
        boolean isInAnInstanceField = context.getTestInstances().stream()
                .flatMap(instances -> instances.getAllInstances().stream())
                .anyMatch(test -> AnnotationSupport.findAnnotatedFieldValues(test, RegisterExtension.class)
                        .contains(this));
        if (!isInAnInstanceField) {
            start(context);
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        start(context);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        stop(context);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        stop(context);
    }
}
