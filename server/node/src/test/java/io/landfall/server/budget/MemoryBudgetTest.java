package io.landfall.server.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Throttle;
import io.landfall.server.budget.MemoryBudget.Use;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;
    private static final int MODEST = ClientIds.of("modest", 1);

    private final MemoryBudget budget = MemoryBudget.forHeap(256 * MIB);

    @Test
    void aTenantThatTakesAllItCanOnManyConnectionsLeavesRoomForOthers() {
        for (Use use : Use.values()) {
            fill("greedy", use);
        }
        assertThat(budget.requestBytes()).isLessThan(budget.capacityBytes() * 3 / 4);
        for (Use use : Use.values()) {
            assertThat(hasRoom(MODEST, use, 2 * MIB)).as(use.name()).isTrue();
        }
    }

    @Test
    void aTenantsImportLeavesRoomForItsOwnBookings() {
        fill("modest", Use.UPLOADS);
        fill("modest", Use.BULK_CALLS);
        assertThat(hasRoom(MODEST, Use.SMALL_CALLS, 10 * MIB)).isTrue();
    }

    @Test
    void oneConnectionLeavesRoomForItsTenantsOthers() {
        while (budget.tryCharge(ClientIds.of("modest", 2), Use.SMALL_CALLS, 1024)) {}
        assertThat(hasRoom(MODEST, Use.SMALL_CALLS, 5 * MIB)).isTrue();
    }

    @Test
    void noClientTakesTheRoomForUnsavedWrites() {
        for (int tenant = 0; tenant < 100; tenant++) {
            fill("tenant-" + tenant, Use.SMALL_CALLS);
        }
        assertThat(budget.roomForUnsaved()).isEqualTo(budget.capacityBytes() / 4);
    }

    @Test
    void aReservationThatIsRefusedStaysAsItWasAndOneThatIsClosedTakesNothing() {
        Reservation memory = Reservation.forCall(budget, MODEST);
        assertThat(memory.tryResize(1024)).isTrue();
        assertThat(memory.tryResize(MIB)).isTrue();
        assertThat(memory.tryResize(1024L * MIB)).isFalse();
        assertThat(budget.requestBytes()).isEqualTo(MIB);
        memory.close();
        assertThat(memory.tryResize(1024)).isFalse();
        assertThat(budget.requestBytes()).isZero();
    }

    @Test
    void aTenantThatIsAloneMayUseHalfOfWhatClientsShareOnAnyHeap() {
        MemoryBudget large = MemoryBudget.forHeap(4096L * MIB);
        for (int connection = 0; large.tryCharge(ClientIds.of("alone", connection), Use.SMALL_CALLS, 64 << 10); ) {
            connection++;
        }
        assertThat(large.requestBytes()).isBetween(380L * MIB, 385L * MIB);
    }

    @Test
    void aTenantInCompanyMayHoldOnlySoMuchOnAnyHeap() {
        MemoryBudget large = MemoryBudget.forHeap(4096L * MIB);
        do {
            assertThat(large.tryCharge(MODEST, Use.SMALL_CALLS, 1)).isTrue();
        } while (large.tryCharge(ClientIds.of("greedy", 1), Use.SMALL_CALLS, 64 << 10));
        assertThat(large.requestBytes()).isBetween(31L * MIB, 33L * MIB);
    }

    @Test
    void admittedWorkHasAReserveThatStillLeavesRoomForOthers() {
        fill("greedy", Use.SMALL_CALLS);
        long share = budget.requestBytes();
        while (budget.tryCharge(ClientIds.of("greedy", 1), 1024)) {}

        assertThat(budget.requestBytes()).isGreaterThan(share * 5 / 4);
        assertThat(hasRoom(MODEST, Use.SMALL_CALLS, 10 * MIB)).isTrue();
        assertThat(budget.throttles().current())
                .extracting(Throttle::getKind)
                .containsExactly(Throttle.Kind.OUT_OF_MEMORY);
    }

    private boolean hasRoom(int client, Use use, long bytes) {
        try (Reservation probe = new Reservation(budget, client, use, use)) {
            return probe.tryResize(bytes);
        }
    }

    private void fill(String tenant, Use use) {
        for (int connection = 0; connection < 1_000; connection++) {
            while (budget.tryCharge(ClientIds.of(tenant, 10 + connection), use, 16 << 10)) {}
        }
    }
}
