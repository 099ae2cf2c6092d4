package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shares that an operator has said to belong together come to be in one group, and stay so. */
class ColocationTest {
    private Scenario story = new Scenario(3, 3, 3);
    private Operator operator = new Operator(story);

    @Test
    void newSharesAreCreatedTogetherAndEachPortGetsAGroupOfItsOwn() {
        List.of("north", "south", "west").forEach(port -> colocate(port, 0, "yard/" + port + "/*", "berth/" + port));

        for (String port : List.of("north", "south", "west")) {
            create("yard/" + port + "/", 20);
            story.await(operator.client().open(List.of("berth/" + port)));
        }

        assertThat(listed()).allMatch(item -> item.shares() == 21 && item.elsewhere() == 0);
        assertThat(listed()).map(Colocations.Item::group).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(Json.read(admin("shares", Map.of("prefix", "yard/north/")), ShareListing.class)
                        .shares())
                .allMatch(share -> share.group() == listed().get(0).group());
    }

    @Test
    void sharesThatAreElsewhereFollowUnderLoadAndAfterABlackout() {
        create("north/", 30);
        Writers writers = new Writers(story, 2).repeat("move", (writer, tx) -> {
            writer.rewrite(tx, "share0", "boxes");
            writer.rewrite(tx, "share1", "boxes");
        });

        colocate("north", 3, "north/*", "share*");
        operator.awaitStatus(status -> !status.movingShares().isEmpty());
        writers.finish();
        assertThat(listed().get(0).elsewhere()).isPositive();
        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        operator = new Operator(story);

        assertThat(settledGroups()).containsOnly(3);
    }

    @Test
    void aShareThatIsLeavingIsNotYetTogetherWithTheOthers() {
        int home = Objects.requireNonNull(story.gateway().catalog().share("share0"))
                .group();
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        operator.order("move", Order.forMove("share0", home % 3 + 1));

        colocate("north", home, "share0");

        assertThat(operator.status().movingShares()).hasSize(1);
        assertThat(listed()).map(Colocations.Item::elsewhere).containsExactly(1);
        mend.run();
        operator.awaitStatus(ClusterStatus::settled);
        assertThat(listed()).map(Colocations.Item::elsewhere).containsExactly(0);
    }

    @Test
    void oneShareCannotLeaveButAllCan() {
        colocate("all", 1, "*");
        operator.awaitStatus(ClusterStatus::settled);

        assertThatThrownBy(() -> operator.order("move", Order.forMove("share0", 2)))
                .hasMessageContaining("colocation 'all'");
        colocate("all", 2, "*");
        assertThat(settledGroups()).containsOnly(2);

        admin("drop-colocation", Map.of("name", "all"));
        operator.order("move", Order.forMove("share0", 3));
        assertThat(settledGroups()).containsOnly(2, 3);
    }

    @Test
    void aShareThatIsCreatedWhileItsGroupIsLostBeginsElsewhereAndFollows() {
        colocate("north", 2, "north/*");
        Runnable heal = story.cluster.silenceGroup(2);
        story.passMillis(5_000);

        create("north/", 1);
        story.passMillis(1_000);
        assertThat(listed().get(0).elsewhere()).isEqualTo(1);
        assertThat(operator.status().movingShares()).isEmpty();
        heal.run();

        operator.awaitStatus(ClusterStatus::settled);
        assertThat(listed().get(0).elsewhere()).isZero();
    }

    @Test
    void itOutlastsAMerge() {
        colocate("north", 3, "north/*");
        create("north/a", 3);

        operator.order("merge", Order.forGroups(1));
        operator.awaitStatus(ClusterStatus::settled);
        operator.order("grow", Order.forGroups(2));
        create("north/b", 6);

        assertThat(listed()).containsExactly(new Colocations.Item("north", List.of("north/*"), 1, 9, 0));
    }

    @Test
    void aUniqueIndexSettlesWithItAndThenHoldsIt() {
        colocate("north", 3, "north/*");
        admin("create-index", new IndexDefinition("numbers", "north/yard/*", "slots", "number", true));
        create("north/yard/", 3);

        assertThat(listed().get(0).elsewhere()).isZero();
        assertThatThrownBy(() -> colocate("north", 2, "north/*")).hasMessageContaining("unique index 'numbers'");
    }

    @Test
    void aBadOrderIsRefusedAndChangesNothing() {
        colocate("first", 0, "share0");

        assertThatThrownBy(() -> colocate("second", 0, "share*"))
                .hasMessageContaining("already belongs to the colocation 'first'");
        assertThatThrownBy(() -> colocate("second", 0)).hasMessageContaining("1 to 8 patterns");
        assertThatThrownBy(() -> colocate("", 0, "a")).hasMessageContaining("name has 1 to 100");
        assertThatThrownBy(() -> colocate("second", 0, "")).hasMessageContaining("1 to 200 bytes");
        assertThatThrownBy(() -> colocate("second", -1, "a")).hasMessageContaining("group");
        assertThatThrownBy(() -> colocate("second", 4, "a")).hasMessageContaining("groups [1, 2, 3]");
        assertThatThrownBy(() -> admin("drop-colocation", Map.of("name", "second")))
                .hasMessageContaining("no colocation");
        assertThat(listed()).map(Colocations.Item::name).containsExactly("first");
    }

    @Test
    void itIsRefusedUntilTheClusterHasSwitched() {
        story = new Scenario(Shape.plain(3, 3, 2), 1, 10);
        operator = new Operator(story);

        assertThatThrownBy(() -> colocate("north", 0, "north/*")).hasMessageContaining("finish the upgrade");
        assertThat(listed()).isEmpty();
    }

    private void create(String prefix, int count) {
        story.await(operator.client()
                .open(IntStream.range(0, count)
                        .mapToObj(number -> prefix + number)
                        .toList()));
    }

    private void colocate(String name, int group, String... patterns) {
        admin("colocate", new Colocation(name, List.of(patterns), group));
    }

    private List<Colocations.Item> listed() {
        return Json.read(admin("colocations", Map.of()), Colocations.Listing.class)
                .colocations();
    }

    private List<Integer> settledGroups() {
        operator.awaitStatus(ClusterStatus::settled);
        return Json.read(admin("shares", Map.of()), ShareListing.class).shares().stream()
                .map(ShareListing.Item::group)
                .toList();
    }

    private String admin(String command, Object arguments) {
        return story.await(operator.client().hawser().adminAsync(command, Json.write(arguments)));
    }
}
