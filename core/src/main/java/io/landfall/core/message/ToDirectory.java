package io.landfall.core.message;

import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What the directory's leader is asked. A request that it grants is answered with [ToGateway.Done].
public sealed interface ToDirectory extends Message {
    /// Asks for the events after the first `version`.
    record Fetch(int version) implements ToDirectory {
        @Override
        public void write(Encoder out) {
            out.number(version);
        }

        static Fetch read(Decoder in) {
            return new Fetch(in.integer());
        }
    }

    record Create(String collection) implements ToDirectory {
        @Override
        public void write(Encoder out) {
            out.text(collection);
        }

        static Create read(Decoder in) {
            return new Create(in.text());
        }
    }

    record Revoke(String tokenId) implements ToDirectory {
        @Override
        public void write(Encoder out) {
            out.text(tokenId);
        }

        static Revoke read(Decoder in) {
            return new Revoke(in.text());
        }
    }

    record Replace(int dead, Catalog.Node fresh) implements ToDirectory {
        @Override
        public void write(Encoder out) {
            fresh.writeFields(out.number(dead));
        }

        static Replace read(Decoder in) {
            return new Replace(in.integer(), Catalog.Node.readFields(in));
        }
    }
}
