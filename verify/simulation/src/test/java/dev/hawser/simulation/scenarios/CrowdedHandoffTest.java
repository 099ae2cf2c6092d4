package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Timeline;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a sole group, a crowd edits neighbouring entries of a schedule 3,000 times a second, while writers queue for its header. */
class CrowdedHandoffTest {
    private static final int EDITS_PER_MILLI = 3;
    private static final int ENTRIES = 400;

    private final Scenario story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final Timeline timeline = story.cluster.timeline();
    private final Random random = new Random(1);
    private final List<Long> editMillis = new ArrayList<>();
    private final Writers crowd;

    CrowdedHandoffTest() {
        gateway.start();
        story.cluster.awaitReady();
        crowd = new Writers(story, 80, List.of(gateway));
        editSoon();
    }

    /** The longer queue outlasts the view with which a turn was asked for. */
    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void aGrantCarriesLessThanCameDuringTheTurnBeforeIt(int queueLength) {
        Writers queue = queueForHeader(queueLength);
        String leader = story.leaderOf("share0").host();
        var entriesInGrants = new IntSummaryStatistics();
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            List<Message> packet = from.equals(leader) ? Wiretap.unpack(fromProcess, bytes) : List.of();
            if (packet.stream().anyMatch(ToProcess.TurnGranted.class::isInstance)) {
                entriesInGrants.accept(entriesIn(packet));
            }
        });

        story.passMillis(400);

        assertThat(queue.commits()).isGreaterThan(140);
        assertThat(queue.mostCommits() - queue.fewestCommits()).isLessThanOrEqualTo(1);
        assertThat(entriesInGrants.getAverage()).isBetween(1.0, 400.0 * EDITS_PER_MILLI / queue.commits());
        assertThat(editP99Millis()).isLessThan(30);
    }

    @Test
    void holdersThatFallSilentHardlyDelayTheOtherCommits() {
        Writers queue = queueForHeader(10);

        queue.all.forEach(writer -> writer.client.process().pause(1_000_000));
        story.passMillis(200);

        assertThat(editMillis).hasSizeGreaterThan(150 * EDITS_PER_MILLI);
        assertThat(editP99Millis()).isLessThan(30);
    }

    private Writers queueForHeader(int writers) {
        Writers queue = new Writers(story, writers, List.of(gateway))
                .repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "header"));
        story.passMillis(600);
        queue.resetScore();
        editMillis.clear();
        return queue;
    }

    private void editSoon() {
        timeline.after((long) (1_000 * random.nextExponential() / EDITS_PER_MILLI), () -> {
            Writer writer = crowd.all.get(random.nextInt(crowd.all.size()));
            int entry = random.nextInt(ENTRIES);
            long startMicros = timeline.nowMicros();
            var edit = writer.client.hawser().runAsync(tx -> {
                writer.share("share0").counter("entry" + (entry - 1)).get(tx);
                writer.share("share0").counter("entry" + (entry + 1)).get(tx);
                writer.rewrite(tx, "share0", "entry" + entry);
            });
            writer.client.when(edit, (outcome, failure) -> {
                assertThat(outcome).isInstanceOf(Outcome.Committed.class);
                editMillis.add((timeline.nowMicros() - startMicros) / 1_000);
            });
            editSoon();
        });
    }

    private long editP99Millis() {
        return editMillis.stream().sorted().toList().get(editMillis.size() * 99 / 100);
    }

    private static int entriesIn(List<Message> packet) {
        int entries = 0;
        for (Message message : packet) {
            if (message instanceof ToProcess.FramePart part) {
                for (ByteReader in = part.section().data().reader(); in.hasMore(); entries++) {
                    LogEntry.read(in);
                }
            }
        }
        return entries;
    }
}
