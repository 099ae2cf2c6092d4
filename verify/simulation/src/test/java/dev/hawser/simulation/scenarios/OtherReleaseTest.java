package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of an older or a newer release knocks while others work. */
class OtherReleaseTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final Writers crowd = new Writers(story, 4);

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void itIsToldBothVersionsAndNobodyElseNotices(int distance) {
        int version = (distance < 0 ? Versions.CLIENT.oldest() : Versions.CLIENT.newest()) + distance;
        crowd.repeat("work", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(200);

        ToProcess answer = story.await(greet(version));
        story.passMillis(200);
        crowd.finish();

        assertThat(answer).isInstanceOfSatisfying(ToProcess.Goodbye.class, goodbye -> {
            assertThat(goodbye.problem().code()).isEqualTo(Problem.Code.WRONG_VERSION);
            assertThat(goodbye.problem().text()).contains("version " + version, "gateway " + Versions.CLIENT);
        });
        assertThat(crowd.longestWaitMillis()).isLessThan(100);
    }

    private CompletableFuture<ToProcess> greet(int version) {
        var stranger = new SimulatedProcess(story.cluster.timeline(), new Dice(1), "stranger", 1);
        Loop loop = stranger.newLoop("main", 1);
        var answer = new CompletableFuture<ToProcess>();
        var listener = new Link.Listener() {
            @Override
            public void onMessage(byte[] bytes) {
                answer.complete(ToProcess.read(new ByteReader(bytes)));
            }

            @Override
            public void onDrained() {}

            @Override
            public void onClosed(String reason) {}
        };
        loop.execute(() -> story.cluster
                .links()
                .dialer(stranger, loop)
                .dial(story.gateway().member().address(), listener)
                .send(new ToGateway.Hello(version, 0, "", 0, List.of()).encode()));
        return answer;
    }
}
