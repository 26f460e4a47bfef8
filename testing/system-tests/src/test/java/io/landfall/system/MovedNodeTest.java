package io.landfall.system;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// A node's folder is copied to another machine and runs there. The first machine stays on, with the old folder
/// and with the note in its memory that matches that folder.
class MovedNodeTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void backOnItsFirstMachineItCannotHelpAMajorityForgetACommit(@TempDir Path firstMachine) throws IOException {
        String orders = cluster.newCollection("orders");
        ConfirmedWrite.to(orders, cluster.client());
        cluster.awaitFullStrength();
        nodes.stop(2);
        nodes.copyData(2, firstMachine.resolve("data"));
        Files.move(nodes.positionNote(2), firstMachine.resolve("note"));
        nodes.up();
        cluster.awaitFullStrength();
        nodes.kill(3);
        nodes.kill(4);
        ConfirmedWrite write = ConfirmedWrite.to(orders, cluster.clientOf(0));
        nodes.killAll();

        nodes.restoreData(2, firstMachine.resolve("data"));
        Files.move(firstMachine.resolve("note"), nodes.positionNote(2), REPLACE_EXISTING);
        cluster.start(List.of(2, 3, 4));

        write.assertNotDenied(cluster.clientOf(3), Duration.ofSeconds(6));
        nodes.up();
        write.assertServed(cluster.clientOf(3));
    }
}
