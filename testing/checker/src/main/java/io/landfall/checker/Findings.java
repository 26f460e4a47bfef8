package io.landfall.checker;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Collects the cases and violations of one promise.
public final class Findings {
    private static final int MAX_EXAMPLES = 5;
    private static final int MAX_DETAIL_CHARS = 600;

    private final String promise;
    private final String claim;
    private final List<String> examples = new ArrayList<>();
    private long checked;
    private long violations;

    public Findings(String promise, String claim) {
        this.promise = promise;
        this.claim = claim;
    }

    /// Counts one case, and returns whether it holds. Each `%s` in `otherwise` stands for one of the details.
    @SuppressWarnings("AnnotateFormatMethod")
    public synchronized boolean require(boolean holds, String otherwise, Object... details) {
        checked++;
        if (!holds && ++violations <= MAX_EXAMPLES) {
            examples.add(otherwise.formatted(
                    Arrays.stream(details).map(Findings::oneLine).toArray()));
        }
        return holds;
    }

    public synchronized Verdict verdict() {
        return new Verdict(promise, claim, checked, violations, List.copyOf(examples));
    }

    private static String oneLine(Object detail) {
        String text = detail instanceof MessageOrBuilder message
                ? "{" + TextFormat.shortDebugString(message) + "}"
                : String.valueOf(detail).replaceAll("\\s+", " ");
        return text.length() > MAX_DETAIL_CHARS ? text.substring(0, MAX_DETAIL_CHARS) + "..." : text;
    }
}
