package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What every share of a block says about that block.
///
/// @param number from 1 in each convoy, with none left out
/// @param groups how many have a share
/// @param digest the exclusive or of their [#digestOf], which shows whose shares are lacking; see [ConvoyEnd]
public record BlockHeader(long number, int groups, long digest) {
    /// @param groups each of those with a share, once
    public static BlockHeader of(long number, Iterable<Integer> groups) {
        int count = 0;
        long digest = 0;
        for (int group : groups) {
            count++;
            digest ^= digestOf(group);
        }
        return new BlockHeader(number, count, digest);
    }

    /// SplitMix64's output for that step. No two groups have the same, and none has 0. It is part of the format.
    public static long digestOf(int group) {
        long bits = (group + 1L) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    public Encoder write(Encoder out) {
        return out.number(number).number(groups).fixed(digest);
    }

    public static BlockHeader read(Decoder in) {
        return new BlockHeader(in.number(), in.integer(), in.fixed());
    }
}
