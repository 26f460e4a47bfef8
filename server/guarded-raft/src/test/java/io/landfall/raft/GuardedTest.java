package io.landfall.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.raft.harness.Build;
import io.landfall.raft.weaving.Weaver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GuardedTest {
    @Test
    void theShippedClassesCarryEveryGuard() {
        Guarded.require();
    }

    @ParameterizedTest
    @EnumSource
    void aBuildThatLacksAnyOneGuardIsRefused(Patch patch) {
        Build build = Build.without(patch);
        assertThatThrownBy(() -> build.run(GuardedTest::require))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("lacks the guards [" + patch + "]");
    }

    @Test
    void onlyTheAuditedReleaseIsWoven(@TempDir Path directory) throws IOException {
        byte[] jar = Files.readAllBytes(Build.releasedJar());
        jar[jar.length - 1]++;
        Path other = Files.write(directory.resolve("microraft.jar"), jar);
        assertThatThrownBy(() -> Weaver.weave(other, Set.of())).hasMessageContaining("SHA-256");
    }

    private static boolean require() {
        Guarded.require();
        return true;
    }
}
