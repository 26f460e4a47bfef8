package io.landfall.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.ClusterOverview;
import io.landfall.api.NodeOverview;
import io.landfall.api.Survey;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import io.landfall.server.messaging.MessageBus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Asks every node what it is doing, but only when a client wants an overview. Any thread may call.
///
/// Nodes are asked in rows of 32, each through one of its own, so that among 1,000 none talks to more than 64. It uses
/// the peer network and no group, so it works without any majority.
public final class OverviewCollector {
    private static final int ROW = 32;
    private static final int DELEGATES_TRIED = 3;
    private static final long NODE_PATIENCE_NANOS = MILLISECONDS.toNanos(1000);
    private static final long ROW_PATIENCE_NANOS = MILLISECONDS.toNanos(1500);
    private static final int INBOX = -1;

    private final String cluster;
    private final MessageBus bus;
    private final Loop loop;
    private final Executor background;
    private final Supplier<Catalog> catalog;
    private final Supplier<CompletableFuture<Survey>> sampler;
    private final Map<Long, CompletableFuture<Optional<Survey>>> asking = new HashMap<>();
    /// How many times in a row each node has failed to answer, so that the next delegate is a likelier one.
    private final Map<Integer, Integer> silences = new HashMap<>();

    private long nextCall;
    private @Nullable CompletableFuture<ClusterOverview> latest;
    private long latestNanos;

    /// @param bus the first loop's, on which the asking is done
    /// @param background joins the rows, which in a large cluster is too slow for a loop
    public OverviewCollector(
            String cluster,
            MessageBus bus,
            Supplier<Catalog> catalog,
            Supplier<CompletableFuture<Survey>> sampler,
            Executor background) {
        this.background = background;
        this.cluster = cluster;
        this.bus = bus;
        this.catalog = catalog;
        this.sampler = sampler;
        loop = bus.loop();
    }

    public CompletableFuture<ClusterOverview> overview() {
        return CompletableFuture.supplyAsync(this::sharedOverview, loop).thenCompose(shared -> shared);
    }

    /// What a few nodes say of themselves to each witness. It leaves out the witnesses that do not answer.
    public CompletableFuture<List<Survey>> survey(List<Integer> nodes, List<Integer> witnesses) {
        return CompletableFuture.supplyAsync(
                        () -> all(witnesses.stream()
                                .map(witness -> through(witness, nodes))
                                .toList()),
                        loop)
                .thenCompose(found -> found)
                .thenApply(found ->
                        found.stream().filter(each -> each.getNodesCount() > 0).toList());
    }

    private CompletableFuture<Survey> through(int witness, List<Integer> nodes) {
        List<Integer> row =
                Stream.concat(Stream.of(witness), nodes.stream()).distinct().toList();
        return ask(witness, row, ROW_PATIENCE_NANOS).thenApply(answer -> answer.orElse(Survey.getDefaultInstance()));
    }

    private CompletableFuture<ClusterOverview> sharedOverview() {
        if (latest == null || (latest.isDone() && loop.nanoTime() - latestNanos >= NodeSampler.SHARED_NANOS)) {
            latestNanos = loop.nanoTime();
            List<Integer> nodes = catalog.get().nodes().stream()
                    .filter(node -> !node.retired())
                    .map(Catalog.Node::id)
                    .toList();
            List<CompletableFuture<Survey>> rows = Lists.partition(nodes, ROW).stream()
                    .map(row -> row.contains(bus.self()) ? askEach(row) : askRow(row, DELEGATES_TRIED))
                    .toList();
            latest = all(rows)
                    .thenApplyAsync(
                            found -> OverviewMapper.of(cluster, bus.self(), catalog.get(), SurveyMerger.join(found)),
                            background);
        }
        return latest;
    }

    private CompletableFuture<Survey> askEach(List<Integer> nodes) {
        return all(nodes.stream()
                        .map(node -> ask(node, List.of(node), NODE_PATIENCE_NANOS)
                                .thenApply(answer -> answer.orElseGet(() -> notAnswering(node))))
                        .toList())
                .thenApply(SurveyMerger::join);
    }

    /// If no delegate answers, nothing is known of the row, and the overview says so.
    private CompletableFuture<Survey> askRow(List<Integer> row, int tries) {
        if (row.size() <= DELEGATES_TRIED) {
            return askEach(row);
        }
        if (tries == 0) {
            return CompletableFuture.completedFuture(Survey.getDefaultInstance());
        }
        int delegate = row.stream()
                .min(Comparator.comparing(node -> silences.getOrDefault(node, 0)))
                .orElseThrow();
        return ask(delegate, row, ROW_PATIENCE_NANOS)
                .thenCompose(answer ->
                        answer.map(CompletableFuture::completedFuture).orElseGet(() -> askRow(row, tries - 1)));
    }

    private CompletableFuture<Optional<Survey>> ask(int node, List<Integer> about, long patienceNanos) {
        long call = nextCall++;
        CompletableFuture<Optional<Survey>> answer = new CompletableFuture<>();
        asking.put(call, answer);
        bus.sendTo(node, INBOX, new ReplyAddress(bus.self(), INBOX, call), new ToGateway.Survey(about));
        loop.schedule(patienceNanos, () -> finish(call, Optional.empty()));
        return answer.whenComplete((found, _) ->
                silences.compute(node, (_, times) -> found.isPresent() ? null : times == null ? 1 : times + 1));
    }

    private void finish(long call, Optional<Survey> found) {
        CompletableFuture<Optional<Survey>> answer = asking.remove(call);
        if (answer != null) {
            answer.complete(found);
        }
    }

    public void asked(ReplyAddress from, ToGateway.Survey request) {
        List<Integer> nodes = request.nodes();
        loop.execute(() -> {
            if (nodes.size() <= ROW && nodes.contains(bus.self())) {
                var _ = (nodes.size() == 1 ? sampler.get() : askEach(nodes))
                        .thenAccept(found -> bus.sendTo(
                                from.node(),
                                INBOX,
                                new ReplyAddress(bus.self(), INBOX, from.call()),
                                new ToGateway.Surveyed(
                                        new Bytes(SurveyMerger.fitted(found).toByteArray()))));
            }
        });
    }

    public void answered(long call, ToGateway.Surveyed answer) {
        loop.execute(() -> {
            try {
                finish(call, Optional.of(Survey.parseFrom(answer.findings().array())));
            } catch (InvalidProtocolBufferException _) {
                finish(call, Optional.empty());
            }
        });
    }

    private static Survey notAnswering(int node) {
        return Survey.newBuilder()
                .addNodes(Survey.Node.newBuilder()
                        .setOverview(NodeOverview.newBuilder().setId(node).setState(NodeOverview.State.NOT_ANSWERING)))
                .build();
    }

    private static CompletableFuture<List<Survey>> all(List<CompletableFuture<Survey>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }
}
