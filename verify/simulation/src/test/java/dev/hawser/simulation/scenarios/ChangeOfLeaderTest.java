package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Votes that were on their way to a leader are lost with it, and views wait until its successor has them. */
class ChangeOfLeaderTest {
    private final Scenario story = new Scenario(3, 3, 3);

    @Test
    void aNewLeaderIsAnsweredByThoseWhoHaveNotHeardOfIt() {
        SimulatedClient sender = story.connect();
        SimulatedClient watcher = story.connect("share0");
        List<ListId> lists = story.newLists(List.of("share0", "share1"));
        Runnable mend = story.loseBallotsTo("share0");
        story.startAppending(sender, lists);
        story.passMillis(50);

        story.leaderOf("share0").cutPower();
        mend.run();
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.SERVER
                        || to.server() == story.gateway().id());
        story.passMillis(900);

        assertThat(story.length(watcher, lists.get(0))).isEqualTo(1);
    }

    @Test
    void aNoThatWasSaidAtOnceIsSaidAgainToAPartnerThatMissedIt() {
        // A leader that has only just begun gives up on missing attempts sooner.
        story.passMillis(1_000);
        Set<AttemptId> missed = new HashSet<>();
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> Wiretap.unpack(to, parcel).stream()
                        .noneMatch(message -> message instanceof ToGroup.Ballot ballot
                                && ballot.vote() instanceof Vote.No no
                                && no.denial().reason() == Denial.Reason.CONFLICT
                                && missed.add(ballot.attempt())));
        var rivals = new Writers(story, 4).repeat("rival", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(200);

        var crosser = new Writers(story, 4).repeat("across", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.share("share1").counter("n").add(tx, 1);
        });
        story.passMillis(700);
        crosser.finish();
        rivals.finish();

        assertThat(missed).isNotEmpty();
        assertThat(crosser.longestWaitMillis()).isLessThan(400);
    }
}
