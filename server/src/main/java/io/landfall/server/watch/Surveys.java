package io.landfall.server.watch;

import io.landfall.api.LongPending;
import io.landfall.api.Survey;
import io.landfall.server.post.Phase;
import java.util.Comparator;
import java.util.List;
import org.HdrHistogram.Histogram;

/// Joins what nodes say of themselves. Waits are joined as histograms, since percentiles cannot be averaged.
final class Surveys {
    static final int MOST_PENDING = 200;

    private Surveys() {}

    static Survey join(List<Survey> parts) {
        Survey.Builder all = Survey.newBuilder();
        for (Survey part : parts) {
            all.addAllNodes(part.getNodesList())
                    .addAllGroups(part.getGroupsList())
                    .setLongPendingTotal(all.getLongPendingTotal() + part.getLongPendingTotal());
        }
        for (Phase phase : Phase.values()) {
            all.putWaits(phase.label(), pack(waits(parts, phase)));
        }
        parts.stream()
                .flatMap(part -> part.getLongPendingList().stream())
                .sorted(Comparator.comparingLong(LongPending::getOpenMillis).reversed())
                .limit(MOST_PENDING)
                .forEach(all::addLongPending);
        return all.build();
    }

    static Histogram waits(List<Survey> parts, Phase phase) {
        Histogram all = Phase.newHistogram();
        for (Survey part : parts) {
            Survey.Histogram packed = part.getWaitsOrDefault(phase.label(), Survey.Histogram.getDefaultInstance());
            for (int i = 0; i < Math.min(packed.getMicrosCount(), packed.getCountsCount()); i++) {
                all.recordValueWithCount(
                        Phase.clamp(packed.getMicros(i)), Math.clamp(packed.getCounts(i), 0, Integer.MAX_VALUE));
            }
        }
        return all;
    }

    static Survey.Histogram pack(Histogram waits) {
        Survey.Histogram.Builder packed = Survey.Histogram.newBuilder();
        waits.recordedValues()
                .forEach(step ->
                        packed.addMicros(step.getValueIteratedTo()).addCounts(step.getCountAtValueIteratedTo()));
        return packed.build();
    }
}
