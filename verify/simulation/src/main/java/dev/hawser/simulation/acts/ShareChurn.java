package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;

/** A process that keeps creating shares, writing to them and deleting most, so that a recovery finds some half way. */
final class ShareChurn {
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final SimulatedClient client;
    private final List<String> written = new ArrayList<>();
    private final List<String> deleted = new ArrayList<>();
    private int count;

    ShareChurn(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        client = cluster.newClient(0);
        client.loop().every(dice.scaled(Micros.ofMillis(60), Micros.ofMillis(600)), this::create);
    }

    void stop() {
        client.process().kill();
    }

    /** Demands that every write and deletion which was confirmed has lasted. */
    void check() {
        SimulatedClient reader = cluster.newClient(0);
        List<String> found =
                cluster.await(reader.hawser().listAsync("ship-"), Stage.RECOVERY_MICROS, "the shares are listed");
        Violation.require(
                found.containsAll(written) && deleted.stream().noneMatch(found::contains),
                () -> "%s were written and %s deleted, but %s are there".formatted(written, deleted, found));
        for (String name : written) {
            long boxes = cluster.connect(reader, List.of(name))
                    .share(name)
                    .counter("boxes")
                    .get(reader.hawser().snapshot());
            Violation.require(boxes == 1, () -> name + " has " + boxes + " boxes");
        }
    }

    private void create() {
        String name = "ship-" + ++count;
        client.when(client.open(List.of(name)), (shares, failure) -> {
            if (shares != null) {
                client.when(
                        client.hawser()
                                .runAsync(
                                        TransactionOptions.DEFAULT,
                                        tx -> shares.get(0).counter("boxes").add(tx, 1)),
                        (outcome, unused) -> keepOrDelete(name, outcome instanceof Outcome.Committed));
            }
        });
    }

    private void keepOrDelete(String name, boolean isWritten) {
        if (dice.chance(0.7)) {
            client.when(
                    client.hawser()
                            .locateAsync(name)
                            .thenCompose(share -> client.hawser().deleteAsync(name, share.id())),
                    (done, failure) -> {
                        if (Boolean.TRUE.equals(done)) {
                            deleted.add(name);
                        }
                    });
        } else if (isWritten) {
            written.add(name);
        }
    }
}
