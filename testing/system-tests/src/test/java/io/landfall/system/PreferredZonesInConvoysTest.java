package io.landfall.system;

import java.util.List;

@WithConvoys
class PreferredZonesInConvoysTest extends PreferredZonesTest {
    /// A cell may be gathered at any time, and then only one or two of them lead.
    @Override
    boolean areAsPreferred(List<Integer> leading, List<Integer> preferred) {
        return !leading.isEmpty() && preferred.containsAll(leading);
    }
}
