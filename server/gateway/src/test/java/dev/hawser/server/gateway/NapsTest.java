package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.Vote;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NapsTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess writer = scene.process(scene.yard);

    @Test
    void aLaneNapsOnlyWhileItTakesManyCommitsForPacedGroups() {
        assertThat(napsAfter(2_000, false)).isFalse();
        assertThat(napsAfter(2_000, true)).isTrue();
        assertThat(napsAfter(400, true)).isFalse();
    }

    @Test
    void itStaysAwakeForATurn() {
        assertThat(napsAfter(2_000, true)).isTrue();

        var claims = List.of(new Claim(scene.yard.id(), Key.of("k"), Claim.Mode.WRITE));
        writer.say(new ToGateway.AskTurn(scene.newId(0), 1, 0, 10_000, 0, Micros.ofSeconds(10), "test", claims));

        assertThat(scene.lane.mayNap.getAsBoolean()).isFalse();
    }

    @Test
    void itStaysAwakeForAShortcut() {
        writer.fork(ToGateway.Hello.Role.SHORTCUT);

        assertThat(napsAfter(2_000, true)).isFalse();
    }

    private boolean napsAfter(int commitsPerSecond, boolean isPaced) {
        for (int round = 0; round < 30; round++) {
            scene.deliver(Mailbox.Kind.HUB, new ToHub.Crowded(1, isPaced));
            scene.deliver(Mailbox.Kind.HUB, new ToHub.Crowded(2, isPaced));
            List<Attempt> attempts = new ArrayList<>();
            while (attempts.size() < commitsPerSecond / 200) {
                attempts.add(scene.submit(writer, scene.yard));
            }
            scene.runMillis(5);
            for (Attempt attempt : attempts) {
                scene.first.vote(attempt, new Vote.Committed(scene.first.commit(scene.yard, Scene.add("a", 1))));
            }
        }
        return scene.lane.mayNap.getAsBoolean();
    }
}
