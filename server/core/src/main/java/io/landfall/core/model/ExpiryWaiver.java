package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/// Says which of a part's writes may cancel the adds of a [Timer], and which may not even if they repeat them.
///
/// In the part's body it is a touch of one of the [InternalKeys], after the other keys and before the ranges. That has
/// no check and no action, so a leader that does not know it stages the part all the same, and it needs no version.
public final class ExpiryWaiver {
    private ExpiryWaiver() {}

    public static Part.Touch touch(BitSet keys, BitSet ranges) {
        return touch(keys, ranges, new BitSet());
    }

    /// @param keys places among the part's touches
    /// @param ranges places among its ranges
    /// @param anew places of the puts that stand for a delete and a new key.
    public static Part.Touch touch(BitSet keys, BitSet ranges, BitSet anew) {
        Encoder key = new Encoder()
                .raw(new byte[] {InternalKeys.MARK, InternalKeys.EXPIRY_WAIVER}, 0, 2)
                .array(keys.toByteArray())
                .array(ranges.toByteArray());
        if (!anew.isEmpty()) {
            key.array(anew.toByteArray());
        }
        return new Part.Touch(new Bytes(key.toArray()), Part.UNCHECKED, Action.none());
    }

    /// The keys whose puts extend no stored expiry, even if they have its adds.
    public static Set<Bytes> putAnew(List<Part.Touch> touches) {
        Set<Bytes> keys = new HashSet<>();
        for (Part.Touch touch : touches) {
            if (InternalKeys.isOfKind(touch.key(), InternalKeys.EXPIRY_WAIVER)) {
                Decoder in = new Decoder(touch.key().array(), 2, touch.key().array().length);
                in.skipArray();
                in.skipArray();
                BitSet places = in.hasMore() ? BitSet.valueOf(in.array()) : new BitSet();
                places.stream().forEach(place -> keys.add(touches.get(place).key()));
            }
        }
        return keys;
    }

    /// The keys that a part's waiver covers, if it has one.
    public static Predicate<Bytes> of(List<Part.Touch> touches) {
        Set<Bytes> keys = new HashSet<>();
        List<KeyRange> ranges = new ArrayList<>();
        for (Part.Touch touch : touches) {
            if (InternalKeys.isOfKind(touch.key(), InternalKeys.EXPIRY_WAIVER)) {
                Decoder in = new Decoder(touch.key().array(), 2, touch.key().array().length);
                List<Bytes> all = touches.stream().map(Part.Touch::key).toList();
                List<Bytes> rangeKeys = all.stream().filter(RangeUse::isKey).toList();
                BitSet.valueOf(in.array()).stream().forEach(place -> keys.add(all.get(place)));
                BitSet.valueOf(in.array()).stream()
                        .forEach(place ->
                                ranges.add(RangeUse.of(rangeKeys.get(place)).range()));
            }
        }
        return key -> keys.contains(key) || ranges.stream().anyMatch(range -> range.contains(key));
    }
}
