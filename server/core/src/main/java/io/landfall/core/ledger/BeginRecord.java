package io.landfall.core.ledger;

import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionMetadata;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// What BEGIN records under a ticket: all that a successor needs to finish the transaction.
///
/// @param millis when the ticket began, which is the time of its outcome
public record BeginRecord(
        TransactionHeader header,
        List<Integer> collections,
        CallOrigin origin,
        long millis,
        TransactionMetadata metadata) {
    public BeginRecord(TransactionHeader header, List<Integer> collections, CallOrigin origin, long millis) {
        this(header, collections, origin, millis, TransactionMetadata.NONE);
    }

    public AttemptStamp stamp() {
        return new AttemptStamp(millis, origin.call(), metadata);
    }

    void write(Encoder out) {
        origin.write(metadata.writeBefore(collections, header.write(out))).number(millis);
    }

    static void skip(Decoder in) {
        TransactionHeader.skip(in);
        TransactionMetadata.skipBeforeCollections(in);
        in.skipNumbers(in.integer());
        CallOrigin.skip(in);
        in.skipNumbers(1);
    }

    static BeginRecord read(Decoder in) {
        TransactionHeader header = TransactionHeader.read(in);
        TransactionMetadata metadata = TransactionMetadata.readBeforeCollections(in);
        return new BeginRecord(header, in.integers(), CallOrigin.read(in), in.number(), metadata);
    }
}
