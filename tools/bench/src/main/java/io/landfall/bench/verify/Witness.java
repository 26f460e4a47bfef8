package io.landfall.bench.verify;

import io.landfall.api.ReadResponse;
import io.landfall.bench.traffic.Flight;
import io.landfall.bench.traffic.Line.Booking;
import io.landfall.client.Outcome;
import java.util.List;
import java.util.function.Consumer;

/// Is told of every request before it is sent, and then of its answer. Any thread may call.
public interface Witness {
    interface Watch {
        Flight flight();

        /// Returns whether this repeats an answer already given for the ID, in this run or an earlier one.
        boolean answered(Outcome outcome);

        /// It ended with an error, and so claims nothing.
        default void rejected() {}

        /// Its name has passed the retention of outcomes, so an earlier copy of it may or may not have landed.
        default void expired() {}
    }

    Watch watch(Booking booking);

    Consumer<ReadResponse> watchRead(String collection, List<String> keys);

    /// Keeps nothing, and so can run for ever.
    Witness NONE = new Witness() {
        @Override
        public Watch watch(Booking booking) {
            record Unwatched(Flight flight) implements Watch {
                @Override
                public boolean answered(Outcome outcome) {
                    return false;
                }
            }
            return new Unwatched(new Flight(booking, () -> {}));
        }

        @Override
        public Consumer<ReadResponse> watchRead(String collection, List<String> keys) {
            return _ -> {};
        }
    };
}
