package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusyProcessTest extends ClientStory {
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000, 4_000})
    void aRunThatItsOwnProcessOverwritesOnItsWayToTheLoopIsNotSent(int laterCommits) throws Exception {
        var unused = rewriteSlot("1");
        for (int i = 0; i < laterCommits + 100; i++) {
            String key = "other" + i;
            var unusedToo = client.runAsync(tx -> write(tx, "yard", key, "x"));
        }
        List<ToProcess> frames = new ArrayList<>();
        long time = 100;
        for (ToGateway.Submit submit : gateway.takeAll(ToGateway.Submit.class).subList(0, 1 + laterCommits)) {
            Attempt attempt = submit.attempt();
            frames.add(new ToProcess.Committed(attempt.id(), attempt.number(), ++time));
            frames.add(entry(YARD, time, attempt.id(), (Change)
                    attempt.parts().get(0).writes().get(0)));
            frames.add(end(time));
        }

        executor = Runnable::run;
        var second = rewriteSlot("2");
        executor = loop;
        gateway.send(frames.toArray(ToProcess[]::new));
        commit(submitted(), ++time);

        assertThat(done(second).orThrow()).isEqualTo("full1");
    }
}
