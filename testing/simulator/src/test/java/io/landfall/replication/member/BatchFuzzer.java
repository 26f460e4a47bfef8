package io.landfall.replication.member;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import java.time.Duration;

/// No batch and no acknowledgement stops a node, whether it leads or follows. A row is checked against a live group,
/// so each input meets a whole member in the steady state.
public final class BatchFuzzer {
    private BatchFuzzer() {}

    public static void fuzzerTestOneInput(FuzzedDataProvider data) {
        boolean leads = data.consumeBoolean();
        ScriptedGroup group = leads ? FastPathScripts.leading() : FastPathScripts.following();
        if (leads) {
            group.lead(leadership -> leadership.append(new byte[1], () -> leadership.confirm(() -> {})));
        }
        for (int batches = data.consumeInt(1, 4); batches > 0; batches--) {
            int from = data.consumeInt(1, 4);
            int kind = data.consumeInt(0, 2);
            byte[] bytes = data.consumeBytes(data.consumeInt(0, 40));
            // Most begin rightly, or nearly all would end at the fences.
            group.tellBatch(
                    from,
                    out -> (kind == 2 ? out : out.writeByte(kind).writeLong(ScriptedGroup.OTHERS_RUN))
                            .writeBytes(bytes));
        }
        group.runFor(Duration.ofMillis(300));
    }
}
