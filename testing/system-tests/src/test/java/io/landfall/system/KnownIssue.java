package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/// Marks an assertion as expected to fail, because of a bug that `docs/known-issues.md` lists.
final class KnownIssue {
    private KnownIssue() {}

    /// Passes only if the promise's assertion fails, so the suite fails once the bug is gone. The scene is set outside
    /// of `promise`, so that a test which never reaches the bug fails too.
    ///
    /// @param title the bold words with which its entry begins
    static void stillBreaks(String title, ThrowingCallable promise) throws IOException {
        assertThat(Files.readString(Command.ROOT.resolve("docs/known-issues.md")))
                .contains("**" + title);
        assertThat(catchThrowable(promise))
                .as("\"%s\" no longer shows: assert the promise plainly, and take it off the list", title)
                .isInstanceOf(AssertionError.class);
    }
}
