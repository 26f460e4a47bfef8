package io.landfall.server.auth;

import io.landfall.api.Answer;
import io.landfall.api.ClusterEvent;
import io.landfall.api.Entry;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.KeyExpiry;
import io.landfall.api.Write;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// What a key gives back may name keys of other collections. A caller who may not read those is told only how many.
final class VisibleExpiries {
    private final Predicate<String> mayRead;

    VisibleExpiries(Predicate<String> mayRead) {
        this.mayRead = mayRead;
    }

    Answer narrow(Answer answer) {
        Answer.Builder cut = answer.toBuilder();
        expiriesIn(cut).forEach(expiry -> {
            List<ExpiryAdd> shown = expiry.getOnExpiryList().stream()
                    .filter(add -> mayRead.test(add.getCollection()))
                    .toList();
            expiry.setWithheldAdds(expiry.getOnExpiryCount() - shown.size())
                    .clearOnExpiry()
                    .addAllOnExpiry(shown);
        });
        return cut.build();
    }

    private static Stream<KeyExpiry.Builder> expiriesIn(Answer.Builder answer) {
        return switch (answer.getResponseCase()) {
            case READ -> expiriesOf(answer.getReadBuilder().getEntriesBuilderList());
            case SCAN -> expiriesOf(answer.getScanBuilder().getEntriesBuilderList());
            case CATCH_UP -> expiriesOf(answer.getCatchUpBuilder().getEntriesBuilderList());
            case SNAPSHOT ->
                Stream.concat(
                                answer.getSnapshotBuilder().getReadsBuilderList().stream(),
                                answer.getSnapshotBuilder().getScansBuilderList().stream())
                        .flatMap(found -> expiriesOf(found.getEntriesBuilderList()));
            case CHANGES ->
                answer.getChangesBuilder().getChangesBuilderList().stream()
                        .filter(change -> change.getWritesList().stream().anyMatch(Write::hasExpiry))
                        .flatMap(change -> change.getWritesBuilderList().stream())
                        .filter(Write.Builder::hasExpiry)
                        .map(Write.Builder::getExpiryBuilder);
            case CLUSTER_CHANGES ->
                answer.getClusterChangesBuilder().getEventsBuilderList().stream()
                        .filter(ClusterEvent.Builder::hasTransaction)
                        .flatMap(event -> event.getTransactionBuilder().getChangesBuilderList().stream())
                        .flatMap(change -> change.getWritesBuilderList().stream())
                        .filter(Write.Builder::hasExpiry)
                        .map(Write.Builder::getExpiryBuilder);
            default -> Stream.empty();
        };
    }

    private static Stream<KeyExpiry.Builder> expiriesOf(List<Entry.Builder> entries) {
        return entries.stream().filter(Entry.Builder::hasExpiry).map(Entry.Builder::getExpiryBuilder);
    }
}
