package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.client.HawserClient;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.RestoreStep;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster keeps only so many revocations, which must keep no restore from refusing the old tokens. */
class RevocationLimitTest {
    private static final int LIMIT = 4_096;
    private static final long BACKUP = 5;

    private final SimulatedCluster cluster =
            new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));

    @Test
    void aRestoreAndTheOrderAgainstAllTokensPassIt() {
        cluster.awaitReady();
        HawserClient tool = cluster.newOperatorsTool().hawser();
        String order = Json.write(Order.forBackup(BACKUP, Micros.ofSeconds(1_000)));
        await(tool.adminAsync("begin-restore", order));
        await(tool.adminAsync("revoke", orderOf(ofSubject("before the restore", Revocation.FOREVER))));
        for (int number = 0; number < LIMIT; number++) {
            String revocation = Json.write(ofSubject("user" + number, Revocation.FOREVER));
            await(tool.adminAsync("restore-step", Json.write(new RestoreStep(BACKUP, 0, "revoke", revocation))));
        }
        await(tool.adminAsync("finish-restore", order));

        await(tool.adminAsync("revoke", orderOf(Revocation.ofAllBut("own", 1))));
        await(tool.adminAsync("revoke", orderOf(ofSubject("user1", 1))));

        assertThatThrownBy(() -> await(tool.adminAsync("revoke", orderOf(ofSubject("one more", Revocation.FOREVER)))))
                .hasMessageContaining("at most");
        assertThat(Json.read(await(tool.adminAsync("revocations", "{}")), Revocations.class)
                        .all())
                .hasSize(LIMIT + 2);
    }

    private static Revocation ofSubject(String name, long issuedThrough) {
        return new Revocation(Revocation.Kind.SUBJECT, name, issuedThrough, Revocation.FOREVER);
    }

    private static String orderOf(Revocation revocation) {
        return Json.write(RevokeOrder.of(revocation, 1));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the cluster answers");
    }
}
