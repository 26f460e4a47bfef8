package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A member's store, with a speed of its own. It takes each liberty that [GroupRows] allows.
final class Store implements GroupRows {
    private static final int AT_ONCE = -1;

    final Tables tables;

    private final Scene scene;
    private final Dice dice;
    private final Member member;
    private final int lookUpMicros;
    private final int writeMicros;
    private long lastWriteEndsNanos;

    Store(Scene scene, Member member, Tables tables) {
        this.scene = scene;
        this.member = member;
        this.tables = tables;
        dice = scene.dice;
        lookUpMicros = dice.pick(AT_ONCE, AT_ONCE, 100, 30_000);
        writeMicros = dice.pick(10, 2000, 400_000);
    }

    @Override
    public void write(Consumer<Writer> writes, Runnable written) {
        inOrder(() -> {
            writes.accept(tables);
            written.run();
        });
    }

    @Override
    public <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written) {
        inOrder(() -> written.accept(writes.apply(tables, tables)));
    }

    private void inOrder(Runnable write) {
        lastWriteEndsNanos = Math.max(lastWriteEndsNanos, scene.nowNanos() + dice.below(writeMicros * 1000L));
        member.schedule(lastWriteEndsNanos - scene.nowNanos(), write);
    }

    @Override
    public void lookUp(Bytes key, int mostBytes, Consumer<byte @Nullable []> found) {
        if (lookUpMicros == AT_ONCE || dice.chance(0.3)) {
            found.accept(rowOrItsHead(key, mostBytes));
            return;
        }
        member.schedule(dice.below(lookUpMicros * 1000L), () -> {
            byte[] row = rowOrItsHead(key, mostBytes);
            member.schedule(dice.below(lookUpMicros * 1000L), () -> found.accept(row));
        });
    }

    private byte @Nullable [] rowOrItsHead(Bytes key, int mostBytes) {
        byte[] row = tables.get(Table.KEYS, key.array());
        return row == null || row.length <= mostBytes || dice.chance(0.5) ? row : Arrays.copyOf(row, mostBytes);
    }

    @Override
    public <T> void read(Function<View, T> reader, Consumer<T> result) {
        member.schedule(dice.below(dice.pick(1, 300) * MILLI), () -> result.accept(reader.apply(tables)));
    }

    @Override
    public void read(ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result) {
        if (member.owesAnAnswerTo(asker)) {
            member.schedule(dice.below(dice.pick(1, 300) * MILLI), () -> result.accept(reader.apply(tables)));
        }
    }
}
