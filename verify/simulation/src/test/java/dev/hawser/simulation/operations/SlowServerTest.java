package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.Server;
import dev.hawser.server.admin.ClusterStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server that answers but does not keep up. Restarting another meanwhile would stop their groups. */
class SlowServerTest {
    private final Site site = Site.ofThree();

    @Test
    void aServerWhoseFsyncHangsIsNotReadyUntilItReturns() {
        site.settle();
        site.process(3).stall(Server.LOG_LOOP, Micros.ofSeconds(20));

        site.runFor(3);
        assertThat(site.server(3).isReady()).isTrue();
        site.runFor(4);
        assertThat(site.server(3).isReady()).isFalse();
        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("the disk of server 3 hangs"));

        site.runFor(14);
        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.server(3).isReady()).isTrue();
    }

    @Test
    void aServerWhoseLinkLosesLargePacketsLeadsNothingUntilItIsMended() {
        long ledBefore = site.groupsLedBy(1);
        assertThat(ledBefore).isPositive();

        Runnable mend = site.reportBadLinksOf(1);
        site.runFor(3);

        for (int second = 0; second < 20; second++) {
            assertThat(site.termsOfGroupsLedBy(1)).isEmpty();
            site.runFor(1);
        }
        mend.run();
        site.settle();
        assertThat(site.groupsLedBy(1)).isEqualTo(ledBefore);
    }

    @Test
    void noLeadMovesIfAllLinksAreBadOrOneIsForAMoment() {
        Map<Integer, Integer> before = site.termsOfGroupsLedBy(1);

        Runnable mend = site.reportBadLinksOf(1);
        site.runFor(1);
        mend.run();
        site.runFor(3);
        site.reportBadLinksOf(1, 2);
        site.runFor(20);

        assertThat(site.termsOfGroupsLedBy(1)).isNotEmpty().isEqualTo(before);
    }

    @Test
    void statusNamesAReplicaThatIsFarBehind() {
        site.settle();

        // The server looks well, and does not even know what it is missing.
        Runnable mend = site.loseLargeRaftMessagesTo(3);
        site.create(
                1,
                "a name that makes its entry larger than any heartbeat or vote "
                        .repeat(3)
                        .strip());
        site.runFor(7);

        ClusterStatus status = site.status();
        assertThat(status.problems()).singleElement().asString().contains("server 3 is far behind in groups [0]");
        assertThat(status.settled()).isFalse();
        mend.run();
        assertThat(site.settle().problems()).isEmpty();
    }

    @Test
    void statusNamesAnEmptiedServerThatHasYetToStartItsReplicas() {
        site.settle();
        site.crash(3);
        site.wipe(3);
        site.runFor(5);

        site.start(3);
        site.process(3).stall("disk-chores", Micros.ofSeconds(1));

        for (int polls = 0; polls < 10; polls++) {
            assertThat(site.status().problems()).anyMatch(problem -> problem.startsWith("server 3"));
            site.timeline.runFor(Micros.ofMillis(20));
        }
        assertThat(site.settle().problems()).isEmpty();
    }

    @Test
    void andNamesItUntilThoseMayVote() {
        site.settle();
        site.crash(3);
        site.wipe(3);
        site.runFor(5);

        site.makeLate(3, Micros.ofMillis(40));
        site.start(3);
        ClusterStatus status = site.status();
        for (int polls = 0; !status.problems().isEmpty(); polls++) {
            assertThat(polls).isLessThan(200);
            status = site.status();
        }

        assertThat(status.groups())
                .flatMap(ClusterStatus.GroupStatus::replicas)
                .noneMatch(replica -> replica.role() == ClusterStatus.Role.REJOINING);
    }

    @Test
    void replicasThatTrailABusyLogByAMomentAreNoProblem() {
        site.settle();

        for (int share = 0; share < 100; share++) {
            site.process(3).stall(Server.LOG_LOOP, Micros.ofMillis(50));
            site.create(1, "yard/" + share);
            site.timeline.runFor(Micros.ofMillis(100));
            assertThat(site.status().problems()).isEmpty();
        }
    }
}
