package io.landfall.bench;

import static io.landfall.bench.BenchReport.rounded;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.landfall.api.Machine;
import io.landfall.api.NodeStatus;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/// What happened between two [Mark]s, as rates, so that the figures of several generators add up.
///
/// @param nodes those that answered both times and did not visibly restart
/// @param machinesById those of the generators and of these nodes, each once
record Usage(
        double seconds,
        double committedPerSecond,
        double endedPerSecond,
        List<ProcessUse> generators,
        List<ProcessUse> nodes,
        Map<Long, MachineUse> machinesById) {

    /// All but the connections are for each second.
    record ProcessUse(
            double cores,
            double allocatedBytes,
            long connections,
            double messages,
            double frames,
            double peerWrites,
            double writes,
            double gapMicros,
            Map<String, Double> messagesByKind) {
        static ProcessUse between(NodeStatus before, NodeStatus after, double seconds) {
            return new ProcessUse(
                    (after.getCpuMillis() - before.getCpuMillis()) / 1e3 / seconds,
                    (after.getAllocatedBytes() - before.getAllocatedBytes()) / seconds,
                    count(after, "peer_connections_opened") - count(after, "peer_connections_closed"),
                    (count(after, "peer_messages") - count(before, "peer_messages")) / seconds,
                    (count(after, "peer_frames") - count(before, "peer_frames")) / seconds,
                    (count(after, "peer_writes") - count(before, "peer_writes")) / seconds,
                    (count(after, "paced_writes") - count(before, "paced_writes")) / seconds,
                    (count(after, "paced_gap_micros") - count(before, "paced_gap_micros")) / seconds,
                    byKind(before, after, seconds));
        }

        /// The network's channels, and the protocol's messages that the application's channel carries.
        private static Map<String, Double> byKind(NodeStatus before, NodeStatus after, double seconds) {
            Map<String, Double> rates = new TreeMap<>();
            for (String counter : after.getCountersMap().keySet()) {
                String kind = counter.replaceFirst("^peer_messages_", "").replaceFirst("^sent_", "application.");
                if (!kind.equals(counter)) {
                    rates.put(kind, (count(after, counter) - count(before, counter)) / seconds);
                }
            }
            return rates;
        }

        private static long count(NodeStatus status, String counter) {
            return status.getCountersOrDefault(counter, 0);
        }
    }

    /// What it sent is what its busiest network interface did. A sum would count a tunnel's or a bond's packets twice.
    record MachineUse(
            String name,
            int cores,
            double busyCores,
            double stealCores,
            double sentBytesPerSecond,
            double sentPacketsPerSecond,
            double tcpSegmentsPerSecond,
            double writtenBytesPerSecond) {
        static MachineUse between(String name, Machine before, Machine after, double seconds) {
            Machine.Sent sent = after.getSentMap().entrySet().stream()
                    .map(link -> minus(link.getValue(), before.getSentOrDefault(link.getKey(), link.getValue())))
                    .max(Comparator.comparingLong(Machine.Sent::getBytes))
                    .orElse(Machine.Sent.getDefaultInstance());
            return new MachineUse(
                    name,
                    after.getCores(),
                    rounded((after.getBusyMillis() - before.getBusyMillis()) / 1e3 / seconds),
                    rounded((after.getStealMillis() - before.getStealMillis()) / 1e3 / seconds),
                    Math.rint(sent.getBytes() / seconds),
                    Math.rint(sent.getPackets() / seconds),
                    Math.rint((after.getTcpSegments() - before.getTcpSegments()) / seconds),
                    Math.rint((after.getWrittenBytes() - before.getWrittenBytes()) / seconds));
        }

        private static Machine.Sent minus(Machine.Sent after, Machine.Sent before) {
            return Machine.Sent.newBuilder()
                    .setBytes(after.getBytes() - before.getBytes())
                    .setPackets(after.getPackets() - before.getPackets())
                    .build();
        }
    }

    /// Means, and the figures of the busiest node.
    ///
    /// @param writesPerSecond to the sockets of peers and sessions
    /// @param gapMs how long the packet budget kept a connection from writing again, on average
    record PerNode(
            double cores,
            double mostCores,
            double connections,
            long mostConnections,
            double messagesPerSecond,
            double framesPerSecond,
            double peerWritesPerSecond,
            double writesPerSecond,
            double mostWritesPerSecond,
            double gapMs) {}

    /// Sums over all machines or nodes, divided by the bookings that ended.
    record PerBooking(
            double wireBytes,
            double packets,
            double peerMessages,
            double peerFrames,
            double peerWrites,
            Map<String, Double> peerMessagesByKind,
            double serverAllocatedBytes,
            double diskBytes,
            double benchAllocatedBytes) {}

    private static final JsonMapper JSON = new JsonMapper();

    static Usage between(Mark from, Mark to) {
        double seconds = Math.max(1e-3, (to.nanos() - from.nanos()) / 1e9);
        Map<Long, MachineUse> machines = new TreeMap<>();
        Machine own = to.own().getMachine();
        machines.put(own.getId(), MachineUse.between(own.getName(), from.own().getMachine(), own, seconds));
        List<ProcessUse> nodes = new ArrayList<>();
        to.nodes().forEach((address, after) -> {
            NodeStatus before = from.nodes().get(address);
            if (before != null && before.getCpuMillis() <= after.getCpuMillis()) {
                nodes.add(ProcessUse.between(before, after, seconds));
                String host = address.substring(0, address.lastIndexOf(':'));
                machines.putIfAbsent(
                        after.getMachine().getId(),
                        MachineUse.between(host, before.getMachine(), after.getMachine(), seconds));
            }
        });
        return new Usage(
                seconds,
                (to.committed() - from.committed()) / seconds,
                Math.max(1, to.ended() - from.ended()) / seconds,
                List.of(ProcessUse.between(from.own(), to.own(), seconds)),
                nodes,
                machines);
    }

    Usage plus(Usage other) {
        Map<Long, MachineUse> machines = new TreeMap<>(other.machinesById);
        machines.putAll(machinesById);
        return new Usage(
                Math.min(seconds, other.seconds),
                committedPerSecond + other.committedPerSecond,
                endedPerSecond + other.endedPerSecond,
                Stream.concat(generators.stream(), other.generators.stream()).toList(),
                Stream.concat(nodes.stream(), other.nodes.stream()).toList(),
                machines);
    }

    double serverCpuMsPerBooking() {
        return 1e3 * perBooking(nodes, ProcessUse::cores);
    }

    double ownCpuMsPerBooking() {
        return 1e3 * perBooking(generators, ProcessUse::cores);
    }

    List<MachineUse> machines() {
        return machinesById.values().stream()
                .sorted(Comparator.comparing(MachineUse::name))
                .toList();
    }

    double mostStealCores() {
        return machines().stream().mapToDouble(MachineUse::stealCores).max().orElse(0);
    }

    PerBooking perBooking() {
        return new PerBooking(
                Math.rint(perBooking(machines(), MachineUse::sentBytesPerSecond)),
                rounded(perBooking(machines(), MachineUse::sentPacketsPerSecond)),
                rounded(perBooking(nodes, ProcessUse::messages)),
                rounded(perBooking(nodes, ProcessUse::frames)),
                rounded(perBooking(nodes, ProcessUse::peerWrites)),
                messagesByKind(),
                Math.rint(perBooking(nodes, ProcessUse::allocatedBytes)),
                Math.rint(perBooking(machines(), MachineUse::writtenBytesPerSecond)),
                Math.rint(perBooking(generators, ProcessUse::allocatedBytes)));
    }

    private Map<String, Double> messagesByKind() {
        Map<String, Double> kinds = new TreeMap<>();
        nodes.forEach(node -> node.messagesByKind.forEach((kind, rate) -> kinds.merge(kind, rate, Double::sum)));
        kinds.replaceAll((_, rate) -> rounded(rate / endedPerSecond));
        kinds.values().removeIf(each -> each == 0);
        return kinds;
    }

    private <T> double perBooking(List<T> all, ToDoubleFunction<T> perSecond) {
        return all.stream().mapToDouble(perSecond).sum() / endedPerSecond;
    }

    PerNode perNode() {
        return new PerNode(
                rounded(mean(ProcessUse::cores)),
                rounded(nodes.stream().mapToDouble(ProcessUse::cores).max().orElse(0)),
                Math.rint(mean(ProcessUse::connections)),
                nodes.stream().mapToLong(ProcessUse::connections).max().orElse(0),
                Math.rint(mean(ProcessUse::messages)),
                Math.rint(mean(ProcessUse::frames)),
                Math.rint(mean(ProcessUse::peerWrites)),
                Math.rint(mean(ProcessUse::writes)),
                Math.rint(nodes.stream().mapToDouble(ProcessUse::writes).max().orElse(0)),
                rounded(mean(ProcessUse::gapMicros) / 1e3 / Math.max(1, mean(ProcessUse::writes))));
    }

    private double mean(ToDoubleFunction<ProcessUse> figure) {
        return nodes.stream().mapToDouble(figure).average().orElse(0);
    }

    void write(DataOutput out) throws IOException {
        byte[] json = JSON.writeValueAsBytes(this);
        out.writeInt(json.length);
        out.write(json);
    }

    static Usage read(DataInput in) throws IOException {
        byte[] json = new byte[in.readInt()];
        in.readFully(json);
        return JSON.readValue(json, Usage.class);
    }
}
