package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Top;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Quotas;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.faults.Mover;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operator keeps changing tight quotas amid applications, faults and moving shares. The judges see to it that what is refused is refused
 * whole. Afterwards a quota must hold in every group, and all must work once the quotas are gone.
 */
public final class Rationing {
    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final SimulatedClient console;
    private boolean isOrdering;

    public Rationing(Stage stage) {
        this.stage = stage;
        cluster = stage.cluster();
        dice = stage.dice();
        console = cluster.newClient(0);
    }

    public void play() {
        stage.timeline().note(() -> "act: rationing");
        cluster.connect(stage.shares()).hawser().close();
        var crowd = new Crowd(cluster, stage.audit(), Mix.draw(dice, stage.shares(), false), dice.fork());
        for (int left = dice.between(2, 5); left > 0; left--) {
            crowd.add();
        }
        var nemesis = new Nemesis(cluster, crowd, dice.fork(), () -> false);
        @Nullable
        Mover mover = cluster.shape().groups() > 1 && dice.chance(0.5)
                ? new Mover(cluster, stage.firstShares(), dice.fork())
                : null;
        Timer ordering = console.loop().every(dice.scaled(Micros.ofMillis(50), Micros.ofSeconds(1)), this::orderAny);
        stage.timeline().runFor(dice.scaled(Micros.ofSeconds(1), Micros.ofSeconds(5)));
        ordering.cancel();
        nemesis.heal();
        crowd.stop();
        if (mover != null) {
            mover.stop();
        }
        cluster.awaitReady();
        cluster.await(() -> !isOrdering, Stage.RECOVERY_MICROS, () -> "the last quota is answered");

        var recovery = new Recovery(stage);
        recovery.learnAllOutcomes(console);
        if (mover != null) {
            mover.putBack(stage::groupOf);
        }
        dropAll();
        insist("set-quota", Json.write(Quota.ofShares("*", 1, 0)));
        demandRefusals();
        dropAll();
        Top top = Json.read(insist("top", "{}"), Top.class);
        Violation.require(
                top.senders().stream().anyMatch(sender -> sender.denials() > 0), () -> "no denial shows in " + top);
        recovery.play(crowd.clients());
        crowd.clients().forEach(client -> client.hawser().close());
        console.hawser().close();
    }

    private void orderAny() {
        if (!isOrdering) {
            isOrdering = true;
            Quota quota = dice.chance(0.3)
                    ? Quota.ofSubjects("*", dice.between(5, 500), dice.between(1_000, 100_000))
                    : Quota.ofShares(dice.chance(0.3) ? "*" : dice.pick(stage.shares()), dice.scaled(100, 50_000), 0);
            console.when(
                    console.hawser().adminAsync(dice.chance(0.3) ? "drop-quota" : "set-quota", Json.write(quota)),
                    (reply, failure) -> isOrdering = false);
        }
    }

    private void demandRefusals() {
        SimulatedClient writer = cluster.connect(stage.shares());
        for (String share : stage.shares()) {
            Plan plan = Plan.appending(List.of(stage.audit().lists().fresh(share)));
            Job job = stage.audit().start(writer, plan, TransactionOptions.DEFAULT);
            cluster.await(job.ended(), Stage.RECOVERY_MICROS, job + " ends");
            Violation.require(
                    job.outcome() instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.QUOTA,
                    () -> "no share may grow, but " + job + " ended as " + job.outcome());
        }
        writer.hawser().close();
    }

    /** The first order makes sure that no earlier one, which went unanswered, takes effect later. */
    private void dropAll() {
        insist("set-quota", Json.write(Quota.ofShares("unused", 1, 0)));
        for (List<Quota> left = listed(); !left.isEmpty(); left = listed()) {
            ask("drop-quota", Json.write(left.get(0)));
        }
    }

    private List<Quota> listed() {
        return Json.read(insist("quotas", "{}"), Quotas.class).all();
    }

    private String insist(String command, String arguments) {
        long endMicros = stage.timeline().nowMicros() + Stage.RECOVERY_MICROS;
        String reply = ask(command, arguments);
        for (; reply.isEmpty(); reply = ask(command, arguments)) {
            Violation.require(stage.timeline().nowMicros() < endMicros, () -> command + " keeps failing");
        }
        return reply;
    }

    /** Returns the empty string if the command has failed. */
    private String ask(String command, String arguments) {
        CompletableFuture<String> reply =
                console.hawser().adminAsync(command, arguments).exceptionally(failure -> "");
        return cluster.await(reply, Stage.RECOVERY_MICROS, command + " is answered");
    }
}
