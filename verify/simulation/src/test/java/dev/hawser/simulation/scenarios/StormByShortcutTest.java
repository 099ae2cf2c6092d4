package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowd that is spread over three gateways fights over one object, whose leader is on one of them. */
class StormByShortcutTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final Writers crowd = new Writers(story, 60);
    private final Map<String, Integer> attemptsByServer = new TreeMap<>();
    private long entriesSent;

    @BeforeEach
    void startStorm() {
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(1_000);
        crowd.resetScore();
        story.cluster.links().setTap(this::count);
    }

    @Test
    void everyAttemptGoesToTheLeadersServerAndFewEntriesAreSentTwice() {
        story.passMillis(1_000);

        assertThat(attemptsByServer).containsOnlyKeys(leadersHost());
        assertThat(entriesSent).isLessThan(3L * crowd.commits() * crowd.all.size() / 2);
    }

    @Test
    void theShortcutsFollowANewLeader() {
        story.leaderOf("share0").cutPower();
        story.passMillis(2_000);
        attemptsByServer.clear();
        story.passMillis(500);
        crowd.finish();

        assertThat(attemptsByServer).containsOnlyKeys(leadersHost());
        assertThat(crowd.longestWaitMillis()).isLessThan(2_000);
    }

    private String leadersHost() {
        return story.leaderOf("share0").process().host();
    }

    private void count(String from, String to, boolean fromProcess, byte[] bytes) {
        for (Message message : Wiretap.unpack(fromProcess, bytes)) {
            if (message instanceof ToGateway.Submit) {
                attemptsByServer.merge(to, 1, Integer::sum);
            } else if (message instanceof ToProcess.FramePart part) {
                for (ByteReader in = part.section().data().reader(); in.hasMore(); entriesSent++) {
                    LogEntry.read(in);
                }
            }
        }
    }
}
