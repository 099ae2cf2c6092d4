package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.model.QueueSubject;
import dev.hawser.simulation.model.Subject;
import dev.hawser.simulation.workload.Audit;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A commit on two groups takes its time from the busy one, and the quiet one may be late to hear of it. The moment that
 * it is confirmed, another process goes for the same objects in the quiet group. That is the one window in which time
 * and real time can disagree, and random faults seldom open it.
 */
public final class Footrace {
    private static final int RACES = 12;
    private static final int BUSY_COMMITS = 3;
    private static final TransactionOptions UNTIL_DURABLE =
            TransactionOptions.DEFAULT.untilDurable().withDeadline(Duration.ofMillis(300));

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Audit audit;
    private final Dice dice;

    public Footrace(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.audit = stage.audit();
        this.dice = stage.dice();
    }

    public void play() {
        List<String> shares =
                dice.some(2, stage.firstShares().subList(0, cluster.shape().groups()));
        if (shares.size() < 2) {
            return;
        }
        stage.timeline().note(() -> "act: footraces, in the quiet " + shares.get(0) + " and the busy " + shares.get(1));
        SimulatedClient leader = cluster.connect(shares);
        SimulatedClient chaser = cluster.connect(shares.subList(0, 1));
        for (int i = 0; i < RACES; i++) {
            race(leader, chaser, shares.get(0), shares.get(1));
        }
        new Recovery(stage).play(List.of(leader, chaser));
    }

    private void race(SimulatedClient leader, SimulatedClient chaser, String quiet, String busy) {
        List<ListId> prize = List.of(audit.lists().fresh(quiet));
        Subject<?> subject = dice.pick(List.of(new QueueSubject(quiet), dice.pick(Subject.in(quiet))));
        boolean overList = dice.chance(0.5);
        boolean onlyReads = overList && dice.chance(0.5);
        List<ListId> appends = new ArrayList<>(List.of(audit.lists().fresh(busy)));
        if (overList && !onlyReads) {
            appends.addAll(prize);
        }
        Runnable mend = keepInTheDark(stage.groupOf(quiet), !onlyReads || dice.chance(0.3));

        for (int left = dice.oneOf(0, BUSY_COMMITS); left > 0; left--) {
            audit.start(leader, Plan.appending(List.of(audit.lists().fresh(busy))), UNTIL_DURABLE);
        }
        Plan first = new Plan(onlyReads ? prize : List.of(), appends, overList ? List.of() : operationOn(subject));
        finish(audit.start(leader, first, UNTIL_DURABLE).ended());

        CompletableFuture<?> chase;
        if (!overList) {
            chase = audit.start(chaser, Plan.of(operationOn(subject)), UNTIL_DURABLE)
                    .ended();
        } else if (onlyReads || dice.chance(0.5)) {
            chase = audit.start(chaser, onlyReads ? Plan.appending(prize) : Plan.reading(prize), UNTIL_DURABLE)
                    .ended();
        } else {
            chaser.close(quiet);
            chase = audit.open(chaser, List.of(quiet));
        }
        stage.timeline().runUntil(chase::isDone, Micros.ofMillis(30));
        mend.run();
        finish(chase);
        audit.commit(leader, Plan.appending(prize), Stage.RECOVERY_MICROS);
    }

    private List<Operation<?>> operationOn(Subject<?> subject) {
        return List.of(subject.draw(dice, audit.uniqueValue()));
    }

    /** Loses the wishes of waiting views, which would tell the group the time, and perhaps the votes too. */
    private Runnable keepInTheDark(int group, boolean ofVotes) {
        return cluster.meshes()
                .tap((from, to, parcel) -> to.number() != group
                        || Wiretap.unpack(to, parcel).stream()
                                .noneMatch(message -> (ofVotes && message instanceof ToGroup.Ballot)
                                        || message instanceof ToGroup.Want));
    }

    private void finish(CompletableFuture<?> runner) {
        cluster.await(runner, Stage.RECOVERY_MICROS, "a footrace ends");
    }
}
