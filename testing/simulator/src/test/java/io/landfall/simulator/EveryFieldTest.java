package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.LandfallProto;
import io.landfall.bench.hostile.ExampleCalls;
import io.landfall.bench.hostile.Inflated;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/// Walks the `.proto` files, so a call or a field that is added there fails here until it has a bound.
class EveryFieldTest {
    private static final int LONGEST_ANSWER_BYTES = 64 << 10;

    /// The fields that may be as large as a request, each with the answers that it may get then. Nothing of them
    /// outlives the call, which is charged for them.
    private static final List<String> NOT_KEPT = List.of(
            // They are ignored if they are malformed, or cut short.
            "read.traceparent: READ",
            "consume.failure: CONSUME",
            "transact.why.note: OUTCOME",
            // It goes into a call for changes, once its consumer has been found.
            "move_consumer.cursor: FAILURE",
            // They only choose the changes of one page, or are folded into the one action that stands for them.
            "catch_up.cut.also\\[]: CATCH_UP",
            "(submit|transact.transaction).parts.replaced.actions.*: OUTCOME",
            // A run that is to be repeated submits nothing.
            "transact.(transaction\\..*|fingerprint): AGAIN",
            // A function may read more than a transaction can check, and must still be told its name's fate.
            "transact.(reads|expected).*: (AGAIN|OUTCOME)");

    private static final Set<Integer> REFUSALS = Set.of(
            Status.Code.INVALID_ARGUMENT.value(),
            Status.Code.OUT_OF_RANGE.value(),
            Status.Code.FAILED_PRECONDITION.value());

    private final AtomicInteger ids = new AtomicInteger();

    @Test
    void theHostileClientKnowsEveryRouteAndEveryMessageOfACall() {
        List<Descriptor> kinds = Call.getDescriptor().getOneofs().getFirst().getFields().stream()
                .map(FieldDescriptor::getMessageType)
                .toList();
        assertThat(LandfallProto.getDescriptor().findServiceByName("Landfall").getMethods())
                .filteredOn(method -> !method.isClientStreaming())
                .map(MethodDescriptor::getInputType)
                .isSubsetOf(kinds);

        Set<String> lacking = new TreeSet<>();
        addPaths("", Call.getDescriptor(), lacking);
        examples().forEach(example -> removePaths("", example, lacking));
        assertThat(lacking).as("messages that no example has").isEmpty();
    }

    @Test
    void everyFieldThatIsPastAllLimitsIsRefusedOrNotKeptAndNoAnswerRepeatsIt() {
        try (Scene scene = new Scene("own", "large")) {
            for (int i = 0; i < 3; i++) {
                scene.commit(part("large", put("doc/" + i, i, "")));
            }
            // Otherwise a refusal of what is made from it would show nothing.
            for (Call example : examples()) {
                Answer answer = answerTo(scene, example);
                assertThat(isRefused(answer)).as("%s got %s", example, answer).isFalse();
            }

            Map<String, String> unbounded = new TreeMap<>();
            Set<String> unneeded = new TreeSet<>(NOT_KEPT);
            for (Call example : examples()) {
                for (Inflated each : Inflated.of(example)) {
                    Answer answer = answerTo(scene, withNewId(each.call().get()));
                    if (answer.getSerializedSize() > LONGEST_ANSWER_BYTES) {
                        unbounded.put(each.field(), "its answer has " + answer.getSerializedSize() + " bytes");
                    } else if (!isRefused(answer)) {
                        String taken = each.field() + ": " + answer.getResponseCase();
                        List<String> excuses =
                                NOT_KEPT.stream().filter(taken::matches).toList();
                        unneeded.removeAll(excuses);
                        if (excuses.isEmpty()) {
                            unbounded.put(each.field(), "it is taken, and gets " + answer.getResponseCase());
                        }
                    }
                }
            }

            assertThat(unbounded).isEmpty();
            assertThat(unneeded).isEmpty();
            assertThat(scene.cluster.running())
                    .allMatch(host -> host.status().getSerializedSize() < LONGEST_ANSWER_BYTES);
        }
    }

    private List<Call> examples() {
        return ExampleCalls.in("own", "large", () -> "t" + ids.incrementAndGet());
    }

    /// A name that has been decided would be answered with its outcome, whatever the rest of its finish is.
    private Call withNewId(Call call) {
        Call.Builder renamed = call.toBuilder();
        if (call.hasTransact()) {
            renamed.getTransactBuilder()
                    .getRunBuilder()
                    .setName(call.getTransact().getRun().getName() + "-" + ids.incrementAndGet());
        }
        return renamed.build();
    }

    private static boolean isRefused(Answer answer) {
        return REFUSALS.contains(answer.getFailure().getCode());
    }

    private static Answer answerTo(Scene scene, Call call) {
        Host host = scene.cluster.host(0);
        List<Answer> answers = new ArrayList<>();
        host.machine.process().after(0, () -> host.nodeService().call(List.of(call), answers::add));
        assertThat(scene.world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        return answers.getFirst();
    }

    private static void addPaths(String path, Descriptor type, Set<String> paths) {
        for (FieldDescriptor field : type.getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                paths.add(path + field.getName());
                addPaths(path + field.getName() + ".", field.getMessageType(), paths);
            }
        }
    }

    private static void removePaths(String path, Message message, Set<String> paths) {
        message.getAllFields().forEach((field, value) -> {
            paths.remove(path + field.getName());
            for (Object item : value instanceof List<?> items ? items : List.of(value)) {
                if (item instanceof Message inner) {
                    removePaths(path + field.getName() + ".", inner, paths);
                }
            }
        });
    }
}
