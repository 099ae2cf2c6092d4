package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.faults.Operator;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One process commits the moment that another's commit is confirmed, in another share and through another gateway. Meanwhile the set of
 * stores changes, or the cluster grows from one group to several, and one gateway hears nothing of that.
 *
 * <p>Every message carries its sender's clock, so random faults seldom leave a leader behind a confirmed time. Here a cut does: it parts the
 * two processes' servers, and only then does a clock leap.
 */
public final class Relay {
    private static final long MAX_MICROS = Micros.ofSeconds(20);
    private static final int LEGS_AFTERWARDS = 25;
    private static final TransactionOptions UNTIL_DURABLE =
            TransactionOptions.DEFAULT.untilDurable().withDeadline(Duration.ofMillis(200));

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<Runner> runners = new ArrayList<>();

    /** The server that was last sent an attempt on each share, by its id. */
    private final Map<Integer, Integer> leaders = new HashMap<>();

    private record Runner(SimulatedClient client, SimulatedServer gateway, String share) {}

    public Relay(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.dice = stage.dice();
    }

    public void play() {
        stage.timeline().note(() -> "act: a relay");
        Wiretap.lose(cluster, (to, message) -> {
            if (message instanceof ToGroup.Validate validate) {
                validate.attempt().parts().forEach(part -> leaders.put(part.share(), to.server()));
            }
            return false;
        });
        List<SimulatedServer> gateways = cluster.gateways();
        var operator = Operator.changingStores(cluster, dice.fork(), stage::planShares);
        SimulatedServer stale = cluster.addServer(false, true);
        stale.start();
        cluster.await(stale::isReady, Stage.RECOVERY_MICROS, () -> stale + " is ready");
        enter(stale, stage.shares().get(0));
        Runnable letItHear = Wiretap.starveOfDirectory(cluster, stale.id());
        long endMicros = stage.timeline().nowMicros() + MAX_MICROS;
        for (int left = LEGS_AFTERWARDS;
                left > 0 && stage.timeline().nowMicros() < endMicros;
                left -= operator.isDone() ? 1 : 0) {
            while (runners.size() <= stage.shares().size()) {
                enter(dice.pick(gateways), stage.shares().get(runners.size() - 1));
            }
            List<Runner> pair = dice.some(2, runners);
            handOver(pair.get(0), pair.get(1));
        }
        letItHear.run();
        operator.finish();
        runners.forEach(runner -> runner.client.hawser().close());
        new Recovery(stage).play(List.of());
    }

    private void enter(SimulatedServer gateway, String share) {
        SimulatedClient client = cluster.newClient(0, List.of(gateway));
        cluster.network().partition(client.name()::equals, host -> !host.equals(gateway.host()));
        runners.add(new Runner(cluster.connect(client, List.of(share)), gateway, share));
    }

    private void handOver(Runner first, Runner second) {
        boolean isFirstApart = dice.chance(0.5);
        Set<Integer> apart = serversOf(isFirstApart ? first : second);
        List<Runnable> held = new ArrayList<>();
        Runnable mend = cluster.meshes().tap((from, to, parcel) -> {
            boolean crosses = apart.contains(from) != apart.contains(to.server());
            if (crosses) {
                held.add(() -> cluster.meshes().deliverLate(from, to, parcel));
            }
            return !crosses;
        });
        long leapMicros = dice.scaled(Micros.ofMillis(30), Micros.ofMillis(300));
        cluster.servers().stream()
                .filter(server -> apart.contains(server.id()) == isFirstApart)
                .forEach(server -> cluster.jumpClock(server.process(), leapMicros));

        finish(start(first));
        CompletableFuture<?> chase = start(second);
        stage.timeline().runUntil(chase::isDone, Micros.ofMillis(30));
        mend.run();
        held.forEach(Runnable::run);
        finish(chase);
        stage.timeline().runFor(dice.between(0, 400_000));
    }

    /** Returns the runner's gateway, the leader of its share, and at times another store. */
    private Set<Integer> serversOf(Runner runner) {
        ShareEntry share = runner.gateway.catalog().share(runner.share);
        Set<Integer> servers = new HashSet<>(List.of(runner.gateway.id()));
        servers.add(leaders.getOrDefault(share == null ? 0 : share.id(), runner.gateway.id()));
        if (dice.chance(0.3)) {
            servers.add(dice.pick(cluster.stores()).id());
        }
        return servers;
    }

    private CompletableFuture<?> start(Runner runner) {
        Plan plan = Plan.appending(List.of(stage.audit().lists().fresh(runner.share)));
        return stage.audit().start(runner.client, plan, UNTIL_DURABLE).ended();
    }

    private void finish(CompletableFuture<?> leg) {
        cluster.await(leg, Stage.RECOVERY_MICROS, "a call ends by its deadline");
    }
}
