package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.OutcomeUnknownException;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.placement.BalanceSettings;
import dev.hawser.server.placement.Placer;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whole servers balance their load, with the planner's clock at ten times its speed. Every transaction must commit. */
class BalanceTest {
    private static final int GROUPS = 3;

    private final Scenario story = new Scenario(3, 3, GROUPS);
    private final List<String> shares =
            IntStream.range(0, 18).mapToObj(share -> "yard" + share).toList();
    private final List<Writer> writers = new ArrayList<>();
    private final SimulatedClient console;

    BalanceTest() {
        story.cluster.restartWith(new BalanceSettings(Micros.ofMillis(300), 100, 0.5));
        story.cluster.awaitReady();
        console = story.cluster.connect(shares);
    }

    @AfterEach
    void everyCommitIsThereOnce() throws OutcomeUnknownException {
        writers.forEach(Writer::stop);
        story.passMillis(2_000);
        long counted = story.await(console.hawser()
                        .transactAsync(tx -> shares.stream()
                                .mapToLong(share ->
                                        console.share(share).counter("n").get(tx))
                                .sum()))
                .orThrow();
        assertThat(counted)
                .isEqualTo(writers.stream().mapToInt(writer -> writer.commits).sum());
    }

    @Test
    void theSharesOfABusyGroupAreSpreadAndThenStayThroughAChangeOfPlanner() {
        List<String> busy = sharesIn(1);
        busy.forEach(this::keepBusy);

        story.passMillis(10_000);

        assertThat(busy.stream().map(this::groupOf)).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
        assertThat(steps()).anyMatch(step -> step.matches("Moving 'yard.* from group 1 .* operations a second"));
        List<ShareEntry> settled = entries();
        SimulatedServer planner = story.cluster.server(status().groups().get(0).leader());
        planner.kill();
        story.passMillis(3_000);
        planner.start();
        story.passMillis(15_000);
        assertThat(entries()).isEqualTo(settled);
    }

    @Test
    void aShareThatTurnsHotIsGivenRoom() {
        shares.forEach(this::keepBusy);
        story.passMillis(6_000);
        assertThat(steps()).isEmpty();

        String hot = shares.get(0);
        for (int rivals = 0; rivals < 4; rivals++) {
            Writer writer = newWriter(hot);
            writer.repeat("rewrite", tx -> writer.rewrite(tx, hot, "n"));
        }
        story.passMillis(6_000);

        assertThat(status().balance().hotShares()).containsExactly(hot);
        assertThat(sharesIn(groupOf(hot))).hasSizeLessThanOrEqualTo(3);
        assertThat(steps()).anyMatch(step -> step.endsWith("the hot share 'yard0' needs room"));
    }

    @Test
    void addingServersIsEnoughToSpreadTheLoad() {
        shares.forEach(this::keepBusy);

        IntStream.range(0, 3).forEach(i -> story.cluster.addServer(true, false).start());
        story.passMillis(30_000);

        ClusterStatus status = status();
        assertThat(status.settled()).isTrue();
        assertThat(status.groups().stream().skip(1).map(ClusterStatus.GroupStatus::leader))
                .hasSize(6)
                .doesNotHaveDuplicates();
        assertThat(IntStream.rangeClosed(1, 6).mapToObj(this::sharesIn)).allMatch(some -> some.size() == 3);
    }

    @Test
    void nothingMovesWhileBalancingIsOff() {
        admin("stop-balancing");
        List<ShareEntry> before = entries();
        sharesIn(1).forEach(this::keepBusy);

        story.passMillis(10_000);
        assertThat(entries()).isEqualTo(before);
        assertThat(status().balance().on()).isFalse();
        assertThat(status().balance().operationsPerSecond().get(0)).isGreaterThan(100);

        admin("start-balancing");
        story.passMillis(3_000);
        assertThat(entries()).isNotEqualTo(before);
    }

    @Test
    void aGrowthThatHasJustBeenPlannedDoesNotBeginOnceBalancingIsOff() {
        shares.forEach(this::keepBusy);
        IntStream.range(0, 3).forEach(i -> story.cluster.addServer(true, false).start());
        story.cluster.awaitReady();
        for (int millis = 0; !hasPlannedGrowth(); millis += 5) {
            assertThat(millis).isLessThan(30_000);
            story.passMillis(5);
        }

        admin("stop-balancing");
        int groups = status().groups().size();
        story.passMillis(2_000);

        assertThat(status().groups()).hasSize(groups);
    }

    private boolean hasPlannedGrowth() {
        return IntStream.rangeClosed(1, 6)
                .mapToObj(id -> story.await(story.cluster.server(id).report()))
                .flatMap(report -> report.placement().steps().stream())
                .anyMatch(step -> step.description().startsWith("Growing"));
    }

    private void keepBusy(String share) {
        Writer writer = newWriter(share);
        writer.repeat("add", tx -> writer.share(share).counter("n").add(tx, 1));
    }

    private Writer newWriter(String share) {
        var writer = new Writer(story, List.of(share));
        writers.add(writer);
        return writer;
    }

    private ShareEntry entryOf(String share) {
        return Objects.requireNonNull(story.gateway().catalog().share(share));
    }

    private List<ShareEntry> entries() {
        return shares.stream().map(this::entryOf).toList();
    }

    private int groupOf(String share) {
        return entryOf(share).group();
    }

    private List<String> sharesIn(int group) {
        return shares.stream().filter(share -> groupOf(share) == group).toList();
    }

    private List<String> steps() {
        return status().balance().steps().stream()
                .map(Placer.PastStep::description)
                .toList();
    }

    private ClusterStatus status() {
        return Json.read(admin("status"), ClusterStatus.class);
    }

    private String admin(String command) {
        return story.await(console.hawser().adminAsync(command, "{}"));
    }
}
