package io.landfall.server.api;

import com.google.protobuf.Duration;
import com.google.protobuf.Message;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import java.util.List;

/// A reader's place in a stream, as the unary request for its next page. No node keeps anything else for a stream,
/// which is why it can be resumed anywhere.
sealed interface StreamPosition {
    /// An idle stream gets an empty page this often.
    Duration HEARTBEAT = Duration.newBuilder().setSeconds(5).build();

    /// @param id resumes after it
    record Event(String id, Message data) {}

    /// The unary method that gives a page.
    String method();

    /// @param mostEntries lowers the reader's own limit, and never raises it
    Message request(int mostEntries);

    /// What the limit counts.
    int entries(Message page);

    StreamPosition after(Message page);

    /// The same stream, from an event's ID.
    StreamPosition resume(String eventId);

    List<Event> events(Message page);

    /// The first page comes without waiting, so that a mistake is reported at once.
    static StreamPosition of(Message request) {
        return switch (request) {
            case ChangesRequest changes
            when changes.getLocal() ->
                throw ApiException.invalid("a node's own copy cannot be followed; leave out \"local\"");
            case ChangesRequest changes ->
                new Changes(changes.toBuilder().clearWait().setFollowing(true).build());

            case ClusterChangesRequest all ->
                new WholeCluster(all.toBuilder().clearWait().build());
            case PartialFeedRequest partials ->
                new Partials(partials.toBuilder().clearWait().build());
            default -> throw new IllegalStateException("no stream for " + request.getClass());
        };
    }

    private static int lowered(int asked, int byDefault, int most) {
        return most < (asked == 0 ? byDefault : asked) ? most : asked;
    }

    record Changes(ChangesRequest request) implements StreamPosition {
        @Override
        public String method() {
            return "Changes";
        }

        @Override
        public Message request(int mostEntries) {
            return request.toBuilder()
                    .setLimit(lowered(request.getLimit(), RequestLimits.DEFAULT_PAGE, mostEntries))
                    .build();
        }

        @Override
        public int entries(Message page) {
            return ((ChangesResponse) page).getChangesCount();
        }

        @Override
        public StreamPosition after(Message page) {
            return new Changes(from(((ChangesResponse) page).getCursor())
                    .setWait(HEARTBEAT)
                    .build());
        }

        @Override
        public StreamPosition resume(String eventId) {
            // A number is judged as `after` is: it needs a `cluster` in the URL.
            return new Changes(
                    (eventId.matches("[0-9]{1,18}") ? from("").setAfter(Long.parseLong(eventId)) : from(eventId))
                            .build());
        }

        @Override
        public List<Event> events(Message page) {
            ChangesResponse changes = (ChangesResponse) page;
            return changes.getChangesList().stream()
                    .map(change -> new Event(
                            new ChangeCursor(request.getCollection(), change.getRevision(), changes.getCluster())
                                    .toString(),
                            change))
                    .toList();
        }

        private ChangesRequest.Builder from(String cursor) {
            return request.toBuilder().clearAfter().setCursor(cursor);
        }
    }

    record Partials(PartialFeedRequest request) implements StreamPosition {
        @Override
        public String method() {
            return "PartialFeed";
        }

        @Override
        public Message request(int mostEntries) {
            return request.toBuilder()
                    .setLimit(lowered(request.getLimit(), RequestLimits.DEFAULT_PARTIALS_PAGE, mostEntries))
                    .build();
        }

        @Override
        public int entries(Message page) {
            return ((PartialFeedResponse) page).getEventsCount();
        }

        @Override
        public StreamPosition after(Message page) {
            String cursor = ((PartialFeedResponse) page).getCursor();
            return new Partials(
                    request.toBuilder().setCursor(cursor).setWait(HEARTBEAT).build());
        }

        @Override
        public StreamPosition resume(String eventId) {
            return new Partials(request.toBuilder().setCursor(eventId).build());
        }

        @Override
        public List<Event> events(Message page) {
            return ((PartialFeedResponse) page)
                    .getEventsList().stream()
                            .map(event -> new Event(event.getCursor(), event.getPartial()))
                            .toList();
        }
    }

    record WholeCluster(ClusterChangesRequest request) implements StreamPosition {
        @Override
        public String method() {
            return "ClusterChanges";
        }

        @Override
        public Message request(int mostEntries) {
            return request.toBuilder()
                    .setLimit(lowered(request.getLimit(), RequestLimits.DEFAULT_PAGE, mostEntries))
                    .build();
        }

        @Override
        public int entries(Message page) {
            return ((ClusterChangesResponse) page).getEventsCount();
        }

        @Override
        public StreamPosition after(Message page) {
            String cursor = ((ClusterChangesResponse) page).getCursor();
            return new WholeCluster(
                    request.toBuilder().setCursor(cursor).setWait(HEARTBEAT).build());
        }

        @Override
        public StreamPosition resume(String eventId) {
            return new WholeCluster(request.toBuilder().setCursor(eventId).build());
        }

        @Override
        public List<Event> events(Message page) {
            return ((ClusterChangesResponse) page)
                    .getEventsList().stream()
                            .map(event -> new Event(event.getCursor(), event))
                            .toList();
        }
    }
}
