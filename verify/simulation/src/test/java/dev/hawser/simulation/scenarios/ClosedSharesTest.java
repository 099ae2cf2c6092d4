package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Share;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A share that an import fills, while the servers fail or are of two releases. */
class ClosedSharesTest {
    private static final String NAME = "filling";
    private static final long FILLER = 7;

    @Test
    void aShareStaysClosedThroughAMoveAndAPowerCut() {
        var story = new Scenario(3, 3, 2);
        HawserClient importer = story.connect().hawser();
        importer.fillAs(FILLER);
        Share share = story.await(importer.createAsync(List.of(NAME))).get(0);
        story.await(importer.runAsync(tx -> share.counter("rows").add(tx, 1)));
        int otherGroup = 3 - entryIn(story).group();
        story.await(importer.adminAsync("move", Json.write(Order.forMove(NAME, otherGroup))));
        story.passMillis(5_000);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.recoverAndJudge();

        HawserClient application = story.connect().hawser();
        assertThat(entryIn(story).group()).isEqualTo(otherGroup);
        List<CompletableFuture<?>> calls = List.of(
                application.openAsync(List.of(NAME)),
                application.remoteAsync(NAME),
                application.feeds().page("*", HistoryPosition.START));
        story.passMillis(15_000);
        assertThat(calls)
                .allSatisfy(call -> assertThatThrownBy(() -> story.await(call))
                        .hasMessageContainingAll("UnavailableException", "is closed"));
        application.fillAs(FILLER + 1);
        assertThatThrownBy(() -> story.await(application.openAsync(List.of(NAME))))
                .hasMessageContaining("is closed");
        application.fillAs(FILLER);
        Share again = story.await(application.openAsync(List.of(NAME))).get(0);
        assertThat(again.counter("rows").get(application.snapshot())).isEqualTo(1);
    }

    @Test
    void noShareIsCreatedClosedBeforeAnUpgradeHasEnded() {
        var story = new Scenario(Shape.plain(3, 3, 1), 1, 10);
        HawserClient importer = story.connect().hawser();
        assertThat(importer.canCloseShares()).isFalse();
        importer.fillAs(FILLER);

        assertThatThrownBy(() -> story.await(importer.createAsync(List.of(NAME))))
                .hasMessageContaining("0.6.0");

        assertThat(story.gateway().catalog().share(NAME)).isNull();
    }

    private static ShareEntry entryIn(Scenario story) {
        return Objects.requireNonNull(story.gateway().catalog().share(NAME));
    }
}
