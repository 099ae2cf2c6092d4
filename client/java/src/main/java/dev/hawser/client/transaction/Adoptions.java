package dev.hawser.client.transaction;

import dev.hawser.client.connection.Requests;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;

/**
 * Gets a call the sole use of an id that this process did not mint. The minter, or any other process, could be using it
 * too, in groups that this call never touches, so all groups are asked. See {@code journal/adopting-ids.md}.
 */
final class Adoptions {
    private final Loop loop;
    private final Requests requests;
    private final Stages stages;
    private final Dispatcher dispatcher;

    Adoptions(Loop loop, Requests requests, Stages stages, Dispatcher dispatcher) {
        this.loop = loop;
        this.requests = requests;
        this.stages = stages;
        this.dispatcher = dispatcher;
    }

    void begin(Call call) {
        long adopter = loop.random().nextLong() | 1;
        stages.enter(call, Stage.ADOPTING);
        call.adoption = requests.send(
                number -> new ToGateway.Adopt(number, call.id, adopter),
                ToProcess.Adopted.class,
                adopted -> proceed(call),
                problem -> stages.end(call, call.refused(problem)));
    }

    private void proceed(Call call) {
        call.adoption = null;
        call.nextAttempt = Attempt.ADOPTED_BASE + 1;
        stages.awaitFirstRun(call);
        dispatcher.sendUnsent();
    }
}
