package io.landfall.torture;

import io.landfall.api.Call;
import io.landfall.checker.Conditions;
import io.landfall.checker.Operation;
import io.landfall.checker.loads.SideLoad;
import java.util.List;
import java.util.function.Consumer;

/// Runs every [SideLoad] on connections of its own, so that its calls stay out of the run's history.
final class SideLoads {
    private static final int STEPS_A_SECOND = 30;

    private final Run run;
    private final Recorder recorder = new Recorder(Conditions.ANY_FAULTS);
    private final List<SideLoad> loads;

    SideLoads(Run run) {
        this.run = run;
        loads = SideLoad.all(run.name() + "-", this::send, run.splitRandom(), 1);
    }

    Traffic start() {
        recorder.connectTo(run.watch().addressesById());
        return Traffic.start(STEPS_A_SECOND, run.splitRandom(), (_, _) -> loads.forEach(SideLoad::step));
    }

    /// Call once the faults have ended.
    void judge() {
        for (SideLoad load : loads) {
            var _ = run.await(load::settle);
            run.add(load.verdict());
        }
        recorder.disconnect();
    }

    private void send(Call.Builder call, Consumer<Operation> done) {
        Thread.startVirtualThread(() -> done.accept(recorder.ask(Requests.call().mergeFrom(call.build()))));
    }
}
