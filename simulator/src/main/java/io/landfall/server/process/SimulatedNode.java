package io.landfall.server.process;

import com.google.common.base.Throwables;
import io.landfall.api.FormRequest;
import io.landfall.api.NodeInfo;
import io.landfall.replication.LeftBehind;
import io.landfall.replication.log.Disk;
import io.landfall.server.Front;
import io.landfall.server.Identity;
import io.landfall.server.Node;
import io.landfall.server.NodeSettings;
import io.landfall.server.Platform;
import io.landfall.server.Refusal;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.storage.StoreFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/// Does in a simulated process what [NodeProcess] and [DataFolder] do in a real one. Those two cannot run without
/// threads and files, so their steps are repeated here. [Membership] and [Charter] are the production classes.
public final class SimulatedNode {
    private static final String IDENTITY = "identity";
    private static final String DAMAGED = "damaged";

    private final SimulatedProcess process;
    private final Membership membership;
    private final Disk folder;

    /// @param started told once the node runs
    /// @param stopped told, with the reason, if the process ends by its own choice and must be started again
    public SimulatedNode(
            SimulatedProcess process,
            NodeInfo self,
            NodeSettings settings,
            Consumer<Front> started,
            Consumer<String> stopped) {
        this.process = process;
        folder = process.folder();
        membership = new Membership(self, null);
        process.network().whenInvited((cluster, node, introduction) -> {
            try {
                membership.invited(cluster, node, introduction);
            } catch (Refusal _) {
                // A real node logs it, and goes on waiting.
            }
        });
        process.stopsOn(thrown -> restartIfDamaged(thrown, stopped));
        onDisk(this::readIdentity);
        var _ = membership
                .identity()
                .thenAccept(identity -> process.after(process.random().nextLong(100_000, 5_000_000), () -> {
                    onDisk(() -> prepareFolder(identity));
                    process.network()
                            .identify(
                                    identity.cluster(),
                                    identity.node(),
                                    Charter.of(identity).encode());
                    Platform platform = new Platform(
                            process.loops(),
                            process.network(),
                            process.log(),
                            process.store(),
                            process::wallMicros,
                            process.random());
                    started.accept(Node.start(identity, platform, settings));
                }));
    }

    public void form(FormRequest request) {
        membership.form(request);
    }

    private void readIdentity() throws IOException {
        if (folder.list().contains(IDENTITY)) {
            Disk.File file = folder.open(IDENTITY);
            ByteBuffer content = ByteBuffer.allocate((int) file.size());
            file.read(0, content);
            int node = content.flip().getInt();
            byte[] charter = new byte[content.remaining()];
            content.get(charter);
            membership.identity().complete(Charter.decode(charter).forNode(node));
        }
    }

    private void prepareFolder(Identity identity) throws IOException {
        if (!folder.list().contains(IDENTITY)) {
            byte[] charter = Charter.of(identity).encode();
            Disk.File file = folder.open(IDENTITY);
            file.write(
                    0,
                    ByteBuffer.allocate(4 + charter.length)
                            .putInt(identity.node())
                            .put(charter)
                            .flip());
            file.sync();
        }
        if (folder.list().contains(DAMAGED)) {
            process.discardLogAndState();
            folder.delete(DAMAGED);
        }
        folder.syncFolder();
    }

    private boolean restartIfDamaged(Throwable thrown, Consumer<String> stopped) {
        for (Throwable cause : Throwables.getCausalChain(thrown)) {
            if (cause instanceof LeftBehind || cause instanceof StoreFailure) {
                onDisk(() -> {
                    folder.open(DAMAGED).close();
                    folder.syncFolder();
                });
                stopped.accept(cause instanceof LeftBehind ? "left_behind" : "damaged");
                return true;
            }
        }
        return false;
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private static void onDisk(DiskWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
