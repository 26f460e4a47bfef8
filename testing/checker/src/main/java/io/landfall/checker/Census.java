package io.landfall.checker;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Collection;
import io.landfall.api.ListCollectionsRequest;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartOutcome;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.api.PartialsRequest;
import io.landfall.api.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Says which calls read the final state after healing. It does no I/O, so real and simulated clusters share it.
///
/// Send each question of [#start], add the operation to the history, pass it to [#answered], and send the questions
/// that this returns, until [#done]. Not thread-safe.
public final class Census {
    public static final int ANY_NODE = -1;

    /// @param node whom to ask, or [#ANY_NODE]
    /// @param repeated the last answer was not good enough, so wait a little before sending
    public record Question(int node, Call call, boolean repeated) {}

    /// Outcomes come first: once all are final, the collections stand still.
    private enum Stage {
        OUTCOMES,
        COLLECTIONS,
        CONTENTS,
        REPLICAS,
        DONE
    }

    private final Set<String> ids = new LinkedHashSet<>();
    /// These must get an outcome with no client's help, so they are never resolved.
    private final Set<String> seenStaged = new HashSet<>();

    private final Set<String> named = new HashSet<>();
    private final List<Collection> collections = new ArrayList<>();
    private final Map<String, Long> revisions = new HashMap<>();
    private Stage stage = Stage.OUTCOMES;
    private int unanswered;
    private boolean patient = true;

    public Census(History soFar) {
        for (Operation operation : soFar.operations()) {
            named.add(operation.collection());
            operation.call().getSubmit().getPartsList().forEach(part -> named.add(part.getCollection()));
            if (!operation.id().isEmpty()) {
                ids.add(operation.id());
            }
            for (PartOutcome part : operation.heard().getOutcome().getPartsList()) {
                if (part.getState() == PartOutcome.State.STAGED) {
                    seenStaged.add(operation.heard().getOutcome().getId());
                }
            }
        }
    }

    public List<Question> start() {
        return ask(ids.stream()
                .map(id -> anyNode(
                        Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(id))))
                .toList());
    }

    /// Takes the result of a question, also when no answer came, and returns the questions that follow from it.
    public List<Question> answered(Question question, Operation result) {
        unanswered--;
        return ask(followUp(question, result));
    }

    /// Stops repeating the questions of the current stage, so that a stuck transaction or replica does not hide the
    /// rest of the final state. The checker reports what is missing.
    public void stopWaiting() {
        patient = false;
    }

    public boolean done() {
        return stage == Stage.DONE;
    }

    private List<Question> ask(List<Question> questions) {
        while (unanswered == 0 && questions.isEmpty() && !done()) {
            stage = Stage.values()[stage.ordinal() + 1];
            patient = true;
            questions = openingQuestions();
        }
        unanswered += questions.size();
        return questions;
    }

    private List<Question> openingQuestions() {
        var questions = new ArrayList<Question>();
        if (stage == Stage.COLLECTIONS) {
            questions.add(anyNode(Call.newBuilder().setListCollections(ListCollectionsRequest.getDefaultInstance())));
            questions.add(anyNode(Call.newBuilder().setPartials(PartialsRequest.getDefaultInstance())));
            questions.add(anyNode(Call.newBuilder().setPartialFeed(PartialFeedRequest.getDefaultInstance())));
        }
        for (Collection collection : collections) {
            var changes = ChangesRequest.newBuilder().setCollection(collection.getName());
            if (stage == Stage.CONTENTS) {
                questions.add(anyNode(Call.newBuilder().setChanges(changes)));
                questions.add(anyNode(
                        Call.newBuilder().setScan(ScanRequest.newBuilder().setCollection(collection.getName()))));
            } else if (stage == Stage.REPLICAS) {
                Call local =
                        Call.newBuilder().setChanges(changes.setLocal(true)).build();
                collection.getMembersList().forEach(node -> questions.add(new Question(node, local, false)));
            }
        }
        return questions;
    }

    private List<Question> followUp(Question question, Operation result) {
        Call.Builder call = question.call().toBuilder();
        Answer answer = result.heard();
        return switch (answer.getResponseCase()) {
            case OUTCOME -> answer.getOutcome().getOutcome() == Outcome.Kind.PENDING ? repeat(question) : List.of();
            case COLLECTIONS -> {
                answer.getCollections().getCollectionsList().stream()
                        .filter(collection -> named.contains(collection.getName()))
                        .forEach(collections::add);
                yield List.of();
            }
            case PARTIALS -> {
                String token = answer.getPartials().getNextPageToken();
                call.getPartialsBuilder().setPageToken(token);
                yield token.isEmpty() ? List.of() : List.of(anyNode(call));
            }
            case PARTIAL_FEED -> {
                PartialFeedResponse page = answer.getPartialFeed();
                call.getPartialFeedBuilder().setCursor(page.getCursor());
                if (page.getCaughtUp()) {
                    yield List.of();
                }
                yield page.getEventsCount() == 0 ? repeat(anyNode(call)) : List.of(anyNode(call));
            }
            case SCAN -> {
                String token = answer.getScan().getNextPageToken();
                call.getScanBuilder().setPageToken(token);
                yield token.isEmpty() ? List.of() : List.of(anyNode(call));
            }
            case CHANGES -> moreChanges(question, answer.getChanges());
            default -> afterFailure(question, result);
        };
    }

    private List<Question> afterFailure(Question question, Operation result) {
        Call call = question.call();
        if (call.hasLookup() && result.failedWith(Status.Code.NOT_FOUND) && !seenStaged.contains(result.id())) {
            return List.of(anyNode(Call.newBuilder().setResolve(call.getLookup())));
        }
        if (call.hasChanges() && result.failedWith(Status.Code.OUT_OF_RANGE)) {
            Call.Builder kept = call.toBuilder();
            kept.getChangesBuilder().setAfter(result.heard().getFailure().getPrunedThrough());
            return List.of(new Question(question.node(), kept.build(), false));
        }
        return result.failedWith(Status.Code.INVALID_ARGUMENT) || result.failedWith(Status.Code.OUT_OF_RANGE)
                ? List.of()
                : repeat(question);
    }

    private List<Question> moreChanges(Question question, ChangesResponse page) {
        ChangesRequest request = question.call().getChanges();
        if (!request.getLocal()) {
            revisions.put(request.getCollection(), page.getRevision());
        }
        long reached = request.getAfter() + page.getChangesCount();
        if (reached >= Math.max(page.getRevision(), revisions.getOrDefault(request.getCollection(), 0L))) {
            return List.of();
        }
        Call next = question.call().toBuilder()
                .setChanges(request.toBuilder().setAfter(reached))
                .build();
        return page.getChangesCount() == 0 ? repeat(question) : List.of(new Question(question.node(), next, false));
    }

    private List<Question> repeat(Question question) {
        return patient ? List.of(new Question(question.node(), question.call(), true)) : List.of();
    }

    private static Question anyNode(Call.Builder call) {
        return new Question(ANY_NODE, call.build(), false);
    }
}
