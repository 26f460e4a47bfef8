package io.landfall.core.message;

import static java.util.Objects.requireNonNull;

import io.landfall.core.directory.CatalogHistory;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/// Tags each kind of [Message] on the wire.
public final class MessageCodec {
    private record Kind(Class<? extends Message> type, Function<Decoder, Message> reader) {}

    /// A kind's position is its tag, so new ones go at the end.
    private static final List<Kind> KINDS = List.of(
            new Kind(ToCollection.Pend.class, ToCollection.Pend::read),
            new Kind(ToCollection.Step.class, ToCollection.Step::read),
            new Kind(ToLedger.PartReply.class, ToLedger.PartReply::read),
            new Kind(ToLedger.Submit.class, ToLedger.Submit::read),
            new Kind(ToGateway.OutcomeReply.class, ToGateway.OutcomeReply::read),
            new Kind(ToCollection.Read.class, ToCollection.Read::read),
            new Kind(ToCollection.TakeTurn.class, in -> ToCollection.TakeTurn.read(in)),
            new Kind(ToCollection.EndTurn.class, in -> ToCollection.EndTurn.read(in)),
            new Kind(ToGateway.KeyStates.class, ToGateway.KeyStates::read),
            new Kind(ToCollection.Forget.class, ToCollection.Forget::read),
            new Kind(ToCollection.Scan.class, ToCollection.Scan::read),
            new Kind(ToGateway.Page.class, ToGateway.Page::read),
            new Kind(ToCollection.ListChanges.class, ToCollection.ListChanges::read),
            new Kind(ToGateway.Changes.class, ToGateway.Changes::read),
            new Kind(ToLedger.Lookup.class, ToLedger.Lookup::read),
            new Kind(ToLedger.ListPartials.class, ToLedger.ListPartials::read),
            new Kind(ToGateway.Partials.class, ToGateway.Partials::read),
            new Kind(ToLedger.Overdue.class, ToLedger.Overdue::read),
            new Kind(ToLedger.Wound.class, ToLedger.Wound::read),
            new Kind(ToDirectory.Fetch.class, ToDirectory.Fetch::read),
            new Kind(ToGateway.Events.class, ToGateway.Events::read),
            new Kind(ToDirectory.Create.class, ToDirectory.Create::read),
            new Kind(ToDirectory.Replace.class, ToDirectory.Replace::read),
            new Kind(ToGateway.Survey.class, in -> new ToGateway.Survey(in.integers())),
            new Kind(ToGateway.Surveyed.class, in -> new ToGateway.Surveyed(in.bytes())),
            new Kind(ToGateway.Declined.class, ToGateway.Declined::read),
            new Kind(ToGateway.Done.class, _ -> new ToGateway.Done()),
            new Kind(ToGateway.CatalogChanged.class, _ -> new ToGateway.CatalogChanged()),
            new Kind(ToGateway.NotLeader.class, ToGateway.NotLeader::read),
            new Kind(ToCollection.AwaitChanges.class, ToCollection.AwaitChanges::read),
            new Kind(ToLedger.FeedPartials.class, ToLedger.FeedPartials::read),
            new Kind(ToGateway.PartialFeed.class, ToGateway.PartialFeed::read),
            new Kind(ToLedger.Acknowledge.class, ToLedger.Acknowledge::read),
            new Kind(ToLedger.DeclineName.class, ToLedger.DeclineName::read),
            new Kind(ToGateway.AskClock.class, _ -> new ToGateway.AskClock()),
            new Kind(ToGateway.Clock.class, in -> new ToGateway.Clock(in.number())),
            new Kind(ToDirectory.RecordBirth.class, in -> new ToDirectory.RecordBirth(in.integer())),
            new Kind(ToGateway.ShareCatalog.class, in -> new ToGateway.ShareCatalog(CatalogHistory.Position.read(in))),
            new Kind(ToGateway.OtherHistory.class, ToGateway.OtherHistory::read),
            new Kind(ToDirectory.Share.class, in -> new ToDirectory.Share(CatalogHistory.Position.read(in))),
            new Kind(ToGateway.SharedCatalog.class, in -> new ToGateway.SharedCatalog(ToGateway.Events.read(in))),
            new Kind(ToDirectory.Revoke.class, ToDirectory.Revoke::read),
            new Kind(ToDirectory.Join.class, ToDirectory.Join::read),
            new Kind(ToDirectory.Drain.class, ToDirectory.Drain::read),
            new Kind(ToDirectory.Report.class, ToDirectory.Report::read),
            new Kind(ToDirectory.Retain.class, ToDirectory.Retain::read),
            new Kind(ToGateway.Pruned.class, in -> new ToGateway.Pruned(in.number())),
            new Kind(ToGateway.Cancel.class, _ -> new ToGateway.Cancel()),
            new Kind(ToGateway.Saturated.class, ToGateway.Saturated::read),
            new Kind(ToLedger.Blocked.class, ToLedger.Blocked::read),
            new Kind(ToCollection.Last.class, ToCollection.Last::read),
            new Kind(ToCollection.Recheck.class, ToCollection.Recheck::read),
            new Kind(ToLedger.AwaitsWatermark.class, in -> new ToLedger.AwaitsWatermark(in.integer())),
            new Kind(ToGateway.OtherCatalog.class, in -> new ToGateway.OtherCatalog(ToGateway.OtherHistory.read(in))));

    private static final Map<Class<?>, Integer> TAGS = new HashMap<>();

    static {
        KINDS.forEach(kind -> TAGS.put(kind.type, TAGS.size()));
    }

    private MessageCodec() {}

    public static void write(Message message, Encoder out) {
        message.write(out.number(requireNonNull(TAGS.get(message.getClass()))));
    }

    public static Message read(Decoder in) {
        return in.choice(KINDS).reader.apply(in);
    }
}
