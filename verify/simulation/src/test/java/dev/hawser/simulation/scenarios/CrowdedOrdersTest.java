package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tickets lapse, and honest orders must get through all the same. */
class CrowdedOrdersTest {
    private final Scenario story = new Scenario(3, 3, 2);

    @Test
    void manyProcessesCreateTheSameShareAtOnce() {
        List<SimulatedClient> clients = connect(200);

        allSucceed(200, i -> clients.get(i).hawser().createAsync(List.of("call/1")));
    }

    @Test
    void manySharesAreCreatedAndDeletedAtOnce() {
        List<SimulatedClient> clients = connect(20);

        allSucceed(500, i -> clients.get(i % 20).hawser().createAsync(List.of("call/" + i)));
        allSucceed(500, i -> clients.get(i % 20).hawser().deleteAsync("call/" + i, story.idOf("call/" + i)));
    }

    @Test
    void manyProcessesDeleteTheSameShareAtOnce() {
        List<SimulatedClient> clients = connect(200);

        allSucceed(200, i -> clients.get(i).hawser().deleteAsync("share1", story.idOf("share1")));
    }

    @Test
    void aDistantOperatorMovesManySharesAtOnce() {
        var operator = new Operator(story);
        story.await(operator.client()
                .hawser()
                .createAsync(IntStream.range(0, 100).mapToObj(i -> "call/" + i).toList()));
        story.cluster.links().lengthen(operator.client().name(), Micros.ofMillis(75));

        allSucceed(10, i -> operator.send("move", Order.forMove("call/" + i, 1)));
    }

    @Test
    void aVeryDistantProcessCreatesAndDeletes() {
        SimulatedClient client = story.connect("share0");
        story.cluster.links().lengthen(client.name(), Micros.ofMillis(500));

        allSucceed(1, i -> client.hawser().createAsync(List.of("call/1")));
        allSucceed(1, i -> client.hawser().deleteAsync("call/1", story.idOf("call/1")));
    }

    @Test
    void frequentCreationsDoNotKeepADistantDeletionOut() {
        SimulatedClient creator = story.connect("share0");
        SimulatedClient deleter = story.connect("share0");
        story.cluster.links().lengthen(deleter.name(), Micros.ofMillis(200));

        CompletableFuture<Boolean> deletion = deleter.hawser().deleteAsync("share1", story.idOf("share1"));
        while (!deletion.isDone()) {
            var unused = creator.hawser().createAsync(List.of("share1"));
            story.passMillis(50);
        }

        assertThat(deletion).isCompletedWithValue(true);
    }

    /** A gateway passes such an order on for anybody who may write the share. */
    @Test
    void ordersThatSayAShareIsAbsentDoNotKeepItsDeletionOut() {
        SimulatedClient writer = story.connect("share0");
        SimulatedClient deleter = story.connect("share0");
        story.cluster.links().lengthen(deleter.name(), Micros.ofMillis(75));
        Answer<Integer> ignored = Answer.of(none -> {}, problem -> {});

        CompletableFuture<Boolean> deletion = deleter.hawser().deleteAsync("share1", story.idOf("share1"));
        while (!deletion.isDone()) {
            Confirmation.atOnce(confirmation ->
                    story.gateway().catalog().deleteAbsent("share1", confirmation, writer.loop(), ignored));
            story.passMillis(50);
        }

        assertThat(deletion).isCompletedWithValue(true);
    }

    @Test
    void manyProcessesCreateAShareWhoseDeletionWaitsForAMove() {
        List<SimulatedClient> clients = connect(100);
        var operator = new Operator(story);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Piece);
        story.await(operator.send("move", Order.forMove("share1", 3 - story.stage.groupOf("share1"))));
        CompletableFuture<Boolean> deletion = operator.client().hawser().deleteAsync("share1", story.idOf("share1"));
        story.passMillis(500);
        assertThat(deletion).isNotDone();

        allSucceed(100, i -> clients.get(i).hawser().createAsync(List.of("share1")));
    }

    @Test
    void distantProcessesDeleteAShareThatIsGone() {
        List<SimulatedClient> clients = connect(100);
        clients.forEach(client -> story.cluster.links().lengthen(client.name(), Micros.ofMillis(75)));

        allSucceed(100, i -> clients.get(i).hawser().deleteAsync("call/1", story.idOf("call/1")));
    }

    private List<SimulatedClient> connect(int count) {
        return IntStream.range(0, count).mapToObj(i -> story.connect("share0")).toList();
    }

    private void allSucceed(int count, IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<?>> calls =
                IntStream.range(0, count).mapToObj(call).toList();
        story.cluster.await(
                () -> calls.stream().allMatch(CompletableFuture::isDone), Micros.ofSeconds(60), () -> "the calls end");
        assertThat(calls.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count())
                .as("calls that failed")
                .isZero();
    }
}
