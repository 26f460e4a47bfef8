package io.landfall.checker.facts;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Everything that the history says about one ID.
public final class Dossier {
    private static final Pattern TIMED =
            Pattern.compile("(?i)[^~]*[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}(~.*)?");

    /// An outcome that an operation reported, final or pending.
    public record Told(Operation by, Outcome outcome) {}

    public static final long DEFAULT_HOLD_NANOS = Duration.ofSeconds(10).toNanos();

    private static final String REPAIR = "~repair";

    private final String id;
    private final List<Operation> calls = new ArrayList<>(2);
    private final List<Told> told = new ArrayList<>(2);
    private @Nullable Told firstFinal;
    private @Nullable Outcome withRevisions;
    private List<Part> parts = List.of();
    private List<Operation> submits = List.of();

    Dossier(String id) {
        this.id = id;
    }

    public static boolean isFinal(Outcome outcome) {
        return switch (outcome.getOutcome()) {
            case COMMITTED, LOST, PARTIAL -> true;
            default -> false;
        };
    }

    void asked(Operation call) {
        calls.add(call);
    }

    void heard(Operation by, Outcome outcome) {
        told.add(new Told(by, outcome));
        if (isFinal(outcome) && by.endNanos() < finalNanos()) {
            firstFinal = told.getLast();
        }
        if (withRevisions == null && outcome.getOutcome() == Outcome.Kind.COMMITTED && !outcome.getWithoutRevisions()) {
            withRevisions = outcome;
        }
    }

    /// Decides which content owns the ID. When several were sent and no answer tells, it is one that fits the facts.
    void settle(Predicate<List<Part>> fitsCommitOrders) {
        List<Operation> all = calls.stream()
                .filter(call -> call.call().hasSubmit() && !call.wasOtherRequest())
                .sorted(Comparator.comparingLong(Operation::startNanos))
                .toList();
        parts = all.stream()
                .max(Comparator.comparing(
                                (Operation submit) -> isFinal(submit.heard().getOutcome()))
                        .thenComparing(submit -> namesTheReportedCollections(content(submit)))
                        .thenComparing(submit -> fitsCommitOrders.test(content(submit)))
                        .thenComparing(submit -> !wasRejected(content(submit)))
                        .thenComparing(Dossier::wasTakenUp)
                        .thenComparing(submit -> hasTheActionsGivenBack(content(submit)))
                        .thenComparing(submit -> hasTheKeysBlamed(content(submit))))
                .map(Dossier::content)
                .orElse(List.of());
        submits = all.stream().filter(submit -> content(submit).equals(parts)).toList();
    }

    public static List<Part> content(Operation submit) {
        return submit.call().getSubmit().getPartsList();
    }

    public String id() {
        return id;
    }

    /// Whether a retention may cover it.
    public boolean isTimed() {
        return TIMED.matcher(id()).matches();
    }

    public String name() {
        return nameOf(id);
    }

    public static String nameOf(String id) {
        int mark = id.lastIndexOf('~');
        return mark < 0 || id.endsWith(REPAIR) ? id : id.substring(0, mark);
    }

    /// The name whose partial this repairs, or "".
    public String repairedName() {
        return name().endsWith(REPAIR) ? name().substring(0, name().length() - REPAIR.length()) : "";
    }

    /// The first answer that showed the partial closed.
    public Optional<Told> closed() {
        return told.stream()
                .filter(each -> each.outcome().hasClosure())
                .min(Comparator.comparingLong(each -> each.by().endNanos()));
    }

    /// Every submit, lookup, resolve and acknowledgement of the ID, and for a first attempt every decline of its name.
    public List<Operation> calls() {
        return calls;
    }

    public List<Told> told() {
        return told;
    }

    /// The content that owns the ID. Empty if none was submitted.
    public List<Part> parts() {
        return parts;
    }

    /// The submits of that content, earliest first.
    public List<Operation> submits() {
        return submits;
    }

    public long submittedNanos() {
        return submits.isEmpty() ? Long.MAX_VALUE : submits.getFirst().startNanos();
    }

    /// The shortest hold that any of its submits asked for.
    public long holdNanos() {
        return submits.stream()
                .map(submit -> submit.call().getSubmit())
                .mapToLong(each -> each.hasHold() ? Durations.toNanos(each.getHold()) : DEFAULT_HOLD_NANOS)
                .min()
                .orElse(0);
    }

    /// Whether all of its submits that were not rejected asked for that.
    public boolean isAtomic() {
        return submits.stream()
                .filter(submit -> !submit.failedWith(Status.Code.ALREADY_EXISTS))
                .map(submit -> submit.call().getSubmit().getAtomic())
                .reduce(Boolean::logicalAnd)
                .orElse(false);
    }

    public boolean isFinal() {
        return firstFinal != null;
    }

    /// The first final outcome that anyone was told, or an empty one. If that lacks its revisions, any that has them.
    public Outcome outcome() {
        Outcome first = firstFinal == null ? Outcome.getDefaultInstance() : firstFinal.outcome();
        return first.getWithoutRevisions() && withRevisions != null ? withRevisions : first;
    }

    public long finalNanos() {
        return firstFinal == null ? Long.MAX_VALUE : firstFinal.by().endNanos();
    }

    /// What the final outcome says about this part, or an empty answer.
    public PartOutcome outcomeOf(Part part) {
        return outcome().getPartsList().stream()
                .filter(each -> each.getCollection().equals(part.getCollection()))
                .findFirst()
                .orElse(PartOutcome.getDefaultInstance());
    }

    /// Whether the final outcome lists the collections of this content, in its order.
    public boolean namesTheReportedCollections(List<Part> content) {
        return content.stream()
                .map(Part::getCollection)
                .toList()
                .equals(outcome().getPartsList().stream()
                        .map(PartOutcome::getCollection)
                        .toList());
    }

    /// Silence leaves every part unknown. Only the content that has the ID is told more.
    public static boolean wasTakenUp(Operation submit) {
        return submit.heard().getOutcome().getPartsList().stream()
                .anyMatch(part -> part.getState() != PartOutcome.State.UNKNOWN);
    }

    /// Two contents that differ only in a part that did not land leave the same trace, except in a partial outcome.
    private boolean hasTheActionsGivenBack(List<Part> content) {
        return content.stream()
                .allMatch(part -> outcomeOf(part).getActionsCount() == 0
                        || outcomeOf(part).getActionsList().equals(part.getActionsList()));
    }

    /// A loss gives no actions back, but it names the key at which a part was turned away. An overtaken part that
    /// names none was overtaken on the whole collection.
    private boolean hasTheKeysBlamed(List<Part> content) {
        return content.stream().allMatch(part -> {
            PartOutcome said = outcomeOf(part);
            return (said.getKey().isEmpty() && said.getReason() != Reason.OVERTAKEN)
                    || Use.byKey(part).containsKey(said.getKey());
        });
    }

    private boolean wasRejected(List<Part> content) {
        return calls.stream()
                .anyMatch(call -> call.failedWith(Status.Code.ALREADY_EXISTS)
                        && !call.wasOtherRequest()
                        && content(call).equals(content));
    }
}
