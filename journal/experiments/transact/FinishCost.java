import module java.base;

import com.google.protobuf.ByteString;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ReadRequest;
import io.landfall.api.Run;
import io.landfall.api.Transaction;
import io.landfall.api.Turn;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.calls.TransactCalls;
import io.landfall.transact.Clocks;
import java.lang.management.ManagementFactory;

/// The thread's CPU time for a node to take in three reads and a commit of three parts, as plain calls and as a
/// run.
///
///     ./landfall java journal/experiments/transact/FinishCost.java
class FinishCost implements Clocks {
    static long sink;

    static void main() {
        String name = "booking-0192f0c1-7d3a";
        var parts = Transaction.newBuilder();
        for (String collection : List.of("orders-003", "invoices-003", "capacity-017")) {
            var part = parts.addPartsBuilder().setCollection(collection);
            part.addChecksBuilder().setKey("owed/1234567").setRevision(123_456);
            part.addActionsBuilder().getPutBuilder().setKey("owed/1234567").setText("x".repeat(40));
        }
        var read = ReadRequest.newBuilder().setCollection("orders-003").addKeys("owed/1234567");
        var turn = Turn.newBuilder().setName(name).setSinceMicros(1L << 50).setDatedByPing(true).setPatienceMillis(2000);
        var run = Run.newBuilder().setName(name).setElapsedMicros(900).setLeftMillis(28_000).setPatienceMillis(2000);
        var submit = parts.clone().setId(name).setCallId(7).setSinceMicros(1L << 50).setDatedByPing(true);
        var finish = Call.newBuilder();
        finish.getTransactBuilder().setRun(run).setCallId(7).setTransaction(parts);
        var plain = batch(Call.newBuilder().setRead(read.clone().setTurn(turn).setTentative(true)), Call.newBuilder().setSubmit(submit));
        var runs = batch(Call.newBuilder().setRead(read.clone().setRun(run)), finish);
        for (int round = 0; round < 7; round++) {
            IO.println("plain %.2f µs, as a run %.2f µs".formatted(time(plain, false), time(runs, true)));
        }
    }

    static List<byte[]> batch(Call.Builder read, Call.Builder end) {
        return IntStream.range(0, 64).mapToObj(i -> (i % 4 == 3 ? end : read).setTag(1000 + i).build().toByteArray()).toList();
    }

    static double time(List<byte[]> batch, boolean asRun) {
        BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> router = (calls, answers) -> calls.forEach(call -> {
            sink += call.kind() == Call.RequestCase.READ ? call.read().collection().length() : call.transaction().partCount();
            answers.accept(new ClientAnswer.Encoded(call.tag(), Answer.ResponseCase.OUTCOME, ByteString.EMPTY));
        });
        BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> front = asRun ? new TransactCalls(router, io.landfall.transact.Room.NONE, new FinishCost())::run : router;
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < 10_000; i++) {
            front.accept(batch.stream().map(bytes -> ClientCall.decode(bytes, 0, bytes.length)).toList(), _ -> sink++);
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1e3 / 160_000;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long nowMicros() {
        return 1_700_000_000_000_000L + System.nanoTime() / 1_000;
    }
}
