package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** One link between two servers stalls. An undecided commit holds back every view, so it must find a way round. */
class StalledLinkTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient sender = story.connect();
    private final SimulatedClient watcher = story.connect("share0", "share1");
    private final List<ListId> lists = story.newLists(List.of("share0", "share1"));

    @Test
    void aPartThatTheGatewayCannotDeliverHoldsViewsBackForLessThanASecond() {
        int group = story.stage.groupOf("share1");
        Runnable mend = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.Validate && to.number() == group);
        story.startAppending(sender, lists);
        story.passMillis(10);
        List<ListId> bystander = story.newLists(List.of("share0"));
        story.startAppending(watcher, bystander);
        story.passMillis(750);

        assertThat(story.length(watcher, bystander.get(0))).isOne();
        assertThat(lists).allMatch(list -> story.length(watcher, list) == 0);
        mend.run();
        story.recoverAndJudge(sender, watcher);
    }

    @Test
    void votesThatCannotGoDirectlyGoByWayOfAThirdLeader() {
        assertSeenSoonDespiteLosing((to, message) -> message instanceof ToGroup.Ballot);
    }

    private void assertSeenSoonDespiteLosing(BiPredicate<Mailbox, Message> lost) {
        Runnable mend = Wiretap.lose(story.cluster, lost);

        story.startAppending(sender, lists);
        story.passMillis(250);

        assertThat(lists).allMatch(list -> story.length(watcher, list) == 1);
        mend.run();
        story.recoverAndJudge(sender, watcher);
    }
}
