package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.PartOutcome;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.junit.LandfallDev;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/// As an application's tests use it.
class JunitExtensionTest {
    @RegisterExtension
    static final LandfallDev dev =
            LandfallDev.withCollections("invoices", "capacity").withCommand(Command.LANDFALL);

    @Test
    void aBookingCanBeMadePartialAndThenRepaired() {
        Landfall landfall = dev.client();
        landfall.transact("stock", tx -> tx.put("capacity", "lane", 2));
        AtomicReference<Outcome> told = new AtomicReference<>();

        Outcome.Partial partial = dev.makePartial(
                "capacity", () -> told.set(book("first", "lane")), new Draft().add("capacity", "lane", -2, 0));

        assertThat(told.get()).isInstanceOf(Outcome.Partial.class);
        assertThat(partial.notLanded()).extracting(PartOutcome::getCollection).containsExactly("capacity");
        assertThat(landfall.read("invoices", "first").getInt()).isEqualTo(950);
        assertThat(landfall.partials().map(Outcome::id)).contains("first");
        assertThat(landfall.repair(partial, tx -> partial.notLanded().forEach(tx::redo)))
                .isInstanceOf(Outcome.Lost.class);
        landfall.transact("restock", tx -> tx.add("capacity", "lane", 5));
        assertThat(landfall.repair(partial, tx -> partial.notLanded().forEach(tx::redo)))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.read("capacity", "lane").getInt()).isEqualTo(3);
    }

    @Test
    void aRivalThatOverwritesMakesOneToo() {
        dev.client().transact("stock-wide", tx -> tx.put("capacity", "wide", 9));

        Outcome.Partial partial =
                dev.makePartial("capacity", () -> book("second", "wide"), new Draft().put("capacity", "wide", 0));

        assertThat(partial.landed()).extracting(PartOutcome::getCollection).containsExactly("invoices");
    }

    @Test
    void whatCannotEndPartialIsExplainedAndLeavesNoFault() {
        dev.client().transact("stock-roomy", tx -> tx.put("capacity", "roomy", 9));
        Draft harmless = new Draft().put("capacity", "other", 1);

        assertThatThrownBy(() -> dev.makePartial("capacity", () -> book("third", "roomy"), harmless))
                .hasMessageContaining("The rival must write a key of the booking");
        assertThatThrownBy(() -> dev.makePartial("capacity", () -> book("fourth", "empty"), harmless))
                .hasMessageContaining("not be lost");
        assertThat(book("fifth", "roomy")).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aNodeThatDoesNotStartSaysWhy() {
        LandfallDev wrong = LandfallDev.withCollections("no spaces");

        assertThatThrownBy(() -> start(wrong.withCommand(Command.LANDFALL))).hasMessageContaining("landfall: ");
        assertThatThrownBy(() -> start(wrong.withCommand("./no-such-command")))
                .hasMessageContaining("LANDFALL_COMMAND");
    }

    /// Two classes that inherit one static field, or two methods of a class that has one instance.
    @Test
    void concurrentUsersOfOneFieldHaveANodeEach() throws Exception {
        LandfallDev shared = LandfallDev.withCollections("orders").withCommand(Command.LANDFALL);
        ExtensionContext first = newContext();
        ExtensionContext second = newContext();
        try (ExecutorService other = Executors.newSingleThreadExecutor()) {
            try {
                shared.beforeEach(first);
                other.submit(() -> shared.beforeEach(second)).get();
                shared.client().transact("first", tx -> tx.put("orders", "k", 1));
                shared.afterEach(first);

                assertThat(other.submit(() -> shared.client().read("orders", "k"))
                                .get()
                                .getRevision())
                        .isZero();
            } finally {
                shared.afterEach(first);
                other.submit(() -> shared.afterEach(second)).get();
            }
        }
    }

    /// It knows only that it has no parent.
    private static ExtensionContext newContext() {
        return (ExtensionContext) Proxy.newProxyInstance(
                ExtensionContext.class.getClassLoader(),
                new Class<?>[] {ExtensionContext.class},
                (self, method, args) -> method.getName().equals("equals") ? self == args[0] : Optional.empty());
    }

    @SuppressWarnings("NullAway")
    private static void start(LandfallDev extension) {
        extension.beforeEach(null);
    }

    private static Outcome book(String name, String lane) {
        return dev.client().transact(name, tx -> {
            tx.insert("invoices", name, 950);
            tx.add("capacity", lane, -2, 0);
        });
    }

    @Nested
    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    class WithOneInstanceForTheClass extends InAnInstanceField {}

    @Nested
    class InAnInstanceField {
        @RegisterExtension
        final LandfallDev own = LandfallDev.withCollections("orders").withCommand(Command.LANDFALL);

        @RepeatedTest(2)
        void eachTestHasItsOwnNode() {
            Outcome outcome = own.client().transact("same", tx -> tx.insert("orders", "k", 1));

            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
            assertThat(outcome.replay()).isFalse();
            assertThat(own.address()).isNotEqualTo(dev.address());
        }
    }
}
