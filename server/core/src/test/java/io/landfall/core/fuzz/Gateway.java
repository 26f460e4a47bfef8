package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Sends a request again until it is answered, and cancels it at its deadline.
final class Gateway {
    private static final int NODE = 9;
    private static final int INBOX = -1;
    private static final long RESEND_NANOS = 700 * MILLI;

    private final Scene scene;
    private final Map<Long, Consumer<@Nullable Message>> calls = new HashMap<>();
    private long nextCall;

    Gateway(Scene scene) {
        this.scene = scene;
    }

    static boolean sent(ReplyAddress from) {
        return from.inbox() == INBOX;
    }

    /// @param answer is given null if none came in time
    void call(int group, Message request, int deadlineMillis, Consumer<@Nullable Message> answer) {
        ReplyAddress from = new ReplyAddress(NODE, INBOX, nextCall++);
        calls.put(from.call(), answer);
        send(scene.group(group), from, request, scene.nowNanos() + deadlineMillis * MILLI);
    }

    private void send(Group to, ReplyAddress from, Message request, long deadlineNanos) {
        if (!calls.containsKey(from.call())) {
            return;
        }
        long leftNanos = deadlineNanos - scene.nowNanos();
        scene.carry(leftNanos > 0 ? request : new ToGateway.Cancel(), arrived -> to.deliver(from, arrived));
        if (leftNanos > 0) {
            scene.after(Math.min(RESEND_NANOS, leftNanos), () -> send(to, from, request, deadlineNanos));
        } else {
            answered(from, null);
        }
    }

    void answered(ReplyAddress caller, @Nullable Message answer) {
        var waiting = calls.remove(caller.call());
        if (waiting != null) {
            waiting.accept(answer);
        }
    }

    boolean isIdle() {
        return calls.isEmpty();
    }
}
