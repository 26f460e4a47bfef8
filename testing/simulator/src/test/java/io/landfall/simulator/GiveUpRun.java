package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/// One seed's story: a load, stalls, the death of a collection or a shard or both, crashes, and the operator's order.
/// Every part writes its transaction's name as a key, and the checker remembers which of those the dead collection had
/// shown.
final class GiveUpRun implements AutoCloseable {
    private static final List<String> COLLECTIONS = List.of("a", "b", "c", "d");
    private static final int SHARDS = 3;
    private static final int SEATS = 5;
    private static final int MOST_ORDERS = 5;

    private record Sent(
            String id, List<String> collections, boolean atomic, boolean takesASeat, Supplier<Answer> answer) {
        String name() {
            return id.split("~", -1)[0];
        }
    }

    private final Random random;
    private final Scene scene;
    private final List<Sent> sent = new ArrayList<>();
    private final List<Supplier<Answer>> looks = new ArrayList<>();
    private final Map<String, Integer> dead = new TreeMap<>();
    private final List<String> findings = new ArrayList<>();
    private final Map<String, Set<String>> keys = new HashMap<>();
    private final Map<String, Outcome> listed = new LinkedHashMap<>();

    GiveUpRun(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        boolean isGathered = random.nextInt(4) > 0;
        scene = new Scene(
                seed,
                isGathered ? SimulatedCluster::giveEveryMachineSeveralLoops : _ -> {},
                Plans.idle(SHARDS, COLLECTIONS).withConvoys(isGathered));
    }

    List<String> findings() {
        scene.pass(30);
        scene.commit(part("d", put("seats", SEATS, "")));
        int kind = random.nextInt(5);
        if (kind != 0) {
            dead.put(
                    "d",
                    scene.call("create_collection { name: 'd' }")
                            .getCollection()
                            .getId());
        }
        if (kind <= 1) {
            int shard = random.nextInt(SHARDS);
            dead.put("ledger/" + shard, 1 + shard);
        }
        load(random.nextInt(20));
        stallSomething();
        load(random.nextInt(12));
        for (int group : dead.values()) {
            scene.silence(group);
            load(random.nextInt(6));
        }
        crashSome();
        scene.pass(20);
        scene.setFaults("");
        scene.pass(10);
        dead.keySet().forEach(this::giveUp);
        scene.pass(40);
        check();
        return findings;
    }

    private void load(int transactions) {
        for (int i = 0; i < transactions; i++) {
            send();
            looks.add(scene.start("deadline_millis: 1000 scan { limit: 10000 collection: 'd' }"));
            scene.pass(0.001 * random.nextInt(random.nextBoolean() ? 3 : 20));
        }
    }

    private void send() {
        String name = "n" + sent.size();
        String id = random.nextInt(4) == 0 ? name + "~2" : name;
        List<String> collections = new ArrayList<>(COLLECTIONS);
        Collections.shuffle(collections, random);
        collections = collections.subList(0, 1 + random.nextInt(3));
        boolean atomic = random.nextBoolean();
        boolean takesASeat = collections.contains("d") && random.nextBoolean();
        // A key that expires makes it take two rounds.
        String expiry = random.nextInt(3) == 0 ? "ttl { seconds: 86400 }" : "";
        StringBuilder fields = new StringBuilder("id: '" + id + "' atomic: " + atomic);
        for (String collection : collections) {
            String more = takesASeat && collection.equals("d")
                    ? "actions { add { key: 'seats' delta: -1 min: 0 } }"
                    : random.nextInt(4) == 0 ? put("hot", 1, "") : "";
            fields.append(' ').append(part(collection, put(name, 1, expiry) + more));
        }
        sent.add(new Sent(
                id, collections, atomic, takesASeat, scene.start("deadline_millis: 3000 submit { " + fields + " }")));
    }

    private void stallSomething() {
        if (random.nextBoolean()) {
            String step = List.of("COMMIT", "PEND", "GROUP_WRITE").get(random.nextInt(3));
            scene.setFaults("stalls { step: " + step + " collection: '" + COLLECTIONS.get(random.nextInt(4)) + "' }");
        }
    }

    private void crashSome() {
        List<Host> hosts = new ArrayList<>(scene.cluster.running());
        Collections.shuffle(hosts, random);
        List<Host> crashed = hosts.subList(0, List.of(0, 2, 5, 5).get(random.nextInt(4)));
        crashed.forEach(host -> host.machine.crash());
        scene.pass(random.nextInt(3));
        crashed.forEach(Host::start);
    }

    /// The crashes meet the work that the order starts.
    private void giveUp(String group) {
        for (int tries = 0; !isGivenUp(group); tries++) {
            assertThat(tries).as("orders for " + group).isLessThan(MOST_ORDERS);
            scene.cluster.running().forEach(host -> {
                var _ = host.nodeService().giveUp(group);
            });
            scene.pass(0.01 * random.nextInt(150));
            if (random.nextInt(3) == 0) {
                crashSome();
            }
            scene.pass(15);
        }
    }

    private boolean isGivenUp(String group) {
        return scene.cluster.running().stream()
                .anyMatch(host -> host.status().getConvoys().getGivenUpList().contains(group));
    }

    private void check() {
        for (String collection : COLLECTIONS) {
            List<Answer> scans = dead.containsKey(collection)
                    ? looks.stream().map(Supplier::get).toList()
                    : List.of(scene.call("scan { limit: 10000 collection: '" + collection + "' }"));
            require(
                    dead.containsKey(collection) || scans.getFirst().hasScan(),
                    "a scan gave " + scans.stream().limit(1).toList());
            Set<String> shown = new HashSet<>();
            scans.forEach(scan -> scan.getScan().getEntriesList().forEach(entry -> shown.add(entry.getKey())));
            keys.put(collection, shown);
        }
        Answer partials = scene.call("partials { limit: 1000 }");
        require(partials.hasPartials(), "the list of partials gave " + partials);
        for (Outcome partial : partials.getPartials().getPartialsList()) {
            String id = partial.getLabel().isEmpty() ? partial.getId() : partial.getContext();
            require(listed.put(id, partial) == null, id + " is listed twice");
        }
        int sold = 0;
        for (Sent each : sent) {
            Outcome told = each.answer.get().getOutcome();
            if (told.getOutcome() == Outcome.Kind.COMMITTED) {
                require(landedIn(each).containsAll(living(each)), each.id + " was confirmed, and taken back");
            } else if (told.getOutcome() == Outcome.Kind.LOST) {
                // Only if its shard alone knew of the loss, and all its parts may have been staged.
                boolean isExcused = listed.containsKey(each.id)
                        && (dead.size() > 1
                                || (landedIn(each).containsAll(each.collections)
                                        && told.getPartsList().stream()
                                                .allMatch(part -> part.getReason() == Reason.REASON_UNSPECIFIED)));
                require(landedIn(each).isEmpty() || isExcused, each.id + " was lost, and has landed");
            }
            if (dead.containsValue(Catalog.shardOf(Bytes.of(each.name()), SHARDS))) {
                checkWithoutItsShard(each);
            } else if (checkOutcome(each, told) == Outcome.Kind.COMMITTED && each.takesASeat) {
                sold++;
            }
        }
        require(sold <= SEATS, sold + " seats are sold");
        for (Host host : scene.cluster.running()) {
            NodeStatus status = host.status();
            require(status.getOpenTransactions() == 0, "it stays open: " + status.getOldestPending());
            require(status.getOpenParts() == 0, "parts stay open without " + dead);
        }
    }

    private void checkWithoutItsShard(Sent each) {
        List<String> landedIn = landedIn(each);
        // The shard may have recorded a partial, but these holds outlast the load.
        boolean isWholeOrLost = landedIn.isEmpty() || landedIn.containsAll(living(each));
        require(isWholeOrLost || listed.containsKey(each.id), each.id + " is only in " + landedIn + ", and not listed");
    }

    private Outcome.Kind checkOutcome(Sent each, Outcome told) {
        Outcome outcome = scene.call("resolve { id: '" + each.id + "' }").getOutcome();
        List<String> landedIn = landedIn(each);
        String story = each + " is in " + landedIn + ", was told " + told.getOutcome() + " and is " + outcome;
        boolean isUnknown =
                outcome.getPartsList().stream().anyMatch(part -> part.getState() == PartOutcome.State.UNKNOWN);
        switch (outcome.getOutcome()) {
            case LOST -> require(landedIn.isEmpty(), story);
            case COMMITTED -> require(landedIn.containsAll(living(each)), story);
            case PARTIAL -> require(listed.containsKey(each.id) && (isUnknown || !each.atomic), story);
            default -> require(false, story);
        }
        for (PartOutcome part : outcome.getPartsList()) {
            String collection = part.getCollection();
            require(
                    switch (part.getState()) {
                        case LANDED ->
                            (part.getRevision() > 0
                                            || (outcome.getWithoutRevisions()
                                                    && !living(each).equals(each.collections)))
                                    && (landedIn.contains(collection) || dead.containsKey(collection));
                        case NOT_LANDED -> !landedIn.contains(collection);
                        default -> dead.containsKey(collection);
                    },
                    story);
        }
        boolean wasFinal =
                told.getOutcome() != Outcome.Kind.PENDING && told.getOutcome() != Outcome.Kind.KIND_UNSPECIFIED;
        boolean wasConfirmed = told.getOutcome() == Outcome.Kind.COMMITTED;
        require(!wasFinal || told.getOutcome() == outcome.getOutcome() || (wasConfirmed && isUnknown), story);
        return outcome.getOutcome();
    }

    private List<String> living(Sent each) {
        return each.collections.stream()
                .filter(collection -> !dead.containsKey(collection))
                .toList();
    }

    private List<String> landedIn(Sent each) {
        return each.collections.stream()
                .filter(collection -> keys.getOrDefault(collection, Set.of()).contains(each.name()))
                .toList();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            findings.add(otherwise);
        }
    }

    @Override
    public void close() {
        scene.close();
    }
}
