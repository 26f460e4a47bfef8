package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;

/// A key as the waiting room knows it. Two keys of one collection that have the same hash only wait for each other.
public record WantedKey(int collection, long hash, Use use) {
    public enum Use implements Numbered {
        CHECK(0),
        ADD(1),
        /// A put or a delete, whatever the key holds.
        PUT(2),
        /// A write that rests on a check of the same key.
        REWRITE(3);

        private static final Numbering<Use> ALL = Numbering.of(values());

        private final int number;

        Use(int number) {
            this.number = number;
        }

        @Override
        public int number() {
            return number;
        }
    }

    public void write(Encoder out) {
        out.number(collection).fixed(hash).choice(use);
    }

    public static WantedKey read(Decoder in) {
        return new WantedKey(in.integer(), in.fixed(), in.choice(Use.ALL));
    }
}
