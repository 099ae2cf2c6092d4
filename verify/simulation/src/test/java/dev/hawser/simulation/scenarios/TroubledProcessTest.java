package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.model.MapSubject;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TroubledProcessTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient troubled = story.connect();
    private final SimulatedClient healthy = story.connect();
    private final List<ListId> lists = story.newLists(story.shares);

    @Test
    void aCutOffProcessReadsOnWithAGrowingAgeAndHasItsCommitsRefused() {
        story.append(troubled, lists);
        Runnable mend = story.cluster.network().partition(troubled.name()::equals, host -> true);
        Job sentInVain = story.startAppending(troubled, lists);
        story.append(healthy, lists);
        story.passMillis(2_000);

        assertThat(story.await(story.startAppending(troubled, lists).ended()).fate())
                .isEqualTo(Fate.REFUSED);
        assertThat(story.length(troubled, lists.get(0))).isEqualTo(1);
        assertThat(troubled.hawser().snapshot().age()).isGreaterThan(Duration.ofMillis(1_900));
        assertThat(story.await(sentInVain.ended()).outcome()).isInstanceOf(Outcome.Unknown.class);

        assertThat(story.await(sentInVain.resolveFrom(healthy))).isInstanceOf(Resolution.NothingWritten.class);
        mend.run();
        story.recoverAndJudge(troubled, healthy);
    }

    @Test
    void aResolveThatOvertakesACommitStopsIt() {
        Runnable mend = story.cluster.network().cut(troubled.name()::equals, host -> true);
        Job overtaken = story.startAppending(troubled, lists);

        assertThat(story.await(overtaken.resolveFrom(healthy))).isInstanceOf(Resolution.NothingWritten.class);
        mend.run();

        assertThat(story.await(overtaken.ended()).outcome())
                .isInstanceOfSatisfying(
                        Outcome.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.FENCED));
        story.recoverAndJudge(troubled, healthy);
    }

    @Test
    void aProcessThatSleepsThroughEveryRetentionSlowsNobodyAndCatchesUp() {
        troubled.process().pause(Micros.ofSeconds(90));
        for (int i = 0; i < 9; i++) {
            story.audit.commit(healthy, Plan.appending(lists), Micros.ofMillis(100));
            story.passMillis(10_000);
        }

        story.passMillis(2_000);

        assertThat(story.length(troubled, lists.get(1))).isEqualTo(9);
        story.recoverAndJudge(troubled, healthy);
    }

    @Test
    void aProcessThatDiesHoldingALongTurnDelaysOthersOnlyBriefly() {
        Plan increment = Plan.of(List.of(new MapSubject("share0").increment(0)));
        SimulatedClient slow = story.cluster.newClient(4_000_000);
        story.cluster.await(slow.open(List.of("share0")), Micros.ofSeconds(10), "the slow process opens the share");
        var granted = new CompletableFuture<Boolean>();
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            if (to.equals(slow.name())
                    && Wiretap.unpack(false, bytes).stream().anyMatch(ToProcess.TurnGranted.class::isInstance)) {
                granted.complete(true);
            }
        });
        // Now and then its first attempt slips in between two of the rival's commits, and so needs no turn.
        for (int tries = 0; tries < 4 && !granted.isDone(); tries++) {
            Job job =
                    story.audit.start(slow, increment, TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(60)));
            while (!granted.isDone() && job.isInFlight()) {
                story.audit.start(healthy, increment, TransactionOptions.DEFAULT);
                story.cluster.timeline().runUntil(granted::isDone, Micros.ofMillis(5));
            }
            assertThat(granted.isDone() || job.fate() == Fate.COMMITTED).isTrue();
        }
        assertThat(granted).isDone();

        slow.process().vanish();

        story.audit.commit(troubled, increment, Micros.ofSeconds(2));
    }
}
