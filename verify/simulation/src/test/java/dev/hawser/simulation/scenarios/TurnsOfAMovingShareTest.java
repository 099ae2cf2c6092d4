package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long transaction has its turn on a key of {@code share0}, which moves away from group 1. */
class TurnsOfAMovingShareTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient operator = story.cluster.newClient(0);
    private final Writer planner = new Writer(story, story.shares);
    private final Writer quick = new Writer(story, story.shares);

    @Test
    void theTurnsThatItLosesByMovesDoNotLengthenItsLeaseMuch() {
        List<Long> leasesMicros = new ArrayList<>();
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            for (Message message : Wiretap.unpack(fromProcess, bytes)) {
                if (message instanceof ToGateway.AskTurn ask && ask.longMicros() > 0) {
                    leasesMicros.add(ask.leaseMicros());
                }
            }
        });

        var plan = startPlan(2, tx -> {
            rewrite(planner, tx);
            if (leasesMicros.size() <= 3) {
                operator.loop().execute(() -> order(2 + leasesMicros.size() % 2));
                operator.loop()
                        .schedule(
                                Micros.ofMillis(600),
                                () -> quick.client.hawser().runAsync(other -> rewrite(quick, other)));
                planner.thinkMillis(900);
            }
        });

        assertThat(story.await(plan)).isInstanceOf(Outcome.Committed.class);
        assertThat(leasesMicros).hasSize(4).allMatch(micros -> micros < Micros.ofMillis(2_500));
    }

    /** The quick call's other key is in the same share, in the group to which the share goes, or in a third. */
    @ParameterizedTest
    @ValueSource(strings = {"share0", "share1", "share2"})
    void thoseWhoWaitBehindOneThatIsCutOffFollowTheShare(String otherShare) {
        var isCutOff = new CompletableFuture<Void>();
        startPlan(9, tx -> {
            story.cluster.network().partition(planner.client.name()::equals, SimulatedServer::isServer);
            isCutOff.complete(null);
            rewrite(planner, tx);
        });
        story.await(isCutOff);
        var call = quick.client.hawser().runAsync(tx -> {
            rewrite(quick, tx);
            quick.rewrite(tx, otherShare, "other");
        });
        story.passMillis(500);
        assertThat(call).isNotDone();

        order(2);

        assertThat(story.cluster.await(call, Micros.ofSeconds(2), "the quick call ends"))
                .isInstanceOf(Outcome.Committed.class);
    }

    private CompletableFuture<? extends Outcome<?>> startPlan(int seconds, Consumer<Transaction> body) {
        var options = TransactionOptions.labelled("plan")
                .longRunning(Duration.ofSeconds(seconds), tx -> rewrite(planner, tx));
        return planner.client.hawser().runAsync(options, body);
    }

    private static void rewrite(Writer writer, Transaction tx) {
        writer.rewrite(tx, "share0", "plan");
    }

    private void order(int group) {
        operator.hawser().adminAsync("move", Json.write(Order.forMove("share0", group)));
    }
}
