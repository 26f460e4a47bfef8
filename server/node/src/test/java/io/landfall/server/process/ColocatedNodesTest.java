package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ColocatedNodesTest {
    private static final String ROOT = "22 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw";
    private static final String SHM = "30 28 0:27 / /dev/shm rw,nosuid shared:4 - tmpfs tmpfs rw";
    private static final List<String> MACHINE = List.of(ROOT, SHM);

    @Test
    void aServiceWithItsOwnMountsStillSharesTheMachinesMemory() {
        String same = "530 528 0:27 / /dev/shm rw,nosuid shared:204 master:4 - tmpfs tmpfs rw";

        assertThat(ColocatedNodes.shareMemory(List.of(ROOT, same), MACHINE)).isTrue();
    }

    @Test
    void aContainerThatSeesTheMachinesProcessesMayNot() {
        String own = "611 30 0:58 / /dev/shm rw - tmpfs shm rw";
        String part = "611 30 0:27 /pod-7 /dev/shm rw - tmpfs tmpfs rw";

        assertThat(ColocatedNodes.shareMemory(List.of(ROOT, SHM, own), MACHINE)).isFalse();
        assertThat(ColocatedNodes.shareMemory(List.of(ROOT, part), MACHINE)).isFalse();
        assertThat(ColocatedNodes.shareMemory(List.of(ROOT), List.of(ROOT))).isFalse();
    }
}
