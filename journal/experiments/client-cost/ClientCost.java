package io.landfall.bench;

import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.*;
import io.landfall.bench.traffic.*;
import io.landfall.bench.verify.Witness;
import io.landfall.client.Landfall;
import io.landfall.client.Settings;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.*;

/// The Java client's CPU for one of Tidewell's bookings, against five stubs that commit everything at once.
///
///     javac -cp 'target/dist/lib/*' -d OUT ClientCost.java
///     java -cp 'OUT:target/dist/lib/*' io.landfall.bench.ClientCost serve PORT      # on another core
///     java -cp 'OUT:target/dist/lib/*' io.landfall.bench.ClientCost RATE PORT
public class ClientCost {
    public static void main(String[] args) throws Exception {
        int port = Integer.parseInt(args[1]);
        if (args[0].equals("serve")) {
            for (int node = 0; node < 5; node++) {
                NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", port + node))
                        .directExecutor().addService(new Stub()).build().start();
            }
            Thread.sleep(Long.MAX_VALUE);
        }
        int rate = Integer.parseInt(args[0]);
        List<String> nodes = new ArrayList<>();
        for (int node = 0; node < 5; node++) nodes.add("127.0.0.1:" + (port + node));
        Landfall client = Landfall.connect(nodes, Settings.defaults().withLinger(Duration.ofMillis(1)));
        Tidewell workload = new Tidewell(new Arrivals(rate, 8, 1), 300, new Tidewell.Heat.Fixed(), Op.Kind.RMW);
        Tally tally = new Tally(0, false);
        Driver driver = new Driver(List.of(client.async()), Witness.NONE, tally, 100_000, null);
        ReadAhead lines = new ReadAhead(workload);
        driver.openLoop(lines, 14);
        StringBuilder said = new StringBuilder();
        for (int end = 17; end <= 23; end += 3) {
            long[] before = used(tally);
            driver.openLoop(lines, end);
            long[] after = used(tally);
            double bookings = after[0] - before[0];
            said.append(String.format("%.0f/s %.1f+%.1f+%.1f us %.0f B; ", bookings / 3, (after[1] - before[1]) / bookings / 1000,
                    (after[2] - before[2]) / bookings / 1000, (after[3] - before[3]) / bookings / 1000, (after[4] - before[4]) / bookings));
        }
        System.out.println(said + "(client's threads + caller + generator)");
        System.exit(0);
    }

    private static long[] used(Tally tally) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] used = {tally.count(BookingFate.COMMITTED), 0, 0, 0, 0};
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            int kind = thread.getName().startsWith("landfall-client") ? 1 : thread.getName().equals("bench-reader") ? 3 : 2;
            used[kind] += threads.getThreadCpuTime(thread.threadId());
            used[4] += kind == 3 ? 0 : threads.getThreadAllocatedBytes(thread.threadId());
        }
        return used;
    }

    private static class Stub extends LandfallGrpc.LandfallImplBase {
        @Override
        public StreamObserver<Calls> session(StreamObserver<Answers> out) {
            return new StreamObserver<>() {
                public void onNext(Calls calls) {
                    Answers.Builder answers = Answers.newBuilder();
                    for (Call call : calls.getCallsList()) answers.addAnswers(answer(call).setTag(call.getTag()));
                    out.onNext(answers.build());
                }

                public void onError(Throwable broken) {}

                public void onCompleted() {}
            };
        }

        private static Answer.Builder answer(Call call) {
            if (call.hasRead()) {
                ReadResponse.Builder read = ReadResponse.newBuilder().setRevision(99_999).setTentative(true);
                for (String key : call.getRead().getKeysList()) {
                    read.addEntries(Entry.newBuilder().setKey(key).setRevision(9_999).setInt(1_000_000).setTransaction("0".repeat(32)));
                }
                return Answer.newBuilder().setRead(read);
            }
            if (call.hasSubmit()) {
                Outcome.Builder outcome = Outcome.newBuilder().setId(call.getSubmit().getId()).setOutcome(Outcome.Kind.COMMITTED);
                for (Part part : call.getSubmit().getPartsList()) {
                    outcome.addParts(PartOutcome.newBuilder().setCollection(part.getCollection()).setState(PartOutcome.State.LANDED).setRevision(99_999));
                }
                return Answer.newBuilder().setOutcome(outcome).setTiming(Timing.newBuilder().setAllowance(1024));
            }
            return Answer.newBuilder().setFailure(Failure.newBuilder().setCode(3))
                    .setRoute(Route.newBuilder().setWallMicros(System.currentTimeMillis() * 1000));
        }
    }
}
