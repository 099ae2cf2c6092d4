package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Releases;
import dev.hawser.simulation.world.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators who mix up, copy and tidy data folders. */
class DataFolderTest {
    @Test
    void serversRefuseEachOthersFoldersAndChangeNothing() throws IOException {
        var site = Site.running(1, 3, "", "", "");
        site.crash(1, 2, 3);
        List<String> files = site.folder(3).list();
        site.swapDisks(2, 3);

        assertThatThrownBy(() -> site.start(2)).hasMessageContaining("it belongs to server 3");

        assertThat(site.folder(2).list()).isEqualTo(files);
        site.swapDisks(2, 3);
        List.of(1, 2, 3).forEach(site::start);
        assertThat(site.settle().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"directory.forced", "directory.taking"})
    void aFolderInTheMiddleOfAnOldForceIsRefusedUnchanged(String name) throws IOException {
        var site = Site.ofThree();
        site.crash(2);
        site.folder(2).open(name).close();
        List<String> files = site.folder(2).list();

        assertThatThrownBy(() -> site.start(2)).hasMessageContainingAll("Nothing in it was changed", "hawser recover");

        assertThat(site.folder(2).list()).isEqualTo(files);
    }

    @Test
    void aLogIsRefusedBesideAnotherClustersDirectory() throws IOException {
        var site = Site.ofThree();
        site.crash(2, 3);
        site.wipe(3);
        site.found(3, new Founding(78, site.members(), 3, 6));
        site.saveDirectory(2, site.savedDirectory(3));

        assertThatThrownBy(() -> site.start(2)).hasMessageContaining("it belongs to server 2 of cluster");
    }

    @Test
    void aLogThatDoesNotSayWhoseItIsIsRefused() throws IOException {
        var site = Site.ofThree();
        site.crash(2);
        remove(site.folder(2), "directory.*|server-.*");

        assertThatThrownBy(() -> site.start(2)).hasMessageContaining("says whose they are");
        assertThatThrownBy(() -> site.found(2, new Founding(78, site.members(), 3, 6)))
                .hasMessageContaining("says whose they are");
    }

    @Test
    void noClusterIsFoundedOverALogWhoseDirectoryIsMissing() throws IOException {
        var site = Site.ofThree();
        site.crash(2);
        remove(site.folder(2), "directory.*");

        assertThatThrownBy(() -> site.found(2, new Founding(78, site.members(), 3, 6)))
                .hasMessageContaining("already belongs to");

        site.start(2);
        assertThat(site.settle().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"wal-.*, false", "wal-.*, true", "log-extent, false", "log-extent, true", "wal-.*|log-extent, false"})
    void aSoleServerThatLacksFilesOfItsLogIsRefusedUnchangedAndServesOnceTheyAreBack(String lost, boolean areEmptied)
            throws IOException {
        var site = Site.running(1, 1, "");
        site.create(1, "yard");
        site.runFor(2);
        site.crash(1);
        Disk folder = site.folder(1);
        List<String> names =
                folder.list().stream().filter(name -> name.matches(lost)).toList();
        for (String name : names) {
            folder.rename(name, "aside-" + name);
            if (areEmptied) {
                folder.open(name).close();
            }
        }
        folder.syncFolder();
        Map<String, ByteBuffer> before = contentsOf(folder);

        assertThatThrownBy(() -> site.start(1)).hasMessageContaining("has no other replica");

        assertThat(contentsOf(folder)).isEqualTo(before);
        for (String name : names) {
            folder.rename("aside-" + name, name);
        }
        folder.syncFolder();
        site.start(1);
        assertThat(site.settle().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"8, 9223372036854775807", "10, 3600000000"})
    void theEndOfShortOwnersThatAnEarlierReleaseNotedOrLeftOutStaysReadable(int version, long end) throws IOException {
        var site = new Site(1);
        site.add(1, "");
        site.found(1, new Founding(77, site.members(), 1, 1));
        site.backdate(1, new Releases(version, List.of(), end));

        site.start(1);
        site.runFor(5);
        site.crash(1);
        site.start(1);
        site.runFor(5);

        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.savedDirectory(1).releases())
                .isEqualTo(new Releases(Versions.CLUSTER.newest(), List.of(), end));
    }

    private static Map<String, ByteBuffer> contentsOf(Disk folder) throws IOException {
        Map<String, ByteBuffer> contents = new TreeMap<>();
        for (String name : folder.list()) {
            try (Disk.File file = folder.open(name)) {
                ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
                file.read(0, bytes);
                contents.put(name, bytes.rewind());
            }
        }
        return contents;
    }

    @Test
    void copiedFoldersStayStoppedAndStatusSaysToRecover() {
        var site = Site.ofThree();
        site.create(1, "yard");
        site.crash(1, 2, 3);
        for (int id = 1; id <= 3; id++) {
            site.putDisk(id, site.disk(id).copyOfFiles());
            site.start(id);
        }
        site.runFor(10);

        assertThat(site.status().problems())
                .hasSize(7)
                .allMatch(problem -> problem.contains("copied") && problem.contains("hawser recover"));
    }

    @Test
    void snapshotsOfMostVolumesStopTheGroupIfAServerThatLacksTheCommitsRemembersMore() {
        var site = Site.running(3, 1, "", "", "");
        List<SimulatedDisk> old = List.of(site.disk(1).copy(), site.disk(2).copy());
        Runnable mend = site.loseRaftMessagesTo(3);
        site.create(1, "lost");
        site.runFor(2);
        site.crash(1, 2, 3);
        site.putDisk(1, old.get(0));
        site.putDisk(2, old.get(1));
        mend.run();

        site.start(1);
        site.start(2);
        site.runFor(3);
        site.start(3);
        site.runFor(10);

        assertThat(site.status().groups()).allMatch(group -> group.leader() == 0);
        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("stays stopped"));
    }

    @Test
    void aServerThatSleptThroughTheReplacementOfDisksRaisesNoAlarm() {
        var site = Site.running(3, 1, "", "", "", "");
        site.admin("drain", Order.forServer(4));
        site.settle();
        for (int i = 0; i < 200; i++) {
            site.create(1, "share" + i);
        }
        site.runFor(2);
        site.crash(4);
        for (int id = 1; id <= 2; id++) {
            site.crash(id);
            site.wipe(id);
            site.start(id);
            site.runFor(5);
        }

        site.crash(1, 2, 3);
        List.of(4, 1, 2, 3).forEach(site::start);

        assertThat(site.settle().problems()).isEmpty();
    }

    @Test
    void aServerThatHasLeftDiscardsTheReplicasOnItsOldDisk() {
        var site = Site.running(3, 2, "", "", "", "");
        SimulatedDisk old = site.disk(3).copy();
        site.admin("drain", Order.forServer(3));
        site.settle();
        site.crash(3);

        site.putDisk(3, old);
        site.start(3);

        assertThat(site.settle().problems()).isEmpty();
        assertThat(site.groupsOn(3)).isEmpty();
    }

    @Test
    void aReplicaThatARolledBackDirectoryKnowsNothingOfIsKeptAndReported() {
        var site = Site.ofThree();
        List<SimulatedDisk> old =
                List.of(site.disk(1).copy(), site.disk(2).copy(), site.disk(3).copy());
        site.add(4, "");
        site.settle();
        List<Integer> held = site.groupsOn(4);
        site.crash(1, 2, 3, 4);
        for (int id = 1; id <= 3; id++) {
            site.putDisk(id, old.get(id - 1));
            site.start(id);
        }
        site.settle();
        for (int i = 0; i < 60; i++) {
            site.create(1, "share" + i);
        }

        site.start(4);
        site.runFor(20);

        assertThat(site.groupsOn(4)).containsAll(held);
        assertThat(site.status().problems()).anyMatch(problem -> problem.contains("server 4"));
    }

    @Test
    void aGroupWaitsForTheOnlyReplicaThatHasItsLastCommits() {
        var site = Site.running(3, 1, "", "", "");
        site.crash(3);
        site.runFor(3);
        site.create(1, "late");
        site.runFor(1);
        site.crash(1, 2);
        site.wipe(2);
        site.start(2);
        site.start(3);
        site.runFor(30);

        assertThat(site.status().groups()).allMatch(group -> group.leader() == 0);
        assertThat(site.status().problems())
                .anyMatch(problem -> problem.contains("stays stopped, because servers [2] have empty"));
    }

    @Test
    void aHolderThatRunsWithoutTheRoleOfAStoreIsNotReadyAndIsReported() {
        var site = Site.ofThree();
        site.stop(3);
        site.makeGatewayOnly(3);
        site.start(3);
        site.runFor(10);

        ClusterStatus status = site.status();

        assertThat(status.problems()).anyMatch(problem -> problem.contains("server 3 runs without the role 'store'"));
        assertThat(site.server(3).isReady()).isFalse();
    }

    private static void remove(Disk folder, String pattern) throws IOException {
        for (String name : folder.list()) {
            if (name.matches(pattern)) {
                folder.delete(name);
            }
        }
        folder.syncFolder();
    }
}
