package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.simulation.world.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    @Test
    void sharesAreSpreadOverTheGroupsAndKnownEverywhere() {
        var site = Site.ofThree();

        List<ShareEntry> created =
                site.create(2, IntStream.range(0, 12).mapToObj(n -> "yard/" + n).toArray(String[]::new));

        assertThat(created).extracting(ShareEntry::group).containsExactly(1, 2, 3, 4, 5, 6, 1, 2, 3, 4, 5, 6);
        assertThat(site.find(3, "yard/7")).containsExactly(created.get(7));
        assertThat(site.create(1, "yard/7", "berth")).extracting(ShareEntry::id).containsExactly(8, 13);
        assertThatThrownBy(() -> site.find(1, "gate")).hasMessageContaining("NO_SUCH_SHARE");
        assertThatThrownBy(() -> site.create(1, "gate", "yard/*")).hasMessageContaining("INVALID");
        assertThat(site.list(3)).hasSize(13).doesNotContain("gate");
    }

    @Test
    void emptyDisksNeverMakeACluster() {
        var site = new Site(1);
        List.of(1, 2, 3).forEach(id -> site.add(id, ""));

        site.runFor(20);

        assertThat(site.server(1).catalog().cluster()).isZero();
        assertThat(site.server(1).isReady()).isFalse();
    }

    @Test
    void aDiskIsFoundedOnlyOnce() {
        var site = Site.ofThree();
        site.crash(2);

        assertThatThrownBy(() -> site.found(2, new Founding(78, site.members(), 3, 6)))
                .hasMessageContaining("already belongs to cluster 000000000000004d");
    }

    @Test
    void knownSharesOpenAfterARestartWithNobodyElseUp() {
        var site = Site.ofThree();
        List<ShareEntry> yard = site.create(1, "yard");
        site.runFor(1);
        site.crash(1, 2, 3);

        site.start(3);
        site.runFor(1);

        assertThat(site.find(3, "yard")).isEqualTo(yard);
        assertThatThrownBy(() -> site.find(3, "berth")).hasMessageContaining("UNAVAILABLE");
        ClusterStatus status = site.status();
        assertThat(status.problems())
                .anyMatch(problem ->
                        problem.contains("group 1 has no majority") && problem.contains("Start servers [1, 2]"));
        assertThat(status.groups().get(1).unavailableShares()).containsExactly("yard");
    }

    @Test
    void aServerThatWasCutOffNeverSaysThatANewShareIsMissing() {
        var site = Site.ofThree();
        Runnable heal = site.isolate(3);
        List<ShareEntry> yard = site.create(1, "yard");

        assertThatThrownBy(() -> site.find(3, "yard")).hasMessageContaining("UNAVAILABLE");
        heal.run();
        assertThat(site.find(3, "yard")).isEqualTo(yard);
    }

    @Test
    void theFoundersWipedDiskLearnsItsClusterFromTheOthers() {
        var site = Site.ofThree();
        List<ShareEntry> yard = site.create(1, "yard");
        site.crash(1);
        site.wipe(1);

        site.start(1);
        site.settle();

        assertThat(site.server(1).isReady()).isTrue();
        assertThat(site.server(1).catalog().share("yard")).isEqualTo(yard.get(0));
    }

    @Test
    void aGroupThatHasHadALeaderNeverStartsFromEmptyDisks() {
        var site = Site.running(1, 3, "", "", "");
        site.crash(3);
        site.wipe(3);
        site.start(3);
        site.runFor(10);
        assertThat(site.status().groups())
                .filteredOn(group -> group.leader() == 0)
                .isNotEmpty();

        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("hawser recover"));
    }

    @Test
    void restartedServersWaitForOneThatHasNotComeBackAndLoseNothing() {
        var site = Site.ofThree();
        site.create(1, "yard");
        site.crash(1, 2, 3);
        site.start(1);
        site.runFor(2);
        site.start(2);
        site.runFor(10);
        assertThat(site.status().groups()).extracting(GroupStatus::leader).containsOnly(0);
        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("hawser recover"));

        site.start(3);

        site.awaitStatus(status -> status.groups().stream().allMatch(group -> group.leader() != 0));
        assertThat(site.create(2, "berth").get(0).id()).isGreaterThan(1);
        assertThat(site.list(2)).containsExactly("berth", "yard");
    }

    @Test
    void anEmptyStandInDoesNotLetTheGroupsStartAndStatusSaysWhatDoes() {
        var site = Site.ofThree();
        site.create(1, "yard");
        site.crash(1, 2, 3);
        SimulatedDisk own = site.disk(1);
        site.wipe(1);

        List.of(1, 2, 3).forEach(site::start);
        site.runFor(30);

        assertThat(site.status().groups()).allMatch(group -> group.leader() == 0);
        assertThat(site.status().problems())
                .hasSize(7)
                .allMatch(problem -> problem.contains("stays stopped, because servers [1] have empty")
                        && problem.contains("start them on the right ones")
                        && problem.contains("run 'hawser recover'"));

        site.crash(1);
        site.putDisk(1, own);
        site.start(1);
        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.list(1)).containsExactly("yard");
    }

    @Test
    void emptyDisksDoNotHelpAnAbsenteeReviveAGroupAsItOnceWas() {
        var site = replaceFirstAndThirdWhileFirstIsDown();
        site.crash(3);
        site.wipe(3);
        site.start(3);
        site.create(2, "yard");

        // Server 3 is to take the place of server 5. Before it has heard from a leader, one of the three voters loses
        // its disk.
        Runnable mendThird = site.loseRaftMessagesTo(3);
        site.admin("undrain", Order.forServer(3));
        site.admin("drain", Order.forServer(5));
        site.awaitStatus(status -> site.groupsOn(3).size() == 2);
        Runnable mendSecond = site.loseRaftMessagesTo(2);
        site.crash(2);
        site.wipe(2);
        site.start(2);
        site.runFor(3);
        List<Runnable> mendNewcomers = List.of(site.isolate(4), site.isolate(5));
        mendSecond.run();
        mendThird.run();

        // Servers 1 to 3 are all the voters that server 1 knows of, and it has the longest log among them.
        site.start(1);
        site.runFor(5);
        assertThat(List.of(1, 2, 3)).allMatch(server -> site.groupsLedBy(server) == 0, "leads no group");

        mendNewcomers.forEach(Runnable::run);
        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.list(3)).containsExactly("yard");
    }

    @Test
    void emptyDisksThatHearOnlyFromTheAbsenteeDoNotHelpItEither() {
        var site = replaceFirstAndThirdWhileFirstIsDown();
        site.create(2, "yard");

        // Of the voters 2, 4 and 5, only server 2 loses its disk. The only directory around is from before the moves.
        site.crash(2, 3, 4, 5);
        SimulatedDisk own = site.disk(2);
        site.wipe(2);
        site.wipe(3);
        List.of(1, 2, 3).forEach(site::start);
        site.runFor(10);
        assertThat(List.of(1, 2, 3)).allMatch(server -> site.groupsLedBy(server) == 0, "leads no group");

        site.start(4);
        site.start(5);
        site.runFor(10);
        assertThat(site.status().groups()).allMatch(group -> group.leader() == 0);

        site.crash(2);
        site.putDisk(2, own);
        site.start(2);
        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.list(3)).containsExactly("yard");
    }

    private static Site replaceFirstAndThirdWhileFirstIsDown() {
        var site = Site.running(3, 1, "", "", "");
        site.crash(1);
        site.add(4, "");
        site.add(5, "");
        site.runFor(10);
        site.admin("drain", Order.forServer(1));
        site.awaitStatus(status -> status.groups().stream()
                .noneMatch(group -> group.moving() || group.wanted().contains(1)));
        site.admin("drain", Order.forServer(3));
        site.awaitStatus(status -> site.groupsOn(3).isEmpty());
        return site;
    }

    @Test
    void aMajorityOfEmptyDisksStartsNoGroup() {
        var site = Site.ofThree();
        site.create(1, "yard");
        site.runFor(1);
        site.crash(1, 2, 3);
        site.wipe(1);
        site.wipe(2);
        List.of(1, 2, 3).forEach(site::start);
        site.runFor(10);
        assertThat(site.status().groups()).extracting(GroupStatus::leader).containsOnly(0);
        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("hawser recover"));
    }

    @Test
    void aBirthFromTheFutureIsNotFenced() {
        var site = Site.ofThree();

        assertThat(site.fence(2, 1_000)).isEqualTo(6);
        assertThatThrownBy(() -> site.fence(2, Long.MAX_VALUE)).hasMessageContaining("future");
    }

    @Test
    void aRestartedServerThatHasNotHeardTheTimeTakesNoHonestIdForAForeignOne() {
        var site = Site.ofThree();
        site.crash(3);
        site.runFor(100);
        long honestBirth = site.timeline.nowMicros() - Micros.ofSeconds(1);
        Runnable mend = site.isolate(3);
        site.start(3);

        assertThatThrownBy(() -> site.fence(3, honestBirth)).hasMessageContaining("UNAVAILABLE");

        mend.run();
        assertThat(site.fence(3, honestBirth)).isEqualTo(6);
    }

    @Test
    void aBirthThatAnotherGroupMayHaveLoggedIsAskedAboutAgainLater() {
        var site = Site.ofThree();
        long birth = site.timeline.nowMicros() + Micros.ofSeconds(20);

        assertThatThrownBy(() -> site.fence(2, birth)).hasMessageContaining("UNAVAILABLE");

        site.runFor(20);
        assertThat(site.fence(2, birth)).isEqualTo(6);
    }

    @Test
    void aNewGroupTakesNoIdThatWasResolvedBeforeIt() throws IOException {
        var site = Site.ofThree();
        long birth = site.timeline.nowMicros() - 1_234;
        site.fence(2, birth);

        site.admin("grow", Order.forGroups(7));
        long afterGrowth = site.timeline.nowMicros();
        site.settle();

        assertThat(site.savedDirectory(3).layout().group(7).bornAfter()).isBetween(birth, afterGrowth);
    }

    @Test
    void anIdFromTheNextSecondDoesNotShutHonestIdsOutOfANewGroup() throws IOException {
        var site = Site.ofThree();
        site.fence(2, site.timeline.nowMicros() + Micros.ofMillis(900));

        site.admin("grow", Order.forGroups(7));
        long honestBirth = site.timeline.nowMicros();
        site.settle();

        assertThat(site.savedDirectory(3).layout().group(7).bornAfter()).isLessThan(honestBirth);
    }

    @Test
    void aClusterServesNothingUntilItsRestoreHasFinished() {
        var site = Site.ofThree();
        long backupTime = Micros.ofSeconds(1_000_000);
        site.admin("begin-restore", Order.forBackup(5, backupTime));
        List<ShareEntry> yard = site.create(1, Provenance.RESTORING_PREFIX + "yard");

        assertThatThrownBy(() -> site.find(2, "yard")).hasMessageContaining("hawser restore");
        assertThatThrownBy(() -> site.create(2, "berth")).hasMessageContaining("hawser restore");
        assertThatThrownBy(() -> site.list(2)).hasMessageContaining("hawser restore");
        assertThatThrownBy(() -> site.admin("begin-restore", Order.forBackup(6, 1)))
                .hasMessageContaining("already has shares");

        site.admin("finish-restore", Order.forBackup(5, backupTime));

        assertThat(site.find(3, "yard")).isEqualTo(yard);
        assertThat(site.fence(3, backupTime)).isEqualTo(6);
        assertThatThrownBy(() -> site.find(3, Provenance.RESTORING_PREFIX + "yard"))
                .hasMessageContaining("no restore");
    }

    @Test
    void aRestoreThatIsRunAgainAfterItsEndIsToldThatItHasFinished() {
        var site = Site.ofThree();
        Order restore = Order.forBackup(5, Micros.ofSeconds(1_000_000));
        site.admin("begin-restore", restore);
        site.admin("finish-restore", restore);

        assertThatThrownBy(() -> site.admin("begin-restore", restore))
                .hasMessageContaining("the restore of this backup has already finished");
        assertThatThrownBy(() -> site.admin("begin-restore", Order.forBackup(6, 1)))
                .hasMessageContaining("make a new one")
                .hasMessageNotContaining("finished");
        assertThat(site.create(2, "berth")).hasSize(1);
    }
}
