package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Quota;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No one client can fill the cluster or take all of its time, once an operator has said how much it may have. */
class QuotasTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient client = story.connect();
    private final SharedMap<String, String> scratch = client.share("share0").map("plans", String.class);
    private final SharedMap<String, String> yard = client.share("share1").map("plans", String.class);

    @Test
    void aCommitBeyondASizeIsRefusedWholeAndOneThatNeedsNoRoomPasses() throws Exception {
        set(Quota.ofShares("*0", 10_000, 0));
        assertCommits(tx -> scratch.put(tx, "a", "x".repeat(6_000)));

        assertThat(run(tx -> scratch.put(tx, "b", "x".repeat(4_000))))
                .isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
                    assertThat(refused.reason()).isEqualTo(RefusalReason.QUOTA);
                    assertThat(refused.message()).contains("10000 bytes", "the quota on '*0'", "'share0'");
                });
        assertRefused(tx -> {
            yard.put(tx, "b", "small");
            scratch.put(tx, "b", "x".repeat(4_000));
        });
        assertRefused(tx -> client.share("share0").queue("jobs", String.class).append(tx, "x".repeat(4_000)));
        assertThat(story.await(client.hawser().transactAsync(yard::size)).orThrow())
                .isZero();
        assertCommits(tx -> scratch.put(tx, "b", "x".repeat(3_000)));
        assertCommits(tx -> yard.put(tx, "b", "x".repeat(50_000)));

        set(Quota.ofShares("*0", 1_000, 0));
        assertCommits(tx -> scratch.put(tx, "a", "y".repeat(6_000)));
        assertCommits(tx -> {
            scratch.delete(tx, "a");
            scratch.put(tx, "c", "x".repeat(5_000));
        });
        assertCommits(tx -> {
            scratch.delete(tx, "b");
            scratch.delete(tx, "c");
        });
        assertCommits(tx -> scratch.put(tx, "d", "x".repeat(500)));
    }

    @Test
    void theKeysThatAShareHasLatelyLostCountBeyondAQuarterOfItsSize() {
        set(Quota.ofShares("*0", 100_000, 0));
        int round = 0;
        while (replacesResults(round - 1, round)) {
            assertThat(++round).as("rounds of 20 KB of new keys").isLessThan(7);
        }

        assertThat(round).isGreaterThan(3);
        assertThat(replacesResults(round - 1, round - 2))
                .as("a return to keys that it remembers")
                .isTrue();
        story.passMillis(90_000);
        assertThat(replacesResults(round - 2, round))
                .as("once it has forgotten them")
                .isTrue();
    }

    private boolean replacesResults(int last, int next) {
        Outcome<?> outcome = run(tx -> {
            for (int i = 0; i < 20; i++) {
                scratch.delete(tx, last + "/" + i + "x".repeat(900));
                scratch.put(tx, next + "/" + i + "x".repeat(900), "");
            }
        });
        if (outcome instanceof Outcome.Refused<?> refused) {
            assertThat(refused.reason()).isEqualTo(RefusalReason.QUOTA);
            return false;
        }
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return true;
    }

    @ParameterizedTest
    @CsvSource({"true, 30000", "false, 30000", "true, 3000", "false, 3000"})
    void aBurstFillsASizeAndNoMore(boolean isAcrossGroups, int bytesEach) {
        set(Quota.ofShares("*0", 100_000, 0));
        List<CompletableFuture<? extends Outcome<?>>> burst = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            String key = "k" + i;
            burst.add(client.hawser().runAsync(tx -> {
                scratch.put(tx, key, "x".repeat(bytesEach));
                if (isAcrossGroups) {
                    yard.put(tx, key, "");
                }
            }));
        }
        List<Outcome<?>> outcomes = burst.stream().<Outcome<?>>map(story::await).toList();

        assertThat(outcomes.stream().filter(Outcome.Committed.class::isInstance).count() * bytesEach)
                .isBetween(80_000L, 100_000L);
        assertThat(outcomes)
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .allMatch(outcome ->
                        outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.QUOTA);
    }

    @Test
    void aSizeOutlastsALeaderAndHoldsForLaterSharesUntilItIsDropped() {
        set(Quota.ofShares("*", 1_000, 0));
        story.leaderOf("share0").kill();
        story.passMillis(3_000);
        assertRefused(tx -> scratch.put(tx, "a", "x".repeat(2_000)));
        story.await(client.open(List.of("later")));
        assertRefused(tx -> client.share("later").map("plans", String.class).put(tx, "a", "x".repeat(2_000)));

        story.await(client.hawser().adminAsync("drop-quota", "{\"pattern\":\"*\"}"));
        assertCommits(tx -> scratch.put(tx, "a", "x".repeat(2_000)));
    }

    @Test
    void tooManySharesAreRefusedTogether() {
        set(Quota.ofShares("scratch/*", 0, 2));
        story.await(client.open(List.of("scratch/1")));

        assertThat(failureOf(client.open(List.of("scratch/2", "scratch/3"))))
                .contains("the quota on 'scratch/*' allows 2 shares");
        story.await(story.cluster.newClient(0).open(List.of("scratch/1", "scratch/3", "other")));
        assertThat(story.await(client.hawser().listAsync("scratch/"))).containsExactly("scratch/1", "scratch/3");
    }

    @ParameterizedTest
    @CsvSource({"50, 0", "0, 52000"})
    void aRateSlowsAnIdentitysSessionsTogetherAndFailsNoPatientCall(long commits, long bytes) {
        set(Quota.ofSubjects("anon*", commits, bytes));
        var writers = new Writers(story, 2, List.of(story.gateway())).repeat("flood", (writer, tx) -> {
            writer.share("share0").map("plans", String.class).put(tx, writer.client.name(), "x".repeat(1_000));
        });
        story.passMillis(10_000);

        assertThat(writers.commits()).isBetween(450, 580);
        set(Quota.ofSubjects("anon*", 100_000, 0));
        writers.resetScore();
        story.passMillis(2_000);
        assertThat(writers.commits()).isGreaterThan(200);
    }

    @Test
    void aCallThatCannotWaitIsToldWhichQuotaItHasMet() {
        set(Quota.ofSubjects("anonymous", 0, 10));
        assertCommits(tx -> scratch.put(tx, "a", "x".repeat(1_000)));

        var soon = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));
        assertThat(story.await(client.hawser().runAsync(soon, tx -> scratch.put(tx, "a", "y"))))
                .isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
                    assertThat(refused.reason()).isEqualTo(RefusalReason.OVERLOADED);
                    assertThat(refused.message())
                            .contains("the quota on the subject 'anonymous' allows 10 bytes a second");
                });
    }

    @Test
    void inAFullClusterOneShareCannotUseUpTheRoomForLeases() {
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHeapBytes(8 << 20);
            store.kill();
            store.start();
            story.passMillis(3_000);
        }
        var ballast = client.share("share0").queue("ballast", String.class);
        while (run(tx -> ballast.append(tx, "x".repeat(20_000))) instanceof Outcome.Committed) {
            story.passMillis(50);
        }

        int taken = 0;
        while (takesLease(scratch, "greedy " + taken, 3_000)) {
            assertThat(++taken).isLessThan(100);
        }
        assertThat(taken).isGreaterThan(50);
        assertThat(takesLease(yard, "too large", 5_000)).isFalse();
        assertThat(takesLease(yard, "planner", 10)).isTrue();
    }

    @Test
    void anUpgradeMustEndFirst() {
        var old = new Scenario(Shape.plain(3, 3, 1), 1, 10);
        var order = old.connect().hawser().adminAsync("set-quota", Json.write(Quota.ofShares("*", 1, 0)));

        assertThat(old.await(order.exceptionally(String::valueOf))).contains("finish the upgrade");
    }

    private boolean takesLease(SharedMap<String, String> map, String key, int bytes) {
        var lease = client.hawser().lease(map, key, Duration.ofMinutes(1));
        return run(tx -> lease.acquire(tx, "x".repeat(bytes))) instanceof Outcome.Committed;
    }

    private String failureOf(CompletableFuture<?> request) {
        return story.await(request.handle((result, failure) -> String.valueOf(failure)));
    }

    private void set(Quota quota) {
        story.await(client.hawser().adminAsync("set-quota", Json.write(quota)));
    }

    private Outcome<?> run(Consumer<Transaction> body) {
        return story.await(client.hawser().runAsync(body));
    }

    private void assertCommits(Consumer<Transaction> body) {
        assertThat(run(body)).isInstanceOf(Outcome.Committed.class);
    }

    private void assertRefused(Consumer<Transaction> body) {
        assertThat(run(body))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.QUOTA));
    }
}
