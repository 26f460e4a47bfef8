package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.OfflineShard;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.member.LogReplay;
import io.landfall.server.group.StoredRows;
import io.landfall.storage.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// The files hold real nodes' entries and no rows, as after a damaged state.
class SetAsideEntriesTest {
    private static final int SEGMENT_HEADER_BYTES = 36;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    @Test
    void aWriteAndAnOutcomeThatAreOnlyInLogEntriesAreListed(@TempDir Path folder) throws IOException {
        Landfall landfall = cluster.client();
        String orders = cluster.newCollection("orders");
        assertThat(landfall.transact("order", tx -> tx.put(orders, "k", "2 pallets")))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.submit(new Draft().insert(orders, "k", 1).build("twice")))
                .isInstanceOf(Outcome.Lost.class);
        int collection = cluster.nodes().health().groups().size() - 1;
        cluster.nodes().killAll();
        Path ofOrders = setAside(collection, false, folder);
        Path ofShard = setAside(Catalog.shardOf(Bytes.of("twice"), collection - 1), true, folder);

        assertThat(landfall("set-aside", ofOrders, "--transactions").error()).contains("add --kind");
        assertThat(landfall("set-aside", ofOrders, "--transactions", "--kind", "collection")
                        .succeeded()
                        .out())
                .containsPattern("order.*\"LANDED\".*2 pallets");
        assertThat(landfall("set-aside", ofShard, "--transactions", "--kind", "ledger", "--json")
                        .succeeded()
                        .out())
                .containsPattern("twice.*LOST.*unnamed-group-" + collection);
        assertThat(landfall("set-aside", ofShard.toString().replace(".1.rows", ".2.rows"), "--transactions")
                        .succeeded()
                        .out())
                .containsPattern("twice +LOST EXISTS");
        assertThat(landfall("set-aside", ofShard.toString().replace(".1.rows", ".2.rows"), ofShard, "--transactions")
                        .succeeded()
                        .out())
                .containsPattern("twice +LOST EXISTS");
        assertThat(landfall("set-aside", ofShard, ofOrders, "--transactions").error())
                .contains("of one group");
        assertThat(listedFromLogsWithoutHeaders(collection, folder)).containsPattern("order.*\"LANDED\".*2 pallets");
    }

    private static String listedFromLogsWithoutHeaders(int group, Path folder) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("set-aside", "--group", group, "--kind", "collection"));
        for (int node : cluster.nodes().members()) {
            try (var segments =
                    Files.newDirectoryStream(cluster.nodes().data(node).resolve("log"), "*.log")) {
                for (Path segment : segments) {
                    byte[] content = Files.readAllBytes(segment);
                    Arrays.fill(content, 0, SEGMENT_HEADER_BYTES, (byte) 0);
                    arguments.add(
                            Files.write(folder.resolve(segment.getFileName() + "." + node + ".damaged"), content));
                }
            }
        }
        return landfall(arguments.toArray()).succeeded().out();
    }

    /// Returns the file of the longest log's entries. A shard gets a second one, with the rows that those leave.
    private static Path setAside(int group, boolean isShard, Path folder) throws IOException {
        LogReplay longest = new LogReplay();
        for (int node : cluster.nodes().members()) {
            LogReplay log = new LogReplay();
            var _ = FileSharedLog.inspect(cluster.nodes().data(node).resolve("log"), log);
            longest = log.lastIndex(group) > longest.lastIndex(group) ? log : longest;
        }
        Encoder entries = new Encoder();
        longest.forEachEntry(
                group,
                (index, term, entry) ->
                        entries.number(index).number(term).number(0).array(entry));
        try (RocksStore store = RocksStore.open(folder.resolve("state"), _ -> {})) {
            store.setAside(group, entries.toArray()).join();
            if (isShard) {
                OfflineShard shard = store.readNow(group, rows -> new OfflineShard(group, StoredRows.view(rows)));
                longest.forEachEntry(group, shard::apply);
                store.write(group, rows -> shard.save(StoredRows.writer(rows))).join();
                store.setAside(group, new byte[0]).join();
            }
        }
        return folder.resolve("set-aside/group-" + group + ".1.rows");
    }
}
