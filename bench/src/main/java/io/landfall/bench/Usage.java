package io.landfall.bench;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/// What happened between two [Mark]s, as rates, so that the figures of several generators add up.
///
/// @param ownCores the benchmark's own CPU
/// @param nodes those that answered both times and did not visibly restart; the figures after it are their sums
record Usage(
        double seconds,
        double committedPerSecond,
        double endedPerSecond,
        double ownCores,
        int nodes,
        double cores,
        double mostCores,
        long connections,
        long mostConnections,
        double messagesPerSecond,
        double framesPerSecond) {

    /// Means, and the figures of the busiest node.
    record PerNode(
            double cores,
            double mostCores,
            double connections,
            long mostConnections,
            double messagesPerSecond,
            double framesPerSecond) {}

    static Usage between(Mark from, Mark to) {
        double seconds = Math.max(1e-3, (to.nanos() - from.nanos()) / 1e9);
        Usage usage = new Usage(
                seconds,
                (to.committed() - from.committed()) / seconds,
                Math.max(1, to.ended() - from.ended()) / seconds,
                (to.ownCpuMillis() - from.ownCpuMillis()) / 1e3 / seconds,
                0,
                0,
                0,
                0,
                0,
                0,
                0);
        for (var node : to.nodes().entrySet()) {
            NodeMeters.Meters before = from.nodes().get(node.getKey());
            if (before != null && before.cpuMillis() <= node.getValue().cpuMillis()) {
                usage = usage.plus(ofNode(seconds, before, node.getValue()));
            }
        }
        return usage;
    }

    private static Usage ofNode(double seconds, NodeMeters.Meters before, NodeMeters.Meters after) {
        double cores = (after.cpuMillis() - before.cpuMillis()) / 1e3 / seconds;
        return new Usage(
                seconds,
                0,
                0,
                0,
                1,
                cores,
                cores,
                after.connections(),
                after.connections(),
                (after.messages() - before.messages()) / seconds,
                (after.frames() - before.frames()) / seconds);
    }

    Usage plus(Usage other) {
        return new Usage(
                Math.min(seconds, other.seconds),
                committedPerSecond + other.committedPerSecond,
                endedPerSecond + other.endedPerSecond,
                ownCores + other.ownCores,
                nodes + other.nodes,
                cores + other.cores,
                Math.max(mostCores, other.mostCores),
                connections + other.connections,
                Math.max(mostConnections, other.mostConnections),
                messagesPerSecond + other.messagesPerSecond,
                framesPerSecond + other.framesPerSecond);
    }

    double serverCpuMsPerBooking() {
        return 1e3 * cores / endedPerSecond;
    }

    double ownCpuMsPerBooking() {
        return 1e3 * ownCores / endedPerSecond;
    }

    PerNode perNode() {
        double count = Math.max(1, nodes);
        return new PerNode(
                Report.rounded(cores / count),
                Report.rounded(mostCores),
                Math.rint(connections / count),
                mostConnections,
                Math.rint(messagesPerSecond / count),
                Math.rint(framesPerSecond / count));
    }

    void write(DataOutput out) throws IOException {
        out.writeDouble(seconds);
        out.writeDouble(committedPerSecond);
        out.writeDouble(endedPerSecond);
        out.writeDouble(ownCores);
        out.writeInt(nodes);
        out.writeDouble(cores);
        out.writeDouble(mostCores);
        out.writeLong(connections);
        out.writeLong(mostConnections);
        out.writeDouble(messagesPerSecond);
        out.writeDouble(framesPerSecond);
    }

    static Usage read(DataInput in) throws IOException {
        return new Usage(
                in.readDouble(),
                in.readDouble(),
                in.readDouble(),
                in.readDouble(),
                in.readInt(),
                in.readDouble(),
                in.readDouble(),
                in.readLong(),
                in.readLong(),
                in.readDouble(),
                in.readDouble());
    }
}
