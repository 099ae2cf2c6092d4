package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index covers {@code share0} in group 1 and {@code share1} in group 2, while something that it does not need is down. */
class FindBesideAnOutageTest {
    record Box(String number) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient client = story.connect();

    @Test
    void itAnswersWhileTheDirectoryIsDown() {
        createIndex("share*");
        story.await(put("X", "share0", "share1"));

        story.cluster.silenceGroup(Directory.GROUP);
        story.passMillis(3_000);

        assertThat(find("X")).containsExactly("share0:slots/a", "share1:slots/a");
    }

    @Test
    void itAnswersWhileADeletionWaitsForACommitInDoubt() {
        createIndex("share0*");
        story.await(client.open(List.of("share0-old")));
        var operator = new Operator(story, client);
        operator.order("move", Order.forMove("share0-old", 1));
        operator.awaitStatus(status -> status.movingShares().isEmpty());
        story.await(put("X", "share0", "share0-old"));
        SimulatedClient reader = story.cluster.newClient(0);
        story.loseBallotsOf("share1");
        var inDoubt = put("Y", "share0-old", "share1");
        story.passMillis(50);
        story.cluster.silenceGroup(2);
        story.passMillis(3_000);

        var deleted = reader.hawser().deleteAsync("share0-old", story.idOf("share0-old"));
        story.passMillis(2_000);

        assertThat(List.of(inDoubt, deleted)).noneMatch(CompletableFuture::isDone);
        assertThat(find("X")).containsExactly("share0:slots/a");
    }

    @Test
    void itFollowsAMoveWhoseEndTheDirectoryHasMissed() {
        createIndex("share*");
        story.await(put("X", "share0", "share1"));
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        new Operator(story, client).order("move", Order.forMove("share0", 2));
        story.passMillis(500);

        story.cluster.silenceGroup(Directory.GROUP);
        mend.run();
        story.passMillis(3_000);

        assertThat(find("X")).containsExactly("share0:slots/a", "share1:slots/a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGroupsDoNotVouchForAGatewayThatLacksAShareOrAGroup(boolean isGroup) {
        SimulatedServer behind = story.cluster.addServer(false, true);
        behind.start();
        story.cluster.awaitReady();
        SimulatedClient reader = story.cluster.newClient(0, List.of(behind));
        story.cluster
                .network()
                .partition(reader.process().host()::equals, story.gateway().host()::equals);
        story.cluster.network().partition(client.process().host()::equals, behind.host()::equals);
        createIndex("share0*");
        assertThat(story.await(reader.hawser().findAsync("numbers", "X"))).isEmpty();
        Wiretap.starveOfDirectory(story.cluster, behind.id());
        story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        from != behind.id() || to.kind() != Mailbox.Kind.GROUP || to.number() != Directory.GROUP);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskExtent);
        // Group 1 answers before it knows of the share, as it would later if its own copy stood still.
        var found = reader.hawser().findAsync("numbers", "X");
        story.passMillis(50);

        if (isGroup) {
            new Operator(story, client).order("grow", Order.forGroups(3));
        } else {
            story.await(client.open(List.of("share0-new")));
            story.await(put("X", "share0-new"));
        }
        List<Runnable> answers = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToHistory.Extent);
        mend.run();
        story.passMillis(2_000);

        assertThat(answers).hasSizeGreaterThanOrEqualTo(2);
        assertThat(found).isNotDone();
    }

    private void createIndex(String pattern) {
        story.await(client.hawser()
                .adminAsync(
                        "create-index", Json.write(new IndexDefinition("numbers", pattern, "slots", "number", false))));
    }

    private CompletableFuture<?> put(String number, String... shares) {
        return client.hawser().runAsync(tx -> {
            for (String share : shares) {
                client.share(share).map("slots", Box.class).overwrite(tx, "a", new Box(number));
            }
        });
    }

    private List<String> find(String number) {
        var found = client.hawser().findAsync("numbers", number);
        story.passMillis(2_000);
        assertThat(found).isCompleted();
        return found.join().stream().map(Object::toString).toList();
    }
}
