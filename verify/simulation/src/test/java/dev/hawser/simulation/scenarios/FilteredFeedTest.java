package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One group has two shares, and a gateway's processes hold only the first. */
class FilteredFeedTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final Writer writer = new Writer(story, List.of("share0", "elsewhere"), List.of(story.gateway()));
    private final Writer reader;

    FilteredFeedTest() {
        gateway.start();
        story.cluster.awaitReady();
        reader = new Writer(story, List.of("share0"), List.of(gateway));
    }

    @Test
    void aGatewayIsNotSentTheEntriesOfSharesThatItDoesNotHold() {
        List<byte[]> parcels = keepFeeds();
        addOneElsewhere();
        story.passMillis(100);

        assertThat(feedsIn(parcels))
                .isNotEmpty()
                .allMatch(feed -> feed.entries().length() == 0);
    }

    @Test
    void aLateFeedFromBeforeAShareWasAddedIsTreatedAsLost() {
        List<byte[]> parcels = keepFeeds();
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> isTheHub(to) && message instanceof ToHub.Feed);
        addOneElsewhere();
        story.passMillis(20);
        List<byte[]> withoutTheShare = List.copyOf(parcels);

        var opening = reader.client.open(List.of("elsewhere"));
        story.passMillis(20);
        List<Long> followed = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                if (from == gateway.id() && message instanceof ToGroup.Follow follow) {
                    followed.add(follow.index());
                }
            }
            return true;
        });
        var hub = new Mailbox(gateway.id(), Mailbox.Kind.HUB, 0);
        withoutTheShare.forEach(parcel ->
                story.cluster.meshes().deliverLate(story.leaderOf("share0").id(), hub, parcel));
        story.passMillis(150);
        assertThat(followed).containsOnly(feedsIn(withoutTheShare).get(0).previousIndex());

        mend.run();
        story.await(opening);
        assertThat(reader.share("elsewhere")
                        .counter("n")
                        .get(reader.client.hawser().snapshot()))
                .isOne();
    }

    private void addOneElsewhere() {
        story.await(writer.client
                .hawser()
                .runAsync(tx -> writer.share("elsewhere").counter("n").add(tx, 1)));
    }

    private boolean isTheHub(Mailbox to) {
        return to.server() == gateway.id() && to.kind() == Mailbox.Kind.HUB;
    }

    private List<byte[]> keepFeeds() {
        List<byte[]> parcels = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> !isTheHub(to) || parcels.add(parcel));
        return parcels;
    }

    private List<ToHub.Feed> feedsIn(List<byte[]> parcels) {
        var hub = new Mailbox(gateway.id(), Mailbox.Kind.HUB, 0);
        return parcels.stream()
                .flatMap(parcel -> Wiretap.unpack(hub, parcel).stream())
                .filter(ToHub.Feed.class::isInstance)
                .map(ToHub.Feed.class::cast)
                .toList();
    }
}
