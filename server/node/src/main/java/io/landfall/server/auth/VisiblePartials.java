package io.landfall.server.auth;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.PartialsResponse;
import io.landfall.server.CallRunner;
import io.landfall.server.calls.ResponseMapper;
import io.landfall.server.common.RequestLimits;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// A page of open partials for a caller who may not see them all. A page token names a partial, so the page must end
/// at one that the caller may see, or at the end of the list.
final class VisiblePartials {
    private final CallRunner front;
    private final Call call;
    private final Predicate<Outcome> isVisible;
    private final Consumer<Answer> answers;

    VisiblePartials(CallRunner front, Call call, Predicate<Outcome> isVisible, Consumer<Answer> answers) {
        this.front = front;
        this.call = call;
        this.isVisible = isVisible;
        this.answers = answers;
    }

    void start() {
        front.call(List.of(call), this::consider);
    }

    private void consider(Answer found) {
        if (!found.hasPartials()) {
            answers.accept(found);
            return;
        }
        String next = found.getPartials().getNextPageToken();
        List<Outcome> visible =
                found.getPartials().getPartialsList().stream().filter(isVisible).toList();
        if (visible.isEmpty() && !next.isEmpty()) {
            Call.Builder further = call.toBuilder();
            further.getPartialsBuilder().setPageToken(next).setLimit(RequestLimits.PARTIALS_PAGE);
            front.call(List.of(further.build()), this::consider);
            return;
        }
        int asked = call.getPartials().getLimit();
        List<Outcome> shown =
                visible.subList(0, Math.min(visible.size(), asked > 0 ? asked : RequestLimits.DEFAULT_PARTIALS_PAGE));
        PartialsResponse.Builder page = PartialsResponse.newBuilder().addAllPartials(shown);
        if (!next.isEmpty() || shown.size() < visible.size()) {
            page.setNextPageToken(ResponseMapper.tokenAfter(shown.getLast()));
        }
        answers.accept(found.toBuilder().setPartials(page).build());
    }
}
