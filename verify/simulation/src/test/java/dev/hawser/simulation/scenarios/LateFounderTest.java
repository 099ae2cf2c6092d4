package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateFounderTest {
    @Test
    void aFounderThatNeverRanItsGroupDoesNotCountAsALostDisk() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        story.cluster.server(3).cutPower();
        operator.order("grow", Order.forGroups(2));
        story.passMillis(10_000);
        assertThat(operator.status().groups().get(2).leader()).isPositive();

        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.passMillis(10_000);

        assertThat(operator.status().groups()).allMatch(group -> group.leader() != 0);
    }

    @Test
    void aFounderThatRestartsBeforeItHasHeardOfItsGroupDoesNotCountAsALostDisk() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        startAGroupWithoutServer3(story, operator);

        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.passMillis(10_000);

        assertThat(operator.status().groups()).allMatch(group -> group.leader() != 0);
    }

    @Test
    void itDoesOnceItsDiskHasBeenReplaced() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        startAGroupWithoutServer3(story, operator);
        story.cluster.server(3).swapDisk(new SimulatedDisk(new Dice(3)));
        Runnable mend =
                story.cluster.meshes().tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != 2);
        story.cluster.server(3).start();
        story.passMillis(5_000);

        story.cluster.server(2).cutPower();
        story.cluster.server(2).start();
        story.passMillis(5_000);
        mend.run();
        story.passMillis(10_000);

        assertThat(operator.status().groups().get(2).leader()).isZero();
        assertThat(operator.status().groups().get(1).leader()).isPositive();
    }

    /** No witness is heard, as after a power cut before any has saved what it saw. */
    @Test
    void anAddedGroupConfirmsNothingWhileTheDirectoryWouldLetItStartFromEmptyDisks() {
        var story = new Scenario(1, 2, 1);
        var operator = new Operator(story);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskKept);
        Runnable mend = story.cluster.meshes().tap((from, to, parcel) -> !holdsASettle(to, parcel));
        operator.order("grow", Order.forGroups(2));
        operator.order("move", Json.read("{\"share\": \"share0\", \"group\": 2}", Order.class));
        story.passMillis(3_000);
        List<ListId> lists = story.newLists(List.of("share0"));
        story.append(story.connect(), lists);

        SimulatedServer holder =
                story.cluster.server(operator.status().groups().get(2).leader());
        holder.swapDisk(new SimulatedDisk(new Dice(2)));
        mend.run();
        holder.start();
        story.passMillis(10_000);

        assertThat(operator.status().problems()).isEmpty();
        assertThat(story.length(story.connect(), lists.get(0))).isOne();
        assertThat(operator.status().groups().get(2).shares()).isOne();
    }

    private static boolean holdsASettle(Mailbox to, byte[] parcel) {
        if (to.kind() != Mailbox.Kind.GROUP || to.number() != Directory.GROUP) {
            return false;
        }
        var in = new ByteReader(parcel);
        // The sender's time, which in a parcel that was passed on follows its id.
        if (in.readLong() < 0) {
            in.skip(Long.BYTES);
        }
        while (in.hasMore()) {
            in.skip(Long.BYTES);
            Bookmark.read(in);
            in.readVarint();
            if (Command.read(in) instanceof Command.Settle) {
                return true;
            }
        }
        return false;
    }

    /** Server 3 tells the directory that it starts its replica, hears nothing from the others, and loses power. */
    private static void startAGroupWithoutServer3(Scenario story, Operator operator) {
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.kind() != Mailbox.Kind.RAFT || to.number() != 2 || (from != 3 && to.server() != 3));
        operator.order("grow", Order.forGroups(2));
        story.passMillis(10_000);
        assertThat(operator.status().groups().get(2).leader()).isPositive();
        story.cluster.server(3).cutPower();
        mend.run();
    }
}
