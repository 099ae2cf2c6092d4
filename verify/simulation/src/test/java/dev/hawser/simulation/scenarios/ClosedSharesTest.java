package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Share;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.group.AbandonedImports;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
    void anImportsSharesLapseOnlyOnceItIsGoneAndNoFeedHasTheirCommits() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient importer = fill(story, NAME, -FILLER);
        fill(story, "restored", FILLER).process().kill();
        HawserClient application = story.connect().hawser();
        Share yard = story.await(application.createAsync(List.of("full"))).get(0);
        story.await(application.runAsync(tx -> yard.counter("moves").add(tx, 1)));
        long patienceMillis = AbandonedImports.PATIENCE_MICROS / 1_000;

        story.passMillis(patienceMillis + 10_000);
        assertThat(entryIn(story).deleting()).isFalse();
        importer.process().kill();
        story.passMillis(patienceMillis + 10_000);

        assertThat(story.gateway().catalog().share(NAME)).isNull();
        assertThat(story.gateway().catalog().share("restored")).isNotNull();
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.recoverAndJudge();
        HawserClient later = story.connect().hawser();
        List<String> shown = new ArrayList<>();
        long present = story.await(later.feeds().present("f*", 0)).latest();
        for (HistoryPosition after = HistoryPosition.START; after.wholeTime() < present; ) {
            HistoryPage page = story.await(later.feeds().page("f*", after));
            page.shares().forEach(share -> shown.add(share.name()));
            after = page.through();
        }
        assertThat(shown).containsExactly("full");
    }

    @Test
    void theSharesOfAnImportThatHasOutlivedItsServerDoNotLapse() {
        var story = new Scenario(3, 3, 2);
        fill(story, NAME, -FILLER);
        story.cluster.servers().forEach(SimulatedServer::kill);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();

        story.passMillis(AbandonedImports.PATIENCE_MICROS / 1_000 + 10_000);

        assertThat(entryIn(story).deleting()).isFalse();
    }

    @Test
    void pinnedSharesDoNotLapseAndNoImportCanMakeThoseOfARestoreLapse() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient importer = fill(story, NAME, -FILLER);
        fill(story, "unpinned", -FILLER - 1).process().kill();
        fill(story, "restored", FILLER).process().kill();
        List<Integer> ids = Stream.of(NAME, "unpinned", "restored")
                .map(name -> Objects.requireNonNull(story.gateway().catalog().share(name))
                        .id())
                .toList();
        for (long filler : List.of(
                ClosedShare.pinned(-FILLER - 1), -FILLER - 1, FILLER | Long.MIN_VALUE, ClosedShare.pinned(-FILLER))) {
            story.gateway().catalog().setFiller(ids, filler, importer.loop(), Answer.of(done -> {}, problem -> {}));
            story.passMillis(1_000);
        }
        importer.process().kill();

        story.passMillis(AbandonedImports.PATIENCE_MICROS / 1_000 + 10_000);

        assertThat(entryIn(story).deleting()).isFalse();
        assertThat(story.gateway().catalog().share("unpinned")).isNull();
        assertThat(story.gateway().catalog().share("restored")).isNotNull();
    }

    @Test
    void noShareLapsesThatARecoveryHasFoundClosed() {
        var story = new Scenario(3, 3, 2);
        fill(story, NAME, -FILLER).process().kill();
        List<SimulatedServer> servers = story.cluster.servers();
        servers.forEach(SimulatedServer::kill);
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        servers.forEach(recovery::seal);
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
        servers.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        fill(story, "later", -FILLER - 1).process().kill();

        story.passMillis(AbandonedImports.PATIENCE_MICROS / 1_000 + 10_000);

        assertThat(story.gateway().catalog().share("later")).isNull();
        assertThat(entryIn(story).deleting()).isFalse();
    }

    private static SimulatedClient fill(Scenario story, String name, long filler) {
        SimulatedClient process = story.connect();
        HawserClient importer = process.hawser();
        importer.fillAs(filler);
        Share share = story.await(importer.createAsync(List.of(name))).get(0);
        story.await(importer.runAsync(tx -> share.counter("rows").add(tx, 1)));
        return process;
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
