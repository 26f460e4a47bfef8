package io.landfall.server.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenantNumbersTest {
    private final TenantNumbers numbers = new TenantNumbers();

    @Test
    void noTwoShareANumberUntilAllAreTaken() {
        List<Integer> given = IntStream.range(1, ClientIds.TENANTS)
                .mapToObj(i -> numberOf("tenant-" + i))
                .toList();

        assertThat(given).doesNotHaveDuplicates().doesNotContain(0);
        assertThat(numberOf("one too many")).isPositive();
        numbers.release("one too many");
        numbers.release("tenant-7");
        assertThat(numberOf("the next")).isEqualTo(given.get(6));
    }

    /// "Aa" and "BB" have the same hash.
    @Test
    void aTenantKeepsItsNumberWhileAnythingOfItIsOpen() {
        int first = numberOf("Aa");
        int second = numberOf("BB");
        assertThat(numberOf("BB")).isEqualTo(second).isNotEqualTo(first);

        numbers.release("Aa");
        numbers.release("BB");
        assertThat(numberOf("BB")).isEqualTo(second);

        numbers.release("BB");
        numbers.release("BB");
        assertThat(numberOf("BB")).isEqualTo(first);
    }

    private int numberOf(String tenant) {
        return ClientIds.tenant(numbers.acquire(tenant, 1));
    }

    @Test
    void tenantsWithOneNumberAtTwoGatewaysHaveTwoAtALeader() {
        int first = passedOn("Aa");
        int second = passedOn("BB");
        assertThat(second).isNotEqualTo(first);
        assertThat(passedOn("Aa")).isEqualTo(first);
        assertThat(numberOf("BB")).isEqualTo(second);
        assertThat(passedOn("BB")).isEqualTo(second);
    }

    @Test
    void otherNodesTenantsNeverLeaveAConnectedOneWithoutANumber() {
        IntStream.range(0, 2 * ClientIds.TENANTS).forEach(i -> passedOn("remote-" + i));
        assertThat(IntStream.range(1, ClientIds.TENANTS).map(i -> numberOf("tenant-" + i)))
                .doesNotHaveDuplicates();
    }

    private int passedOn(String tenant) {
        TenantNumbers gateway = new TenantNumbers();
        int client = gateway.acquire(tenant, 1);
        return ClientIds.tenant(numbers.translate(client, gateway.fingerprintOf(client)));
    }
}
