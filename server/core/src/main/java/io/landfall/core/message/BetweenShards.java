package io.landfall.core.message;

import io.landfall.core.model.Included;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How the ledger's shards take a cut. The first shard's leader gives the orders.
public sealed interface BetweenShards extends Message {
    /// The steps of an attempt. Each is ordered only once every shard has reported the one before.
    enum CutStep implements Numbered {
        /// Changes nothing. A leader reports once it has closed the tickets that it inherited.
        PROBE(0),
        /// The leader stops sending LAST, and reports once none is in force for an undecided transaction.
        PREPARE(1),
        /// The leader stops deciding to commit, and reports at once.
        PAUSE(2),
        /// The leader goes on, and reports once all that it had decided before the pause is closed in its log.
        RESUME(3);

        private static final Numbering<CutStep> ALL = Numbering.of(values());

        private final int number;

        CutStep(int number) {
            this.number = number;
        }

        @Override
        public int number() {
            return number;
        }
    }

    /// @param attempt higher than that of any earlier attempt, by any driver
    /// @param limitMillis how long the leader waits for the next order, before it gives the attempt up
    /// @param collections with PAUSE, those whose revisions are wanted
    /// @param lastKept the number of the last cut that the feed has kept
    record CutOrder(CutStep step, long attempt, int limitMillis, List<Integer> collections, long lastKept)
            implements BetweenShards {
        @Override
        public void write(Encoder out) {
            out.choice(step)
                    .number(attempt)
                    .number(limitMillis)
                    .integers(collections)
                    .number(lastKept);
        }

        static CutOrder read(Decoder in) {
            return new CutOrder(in.choice(CutStep.ALL), in.number(), in.integer(), in.integers(), in.number());
        }
    }

    /// @param feed after RESUME, the shard's entries in the cut, if it keeps a feed
    /// @param revisions after RESUME, for each collection that was wanted, those that this leader knows to be in it
    record CutReport(
            CutStep step,
            long attempt,
            int shard,
            int term,
            @Nullable Included feed,
            List<Included> revisions) implements BetweenShards {
        @Override
        public void write(Encoder out) {
            out.choice(step).number(attempt).number(shard).number(term);
            out.optional(feed, Included::write).list(revisions, Included::write);
        }

        static CutReport read(Decoder in) {
            return new CutReport(
                    in.choice(CutStep.ALL),
                    in.number(),
                    in.integer(),
                    in.integer(),
                    in.optional(Included::read),
                    in.list(Included::read));
        }
    }

    /// Answers a repeated order that cannot be reported yet, because a transaction waits for this collection.
    record CutDelayed(long attempt, int shard, int collection) implements BetweenShards {
        @Override
        public void write(Encoder out) {
            out.number(attempt).number(shard).number(collection);
        }

        static CutDelayed read(Decoder in) {
            return new CutDelayed(in.number(), in.integer(), in.integer());
        }
    }

    /// The leader has not taken the step before, or has given the attempt up.
    record CutRefused(long attempt) implements BetweenShards {
        @Override
        public void write(Encoder out) {
            out.number(attempt);
        }
    }
}
