package io.landfall.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.monitoring.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoopMemoryTest {
    private record Charge(int client, long bytes) {}

    private final ManualLoop loop = new ManualLoop();
    private final MemoryBudget budget = new MemoryBudget(8 << 20);
    private final LoopMemory memory = new LoopMemory(budget, loop);

    @Test
    void itRefusesWhatTheBudgetWouldAndIsExactAtTheEndOfEachTurn() {
        MemoryBudget direct = new MemoryBudget(8 << 20);
        SplittableRandom random = new SplittableRandom(1);
        List<Charge> held = new ArrayList<>();
        for (int step = 0; step < 50_000; step++) {
            boolean isFilling = step / 5_000 % 2 == 0;
            if (held.isEmpty() || random.nextInt(10) < (isFilling ? 8 : 2)) {
                Charge charge =
                        new Charge(random.nextInt(12), random.nextInt(random.nextInt(50) == 0 ? 300_000 : 4_000));
                boolean isTaken = direct.tryCharge(charge.client, charge.bytes);
                assertThat(memory.tryCharge(charge.client, charge.bytes)).isEqualTo(isTaken);
                var _ = isTaken && held.add(charge);
            } else {
                Charge charge = held.remove(random.nextInt(held.size()));
                direct.release(charge.client, charge.bytes);
                memory.release(charge.client, charge.bytes);
            }
            long bytes = random.nextInt(-100, 101);
            List.of(direct, memory).forEach(account -> {
                account.addStaged(bytes);
                account.addUnsaved(-bytes);
            });
            assertThat(memory.roomForUnsaved()).isEqualTo(direct.roomForUnsaved());
            assertThat(Math.abs(budget.requestBytes() - direct.requestBytes())).isLessThan(64 << 10);
            if (random.nextInt(100) == 0) {
                loop.run(0);
                assertThat(budget.requestBytes()).isEqualTo(direct.requestBytes());
                assertThat(budget.unsavedBytes()).isEqualTo(direct.unsavedBytes());
            }
        }
        assertThat(budget.refusals()).isPositive().isEqualTo(direct.refusals());
    }
}
