package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/// The planted bugs are too slow for CI, so nothing else notices a patch that the code has outgrown.
class PlantedBugsTest {
    /// Git allows no fuzz, with which a bug could be planted in lines that only resemble the right ones.
    @Test
    void everyPatchStillFitsTheCode() {
        Command.installed("git");
        String unfit = "for bug in testing/planted-bugs/*.patch; do git apply --check $bug || echo $bug; done";

        assertThat(Command.run(Map.of(), "sh", "-c", unfit).succeeded().out())
                .as("the patches that must be made again")
                .isEmpty();
    }
}
