package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A read starts again if a large value is overwritten while it is fetched.
class ReadAgainTest {
    private static final Bytes LARGE = Bytes.of("large");
    private static final Bytes SMALL = Bytes.of("small");

    private final Rig rig = new Rig(20, CollectionReplica::new);

    @Test
    void aTentativeReadThatStartsAgainSeesAnAtomicWriteThatWasStagedBeforeIt() {
        stage(1, LARGE, new Value.Binary(new Bytes(new byte[60_000])));
        commit(1);
        rig.reload();
        stage(2, SMALL, new Value.Int(2));
        rig.slowReads(500);
        rig.receive(new ToCollection.TakeTurn(
                new ToCollection.Read(List.of(LARGE, SMALL), true), Bytes.of("t9"), 9, false));
        stage(3, LARGE, new Value.Int(3));
        rig.pass(200);
        commit(3);
        rig.receive(new ToCollection.FetchChanges(0, 2, false));
        rig.pass(2_000);

        commit(2);
        rig.pass(2_000);

        assertThat(rig.answers)
                .filteredOn(ToGateway.KeyStates.class::isInstance)
                .flatMap(answer -> ((ToGateway.KeyStates) answer).states())
                .map(KeyState::value)
                .containsExactly(new Value.Int(3), new Value.Int(2));
    }

    private void stage(int number, Bytes key, Value value) {
        Encoder body = new Encoder();
        new Part(Part.UNCHECKED, List.of(new Part.Touch(key, Part.UNCHECKED, new Action.Put(value)))).write(body);
        var header = new TransactionHeader(
                new TransactionId(Bytes.of("t" + number), 1), 7, number, TransactionHeader.ATOMIC);
        rig.receive(new ToCollection.Pend(new Ticket(1, 1, number), header, body.toArray(), 5_000));
    }

    private void commit(int number) {
        rig.receive(new ToCollection.Step(Verb.COMMIT, new Ticket(1, 1, number), 2));
    }
}
