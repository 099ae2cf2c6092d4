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

    /** What the first commit does in the quiet group. */
    private enum Opening {
        USES_SUBJECT,
        READS_LIST,
        APPENDS_TO_LIST
    }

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
        SimulatedClient runner = cluster.connect(shares);
        SimulatedClient chaser = cluster.connect(shares.subList(0, 1));
        for (int i = 0; i < RACES; i++) {
            race(runner, chaser, shares.get(0), shares.get(1));
        }
        new Recovery(stage).play(List.of(runner, chaser));
    }

    private void race(SimulatedClient runner, SimulatedClient chaser, String quiet, String busy) {
        List<ListId> prize = List.of(audit.lists().fresh(quiet));
        Subject<?> subject = dice.pick(List.of(new QueueSubject(quiet), dice.pick(Subject.in(quiet))));
        Opening opening = !dice.chance(0.5)
                ? Opening.USES_SUBJECT
                : dice.chance(0.5) ? Opening.READS_LIST : Opening.APPENDS_TO_LIST;
        ListId inBusy = audit.lists().fresh(busy);

        Runnable mend = keepInTheDark(stage.groupOf(quiet), opening != Opening.READS_LIST || dice.chance(0.3));
        List<CompletableFuture<?>> busyCommits = new ArrayList<>();
        for (int left = dice.oneOf(0, BUSY_COMMITS); left > 0; left--) {
            busyCommits.add(start(runner, Plan.appending(List.of(audit.lists().fresh(busy)))));
        }
        finish(start(
                runner,
                switch (opening) {
                    case USES_SUBJECT -> new Plan(List.of(), List.of(inBusy), operationOn(subject));
                    case READS_LIST -> new Plan(prize, List.of(inBusy), List.of());
                    case APPENDS_TO_LIST -> Plan.appending(List.of(inBusy, prize.get(0)));
                }));

        CompletableFuture<?> chase = switch (opening) {
            case USES_SUBJECT -> start(chaser, Plan.of(operationOn(subject)));
            case READS_LIST -> start(chaser, Plan.appending(prize));
            case APPENDS_TO_LIST -> dice.chance(0.5) ? start(chaser, Plan.reading(prize)) : reopen(chaser, quiet);
        };
        stage.timeline().runUntil(chase::isDone, Micros.ofMillis(30));
        mend.run();
        finish(chase);
        // A session may be allowed as few as four commits in flight, and a gateway rightly refuses a fifth.
        busyCommits.forEach(this::finish);
        audit.commit(runner, Plan.appending(prize), Stage.RECOVERY_MICROS);
    }

    private CompletableFuture<?> start(SimulatedClient client, Plan plan) {
        return audit.start(client, plan, UNTIL_DURABLE).ended();
    }

    private CompletableFuture<?> reopen(SimulatedClient client, String share) {
        client.close(share);
        return audit.open(client, List.of(share));
    }

    private List<Operation<?>> operationOn(Subject<?> subject) {
        return List.of(subject.draw(dice, audit.uniqueValue()));
    }

    /** Loses the wishes of waiting views, which would tell the group the time, and perhaps the votes too. */
    private Runnable keepInTheDark(int group, boolean ofVotes) {
        return Wiretap.lose(
                cluster,
                (to, message) -> to.number() == group
                        && (message instanceof ToGroup.Want || (ofVotes && message instanceof ToGroup.Ballot)));
    }

    private void finish(CompletableFuture<?> leg) {
        cluster.await(leg, Stage.RECOVERY_MICROS, "a footrace ends");
    }
}
