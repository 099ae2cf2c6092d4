package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A commit across two groups is confirmed before one of them has learned its time, which lies ahead of that group's own. Processes at
 * another gateway must not take the group's state for the latest.
 */
class LatestTimeTest {
    private final Scenario story = new Scenario(1, 3, 2);
    private final SimulatedClient writer = story.connect();
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final SimulatedClient reader;
    private boolean isCut;
    private boolean isMended;

    LatestTimeTest() {
        gateway.start();
        story.cluster.awaitReady();
        reader = story.cluster.newClient(20, List.of(gateway));
    }

    @Test
    void theGroupNamesNoTimeBelowTheCommitAndAnOpenWaitsForIt() {
        long confirmedTime = confirmUndecided();
        List<Long> named = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToHub.Latest latest) {
                    named.add(latest.time());
                }
            }
            return true;
        });

        CompletableFuture<Long> moves = reader.open(List.of("share0"))
                .thenApply(opened -> movesIn(reader.hawser().snapshot()));
        story.passMillis(500);
        isMended = true;

        assertThat(story.await(moves)).isOne();
        assertThat(named).isNotEmpty().allMatch(time -> time >= confirmedTime);
    }

    /** Once the first group has voted, it and the second gateway hear nothing from the others. Returns the commit's time. */
    private long confirmUndecided() {
        SimulatedServer ahead = story.leaderOf("share1");
        Set<Integer> apart = Set.of(story.leaderOf("share0").id(), gateway.id());
        story.cluster.meshes().tap((from, to, parcel) -> {
            boolean isAttempt = Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.Validate.class::isInstance);
            if (isAttempt && to.server() == ahead.id()) {
                // The first group's vote needs answers from the keepers, which would bring it the leap.
                story.cluster.timeline().after(Micros.ofMillis(8), () -> {
                    isCut = true;
                    story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(1));
                    story.cluster.meshes().deliverLate(from, to, parcel);
                });
                return false;
            }
            return isMended || !isCut || apart.contains(from) || !apart.contains(to.server());
        });
        var outcome = writer.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.untilDurable(),
                        tx -> story.shares.forEach(
                                share -> writer.share(share).counter("moves").add(tx, 1)));
        return ((Outcome.Committed<?>) story.await(outcome)).time();
    }

    private long movesIn(Snapshot view) {
        return reader.share("share0").counter("moves").get(view);
    }
}
