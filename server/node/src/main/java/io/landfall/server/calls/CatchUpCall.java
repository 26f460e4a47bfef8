package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.CatchUpRequest;
import io.landfall.api.CatchUpResponse;
import io.landfall.api.CollectionCut;
import io.landfall.core.collection.CutReplay;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.Included;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.wire.Bytes;
import io.landfall.server.budget.HeapFootprints;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// One page of what a cut has written in a collection since a revision, for a snapshot of any size.
///
/// Nothing is kept between pages. An add in the cut must leave out the earlier ones that are not, and those all
/// follow the cut's `through`. So a page that begins later replays that short stretch again.
final class CatchUpCall {
    private final FanOut asks;
    private final int group;
    private final Included cut;
    private final long after;
    private final CutReplay replay;
    private final SortedMap<Bytes, KeyState> written = new TreeMap<>();

    private CatchUpCall(GatewayCall exchange, int group, Included cut, long after) {
        asks = new FanOut(exchange);
        this.group = group;
        this.cut = cut;
        this.after = after;
        replay = new CutReplay(cut, ProvisionalRevisions.NONE);
    }

    static CallRouter.Plan plan(CatchUpRequest request, Catalog known) {
        CollectionCut given = request.getCut();
        given.getAlsoList().forEach(RequestMapper::revision);
        Included cut = Included.of(RequestMapper.revision(given.getThrough()), given.getAlsoList());
        long after = RequestMapper.revision(request.getAfter());
        int group = NameRules.collection(given.getCollection(), known);
        return new CallRouter.Plan(group, exchange -> {
            CatchUpCall call = new CatchUpCall(exchange, group, cut, after);
            if (after >= cut.last()) {
                call.answer(after);
            } else {
                call.fetchAfter(Math.min(after, cut.through()));
            }
        });
    }

    private void fetchAfter(long revision) {
        int count = (int) Math.min(cut.last() - revision, RequestLimits.PAGE);
        asks.ask(group, new ToCollection.FetchChanges(revision, count, false), ToGateway.Changes.class, page -> {
            asks.noteClock(group, page.clockOriginMillis());
            asks.keep(HeapFootprints.of(page));
            if (page.changes().isEmpty()) {
                asks.fail(ApiException.invalid("the collection is only at revision " + page.revision()
                        + ", so that cut is not one of it; send one that the cluster gave, unchanged"));
            } else if (page.changes().stream().anyMatch(Change::drops)) {
                asks.fail(new ApiException(
                        Status.Code.OUT_OF_RANGE, "the collection was dropped meanwhile; begin the snapshot again"));
            } else {
                page.changes().forEach(this::apply);
                long reached = page.changes().getLast().revision();
                if (reached > after) {
                    asks.then(() -> answer(reached));
                } else {
                    fetchAfter(reached);
                }
            }
        });
    }

    private void apply(Change change) {
        Map<Bytes, DatedTimer> timers = DatedTimer.setBy(change.writes());
        replay.apply(change, (key, state) -> {
            if (change.revision() > after && !InternalKeys.contain(key)) {
                written.put(key, state.expiring(timers.get(key)));
            }
        });
    }

    private void answer(long reached) {
        asks.naming(ExpiryMapper.timersOf(written.values().stream()), asks.exchange.catalog(), known -> {
            ExpiryMapper expiries = asks.expiriesOf(group, known);
            CatchUpResponse.Builder page =
                    CatchUpResponse.newBuilder().setAfter(reached).setDone(reached >= cut.last());
            written.forEach((key, state) -> page.addEntries(SnapshotCall.entry(key, state, expiries)));
            asks.exchange.answer(Answer.newBuilder().setCatchUp(page));
        });
    }
}
