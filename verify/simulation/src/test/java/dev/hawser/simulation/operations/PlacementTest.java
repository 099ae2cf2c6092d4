package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.simulation.world.Weather;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void leadersStartSpreadAndGoBackOnceAServerHasBeenUpForAWhile() {
        var site = Site.ofThree();
        assertThat(leadersOf(site.status())).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);

        site.crash(2);
        site.runFor(3);
        site.start(2);
        site.runFor(3);
        assertThat(leadersOf(site.status())).containsOnly(1, 3);

        assertThat(leadersOf(site.settle())).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
    }

    @Test
    void aServerThatStopsInGoodOrderLeavesNoGroupWithoutALeader() {
        var site = Site.ofThree();

        site.stop(3);

        assertThat(site.groupsLedBy(1) + site.groupsLedBy(2)).isEqualTo(7);
    }

    @Test
    void newServersTakeTheirPartAFewMovesAtATime() {
        var site = Site.ofThree();
        List.of(4, 5, 6).forEach(id -> site.add(id, ""));

        site.awaitStatus(status -> {
            assertThat(status.groups()).filteredOn(GroupStatus::moving).hasSizeLessThanOrEqualTo(2);
            return status.servers().size() == 6 && status.settled();
        });

        ClusterStatus status = site.settle();
        assertThat(status.servers()).extracting(ServerStatus::replicas).containsOnly(3, 4);
        assertThat(leadersOf(status)).containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
        status.servers()
                .forEach(server -> assertThat(site.groupsOn(server.id())).hasSize(server.replicas()));
    }

    @Test
    void replicasMoveIntoDifferentZonesOnceThereAreEnough() {
        var site = Site.running(3, 4, "east", "east", "west");

        site.add(4, "north");

        assertThat(site.settle().groups())
                .allSatisfy(group -> assertThat(group.wanted()).contains(3, 4));
    }

    @Test
    void aDeadServerIsReplacedAndNeverComesBack() {
        var site = Site.ofThree();
        site.crash(3);
        assertThatThrownBy(() -> site.admin("remove", Order.forServer(3)))
                .hasMessageContaining("start another server first");

        site.add(4, "");
        site.runFor(1);
        site.admin("remove", Order.forServer(3));

        ClusterStatus status = site.settle();
        assertThat(status.problems()).isEmpty();
        assertThat(status.groups()).extracting(GroupStatus::wanted).containsOnly(List.of(1, 2, 4));

        site.start(3);
        assertThat(site.settle().servers()).extracting(ServerStatus::id).containsExactly(1, 2, 4);
        assertThat(site.groupsOn(3)).isEmpty();
        assertThat(site.server(3).isReady()).isFalse();
    }

    @Test
    void aDeadServersReplicasWaitForItsReplacementInTheSameZone() {
        var site = Site.running(3, 4, "east", "west", "north", "east");
        site.crash(3);
        site.add(5, "north");
        site.runFor(1);

        site.admin("remove", Order.forServer(3));

        site.awaitStatus(status -> {
            assertThat(status.groups()).noneMatch(group -> group.wanted().containsAll(List.of(1, 4)));
            return status.settled() && status.problems().isEmpty();
        });
    }

    @Test
    void aMoveToAServerThatDiesIsTakenBack() {
        var site = Site.ofThree();
        site.add(4, "");
        while (site.status().groups().stream().noneMatch(GroupStatus::moving)) {
            site.timeline.runFor(1_000);
        }
        site.crash(4);

        site.admin("remove", Order.forServer(4));

        assertThat(site.settle().groups()).extracting(GroupStatus::wanted).containsOnly(List.of(1, 2, 3));
    }

    @Test
    void aNewServerWhoseDiskFailsIsNamedAndCanBeRemoved() {
        var site = Site.ofThree();
        site.add(4, "");
        site.runFor(2);
        site.failDisk(4);
        site.runFor(10);
        assertThat(site.status().problems()).singleElement().asString().contains("the disk of server 4 has failed");

        site.admin("remove", Order.forServer(4));

        assertThat(site.settle().groups()).extracting(GroupStatus::wanted).containsOnly(List.of(1, 2, 3));
    }

    @Test
    void everyFounderCanBeReplacedOverABadNetwork() {
        var site = Site.ofThree();
        site.create(1, "yard");
        site.network.setWeather(new Weather(500, 0.03, 0.03, 0.01, Micros.ofMillis(800)));
        List.of(4, 5, 6).forEach(id -> site.add(id, ""));
        site.runFor(5);

        List.of(1, 2, 3).forEach(id -> site.admin("remove", Order.forServer(id)));
        site.awaitStatus(status -> status.servers().size() == 3);
        site.runFor(1);
        site.crash(1, 2, 3, 4, 5, 6);
        List.of(4, 5, 6).forEach(site::start);

        assertThat(site.settle().groups()).extracting(GroupStatus::wanted).containsOnly(List.of(4, 5, 6));
        assertThat(site.list(5)).containsExactly("yard");
    }

    @Test
    void anOldDirectoryCostsNoReplica() throws IOException {
        var site = Site.running(1, 2, "", "");
        site.admin("drain", Order.forServer(2));
        site.awaitStatus(status -> status.servers().get(1).replicas() == 0);
        site.runFor(2);
        Directory withNothingOnServerTwo = site.savedDirectory(2);
        site.admin("undrain", Order.forServer(2));
        site.admin("drain", Order.forServer(1));
        site.awaitStatus(status -> status.servers().get(0).replicas() == 0);
        site.runFor(2);
        site.crash(1, 2);

        site.saveDirectory(2, withNothingOnServerTwo);
        site.start(2);
        site.runFor(10);
        site.start(1);

        assertThat(site.settle().problems()).isEmpty();
    }

    @Test
    void drainingWithNowhereToGoMovesOnlyTheLeaders() {
        var site = Site.ofThree();

        site.admin("drain", Order.forServer(1));

        ServerStatus drained = site.settle().servers().get(0);
        assertThat(drained.leads()).isZero();
        assertThat(drained.replicas()).isEqualTo(7);
        site.admin("undrain", Order.forServer(1));
        assertThat(leadersOf(site.settle())).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
    }

    @Test
    void aStoreThatBecomesAGatewayBeforeItHasDiscardedItsReplicasHoldsNothingUp() {
        var site = Site.running(3, 4, "", "", "", "");
        site.admin("drain", Order.forServer(4));
        site.crash(4);
        site.awaitStatus(status -> status.servers().get(3).replicas() == 0);

        site.makeGatewayOnly(4);
        site.start(4);
        site.runFor(2);

        assertThat(site.settle().servers().get(3).roles()).containsExactly("gateway");
    }

    @Test
    void newGroupsTakeTheNewShares() {
        var site = Site.running(3, 2, "", "", "");
        site.create(1, "a", "b", "c", "d");
        site.crash(3);
        site.runFor(3);
        assertThatThrownBy(() -> site.admin("grow", Order.forGroups(4))).hasMessageContaining("[3] are down");
        site.start(3);
        site.runFor(1);

        site.admin("grow", Order.forGroups(4));

        assertThat(site.create(2, "e", "f", "g", "h"))
                .extracting(ShareEntry::group)
                .containsExactly(3, 4, 3, 4);
        assertThat(site.fence(3, 1)).isEqualTo(4);
        assertThat(site.settle().groups()).hasSize(5);
    }

    private static List<Integer> leadersOf(ClusterStatus status) {
        return status.groups().stream().skip(1).map(GroupStatus::leader).toList();
    }
}
