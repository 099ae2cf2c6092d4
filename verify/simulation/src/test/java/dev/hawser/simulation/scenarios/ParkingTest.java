package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Commit;
import dev.hawser.InDoubtException;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.workload.Job;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParkingTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient sender = story.connect();
    private final SimulatedClient bystander = story.connect("share0");
    private final List<ListId> lists = story.newLists(story.shares);

    @Test
    void aCommitInDoubtBlocksItsOwnObjectsAndNothingElse() {
        Runnable mend = story.loseBallotsOf("share1");
        Job stuck = story.startAppending(sender, lists);
        story.passMillis(2_200);
        assertThat(stuck.fate())
                .as("the gateway has both votes, though neither group does")
                .isEqualTo(Fate.COMMITTED);

        story.append(bystander, story.newLists(List.of("share0")));

        assertThatThrownBy(() -> story.length(bystander, lists.get(0))).isInstanceOf(InDoubtException.class);
        Job waiting = story.startAppending(bystander, lists.subList(0, 1));
        story.passMillis(500);
        assertThat(waiting.isInFlight()).isTrue();

        mend.run();

        assertThat(story.await(waiting.ended()).fate()).isEqualTo(Fate.COMMITTED);
        assertThat(story.length(bystander, lists.get(0))).isEqualTo(2);
        story.recoverAndJudge(sender, bystander);
    }

    @Test
    void aWatcherGetsAParkedCommitUnderItsTrueTimeAndHearsThatItIsLate() {
        List<Commit> told = new ArrayList<>();
        bystander.hawser().watch(bystander.loop(), (snapshot, changes) -> told.addAll(changes.commits()));
        Runnable mend = story.loseBallotsOf("share1");
        Job parked = story.startAppending(sender, lists);
        story.passMillis(2_200);
        Job meanwhile = story.append(bystander, story.newLists(List.of("share0")));

        mend.run();
        story.passMillis(1_000);

        assertThat(told).extracting(Commit::id).containsExactly(meanwhile.id(), parked.id());
        assertThat(told).extracting(Commit::time).containsExactly(meanwhile.time(), parked.time());
        assertThat(told).extracting(Commit::isLate).containsExactly(false, true);
        assertThat(told.get(1).visibleFrom()).isGreaterThan(meanwhile.time());
        story.recoverAndJudge(sender, bystander);
    }

    @Test
    void aShareThatHasTheCommitDoesNotJoinAViewThatHasItInDoubt() {
        Runnable mend = story.loseBallotsTo("share0");
        story.startAppending(sender, lists);
        // By then the gateway has folded the commit into its base, where it has no name.
        story.passMillis(13_000);
        assertThatThrownBy(() -> story.length(bystander, lists.get(0))).isInstanceOf(InDoubtException.class);

        var opening = bystander.open(List.of("share1"));
        story.passMillis(1_000);
        assertThat(opening).isNotDone();

        mend.run();
        story.await(opening);
        assertThat(lists).allMatch(list -> story.length(bystander, list) == 1);
        story.recoverAndJudge(sender, bystander);
    }

    @Test
    void aLeapOfClusterTimeDoesNotParkAFreshAttempt() {
        Runnable mend = story.loseBallotsOf("share1");
        story.startAppending(sender, lists);
        story.passMillis(10);

        // The time goes from one leader to the gateway, and from there to the other leader, with these commits.
        story.cluster.jumpClock(story.leaderOf("share1").process(), Micros.ofSeconds(3));
        story.startAppending(sender, story.newLists(List.of("share1")));
        story.passMillis(10);
        story.startAppending(bystander, story.newLists(List.of("share0")));
        story.passMillis(50);

        assertThat(story.length(bystander, lists.get(0))).isZero();
        mend.run();
        story.recoverAndJudge(sender, bystander);
    }

    @Test
    void aNewLeaderDoesNotBeginTheWaitForParkingAgain() {
        Runnable mend = story.loseBallotsOf("share1");
        story.startAppending(sender, lists);
        story.passMillis(1_500);

        story.leaderOf("share0").stop();
        story.passMillis(1_000);

        assertThatThrownBy(() -> story.length(bystander, lists.get(0))).isInstanceOf(InDoubtException.class);
        mend.run();
        story.recoverAndJudge(sender, bystander);
    }
}
