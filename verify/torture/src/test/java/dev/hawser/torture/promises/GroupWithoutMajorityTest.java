package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.BRIEFLY;
import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static dev.hawser.torture.rig.Patience.transact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.torture.rig.Rig;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A group without a majority takes its own shares with it, and the objects of its commits in doubt. Nothing else. */
class GroupWithoutMajorityTest {
    private static final int LOST = 1;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(5).replicas(3).groups(5));

    @Test
    void othersCarryOnAndAllRecoversWhenTheServersReturn() {
        List<GroupStatus> groups = RIG.awaitSettled().groups();
        List<Integer> victims = groups.get(LOST).wanted().subList(0, 2);
        int spared = groups.stream()
                .filter(group -> group.group() > LOST && !group.wanted().containsAll(victims))
                .findFirst()
                .orElseThrow()
                .group();
        String gateway = RIG.server(RIG.serversBut(
                                victims.get(0), victims.get(1), groups.get(LOST).leader())
                        .get(0))
                .address();
        Hawser mover = RIG.connect(gateway);
        Hawser worker = RIG.connect(gateway);
        Hawser console = RIG.connect(gateway);
        var move = new Tallies(mover.open(List.of(Rig.shareIn(LOST), Rig.shareIn(spared))), "move");
        var sparedHalf = new Tallies(worker.open(List.of(Rig.shareIn(spared))), "move");
        var work = new Tallies(console.open(List.of(Rig.shareIn(spared))), "work");

        // The majority goes in the middle of a commit with another group.
        var hasBegun = new AtomicBoolean();
        RIG.wiretap().loseOnly(message -> {
            if (message.isPartFor(LOST)) {
                hasBegun.set(true);
            }
            return hasBegun.get() && message.isReplicationOf(LOST);
        });
        var inFlight = mover.runAsync(BRIEFLY, move::raise);
        eventually(
                "the spared half is in doubt",
                () -> worker.read(sparedHalf::read).contains(Tallies.IN_DOUBT));
        victims.forEach(victim -> RIG.server(victim).kill());
        RIG.wiretap().heal();
        assertThat(await(inFlight)).isInstanceOf(Outcome.Unknown.class);

        eventually("the mover notices", () -> mover.state() == ConnectionState.DEGRADED);
        assertThat(await(mover.runAsync(
                        tx -> move.shares().get(0).counter("more").add(tx, 1))))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.message()).contains(Rig.shareIn(LOST), "no majority"));
        ClusterStatus status = RIG.awaitStatus(now ->
                now.groups().get(LOST).leader() == 0 && now.groups().get(spared).leader() != 0);
        assertThat(status.problems()).anyMatch(problem -> problem.startsWith("group " + LOST + " has no majority"));
        assertThat(status.groups().get(LOST).unavailableShares()).containsExactly(Rig.shareIn(LOST));

        run(worker, work::raise);
        eventually(
                "views of other shares advance", () -> console.read(work::read).equals(work.all(1)));

        RIG.cluster().startAll();
        eventually(
                "the doubt ends by itself", () -> !worker.read(sparedHalf::read).contains(Tallies.IN_DOUBT));
        long applied = mover.resolve(await(inFlight).id()) instanceof Resolution.Committed ? 1 : 0;
        run(mover, move::raise);
        assertThat(transact(mover, move::read)).isEqualTo(move.all(applied + 1));
    }
}
