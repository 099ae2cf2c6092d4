package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.BRIEFLY;
import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static dev.hawser.torture.rig.Patience.transact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Waits;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.torture.rig.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Promises 1 and 8: what was confirmed is on a majority of disks, and a disk that has lost it has no say. */
class DurabilityTest {
    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(3).groups(2));

    @Test
    void commitIsNotConfirmedWhileOneOfItsGroupsHasItOnTheLeaderAlone() {
        Hawser hawser = RIG.connect();
        var tallies = new Tallies(hawser.open(RIG.shareNames()), "unreplicated");

        RIG.wiretap().loseOnly(message -> message.isReplicationOf(2));
        Outcome<?> outcome = await(hawser.runAsync(BRIEFLY.untilDurable(), tallies::raise));

        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void confirmedCommitSurvivesItsLeaderAndTheLeadersDisk() {
        int leader = RIG.leaderOf(1);
        Hawser writer = RIG.connect(RIG.server(leader).address());
        run(writer, new Tallies(writer.open(RIG.shareNames()), "orphaned")::raise);

        RIG.server(leader).wipe();

        assertThat(latest("orphaned")).containsExactly(1L, 1L);
    }

    @Test
    void confirmedCommitsSurviveTheDeathOfAllServersUnderLoad() {
        Hawser writer = RIG.connect();
        var tallies = new Tallies(writer.open(RIG.shareNames()), "blackout");
        var confirmed = new AtomicLong();
        CompletableFuture<?> writing = CompletableFuture.runAsync(
                () -> {
                    while (writer.runAsync(TransactionOptions.DEFAULT.untilDurable(), tallies::raise)
                                    .join()
                            instanceof Outcome.Committed) {
                        confirmed.incrementAndGet();
                    }
                },
                task -> new Thread(task).start());
        eventually("commits flow", () -> confirmed.get() >= 30);

        RIG.cluster().servers().parallelStream().forEach(ServerProcess::kill);
        writer.close();
        await(writing);
        RIG.cluster().startAll();

        // The one commit that was in flight may have gone either way.
        assertThat(latest("blackout")).isIn(tallies.all(confirmed.get()), tallies.all(confirmed.get() + 1));
    }

    @Test
    void replicaWithAnEmptyDiskCatchesUpBeforeItVotes() {
        forgetfulReplicaWaitsForTheOneThatRemembers("emptied", ServerProcess::wipe);
    }

    @Test
    void replicaWithAnOldDiskCatchesUpBeforeItVotes(@TempDir Path backup) {
        RIG.server(2).copyDataTo(backup);

        forgetfulReplicaWaitsForTheOneThatRemembers("rolled back", server -> server.restoreDataFrom(backup));
    }

    private static void forgetfulReplicaWaitsForTheOneThatRemembers(String name, Consumer<ServerProcess> loseDisk) {
        // Server 3 misses a commit, and server 2 forgets it. They are a majority, but only server 1 has it.
        RIG.wiretap()
                .loseOnly(message -> message.fromServer() == 3 || message.to().server() == 3);
        Hawser writer = RIG.connect(RIG.server(1).address());
        run(writer, new Tallies(writer.open(RIG.shareNames()), name)::raise);
        RIG.server(1).freeze();
        loseDisk.accept(RIG.server(2));
        RIG.wiretap().heal();
        RIG.server(2).start();

        RIG.awaitStatus(status -> status.groups().stream().allMatch(DurabilityTest::isRejoiningOnServer2));
        CompletableFuture<List<Long>> answer =
                CompletableFuture.supplyAsync(() -> latest(name), task -> new Thread(task).start());
        Waits.sleep(Duration.ofSeconds(3));
        assertThat(answer)
                .as("an answer from two replicas that lack the commit")
                .isNotDone();
        ClusterStatus stuck = RIG.awaitStatus(status -> true);
        assertThat(stuck.groups()).allMatch(group -> group.leader() == 0);
        assertThat(stuck.problems()).anyMatch(problem -> problem.contains("servers [1] are only cut off or paused"));

        RIG.server(1).thaw();
        assertThat(await(answer)).containsExactly(1L, 1L);

        // Now that both have caught up, they can do without it.
        RIG.awaitSettled();
        RIG.server(1).kill();
        assertThat(latest(name)).containsExactly(1L, 1L);
    }

    private static boolean isRejoiningOnServer2(ClusterStatus.GroupStatus group) {
        return group.replicas().stream()
                .anyMatch(replica -> replica.server() == 2 && replica.role() == ClusterStatus.Role.REJOINING);
    }

    private static List<Long> latest(String name) {
        Hawser reader = RIG.connect();
        return transact(reader, new Tallies(reader.open(RIG.shareNames()), name)::read);
    }
}
