package io.landfall.bench.traffic;

import static java.util.Objects.requireNonNull;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import io.landfall.bench.traffic.Recent.Document;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/// Tidewell with every shipper on file. Each booking reads and checks its shipper's record, which lies with the
/// shipper's orders, and two plain reads of recent documents go with it.
public final class Shippers implements Workload {
    private static final int LEAST_BYTES = 100;
    private static final int MOST_BYTES = 1_000;
    private static final int READS = 2;

    private final Arrivals arrivals;
    private final Tidewell tidewell;
    private final int records;
    private final Recent documents = new Recent();
    private final Queue<Line> reads = new ArrayDeque<>();

    public Shippers(Arrivals arrivals, int collections, Op.Kind reservation, int records) {
        this.arrivals = arrivals;
        this.tidewell = new Tidewell(arrivals, collections, new Tidewell.Heat.Fixed(), reservation, records, 1);
        this.records = records;
    }

    @Override
    public Line next() {
        if (!reads.isEmpty()) {
            return reads.remove();
        }
        Booking booking = tidewell.next();
        for (Part part : booking.parts()) {
            Op first = part.ops().getFirst();
            if (first.kind() == Op.Kind.INSERT) {
                documents.add(new Document(booking.at(), part.collection(), first.key()));
            }
        }
        for (int i = 0; i < READS; i++) {
            Document document = requireNonNull(documents.draw(arrivals.random));
            reads.add(new Line.Get(booking.at(), Map.of(document.collection(), List.of(document.key()))));
        }
        int shipper = tidewell.lastShipper();
        List<Part> parts = new ArrayList<>(booking.parts());
        Op order = parts.getFirst().ops().getFirst();
        Op check = Op.check("shipper/" + shipper);
        parts.set(0, new Part(tidewell.ordersOf(shipper), List.of(order, check)));
        return new Booking(booking.at(), booking.id(), parts, booking.hot());
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        tidewell.forEachLoad(loader);
        for (int shipper = 0; shipper < records; shipper++) {
            long bytes = LEAST_BYTES + Math.floorMod(Values.hash(shipper, 0), MOST_BYTES - LEAST_BYTES + 1);
            loader.accept(new Load(tidewell.ordersOf(shipper), "shipper/" + shipper, false, bytes));
        }
    }

    @Override
    public String name() {
        return tidewell.name() + "-shippers";
    }

    @Override
    public List<String> collections() {
        return tidewell.collections();
    }

    /// A read may find a document that an earlier run with the same seed wrote.
    @Override
    public List<String> prefixesThatMatter(String collection) {
        return List.of("balance/", "order/", "invoice/", "track/", "hold/");
    }
}
