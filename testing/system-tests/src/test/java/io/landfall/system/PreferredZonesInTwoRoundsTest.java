package io.landfall.system;

import java.util.List;

@TwoRounds
class PreferredZonesInTwoRoundsTest extends PreferredZonesTest {
    /// Spread leaders use every preferred node.
    @Override
    boolean areAsPreferred(List<Integer> leading, List<Integer> preferred) {
        return leading.equals(preferred);
    }
}
