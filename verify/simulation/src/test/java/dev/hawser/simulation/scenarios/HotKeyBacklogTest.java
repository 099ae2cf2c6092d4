package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sixty processes each start five calls a second on a few hot keys, which can take about a third more. Each second of backlog
 * therefore takes three to work off. The queues are at the leader, and each process has only a few calls in any of them.
 */
class HotKeyBacklogTest {
    private static final int PROCESSES = 60;
    private static final int KEYS = 7;
    private static final Weather USUAL = Weather.calm(3_000);
    private static final Weather COLD = Weather.calm(30_000);

    private static final class Call {
        final Writer writer;
        final long startMicros;
        long tookMicros = Long.MAX_VALUE;

        @Nullable
        Outcome<?> outcome;

        Call(Writer writer, long startMicros) {
            this.writer = writer;
            this.startMicros = startMicros;
        }

        boolean hasCommitted() {
            return outcome instanceof Outcome.Committed;
        }
    }

    private final Scenario story = new Scenario(3, 3, 3);
    private final Writers crowd = new Writers(story, PROCESSES);
    private final Dice dice = new Dice(1);

    @Test
    void afterAnOutageTheCallsOfTheColdSecondsLeaveNoBacklogAndEveryProcessIsServedMeanwhile() {
        story.cluster.network().setWeather(USUAL);
        offer(15);
        List<Call> calm = offer(5);
        takeTheStoresAway();

        story.cluster.network().setWeather(COLD);
        List<Call> recovering = offer(3);
        story.cluster.network().setWeather(USUAL);
        recovering.addAll(offer(2));
        List<Call> normal = offer(3);
        List<Call> later = offer(25);
        story.passMillis(10_000);

        assertThat(normal).allMatch(Call::hasCommitted);
        assertThat(later).allMatch(Call::hasCommitted);
        assertThat(p99Millis(normal)).isLessThan(2 * p99Millis(calm));
        assertThat(recovering.stream().filter(Call::hasCommitted).map(call -> call.writer))
                .containsAll(crowd.all);
    }

    @Test
    void theSameSlowSecondsWithoutAnOutageRefuseNothing() {
        story.cluster.network().setWeather(USUAL);
        offer(15);

        story.cluster.network().setWeather(COLD);
        List<Call> calls = offer(3);
        story.cluster.network().setWeather(USUAL);
        calls.addAll(offer(10));
        story.passMillis(10_000);

        assertThat(calls).allMatch(Call::hasCommitted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProcessThatAloneWasCutOffIsRefusedNothingOnceItIsBack(boolean justAfterAnOutage) {
        story.cluster.network().setWeather(USUAL);
        offer(15);
        if (justAfterAnOutage) {
            takeTheStoresAway();
        }
        Writer away = crowd.all.get(0);
        Runnable mend = story.cluster.network().partition(away.client.name()::equals, SimulatedServer::isServer);
        offer(8);
        mend.run();
        while (away.client.hawser().state() != ConnectionState.CONNECTED) {
            offer(1);
        }

        List<Call> calls = Stream.generate(() -> start(away, "key1")).limit(20).toList();
        offer(10);

        assertThat(calls).allMatch(Call::hasCommitted);
    }

    @Test
    void anOverloadIsRefusedFairlyAndDoesNotWaitOutItsDeadline() {
        assertThat(p99Millis(callsOfAFairlyRefusedOverload())).isLessThan(9_000);
    }

    @Test
    void norDoesItWaitForHalfOfIt() {
        assertThat(p99Millis(callsOfAFairlyRefusedOverload())).isLessThan(5_000);
    }

    private List<Call> callsOfAFairlyRefusedOverload() {
        story.cluster.network().setWeather(USUAL);
        offer(15);

        offer(8, 30);
        List<Call> calls = offer(8, 30);
        offer(1);
        story.passMillis(10_000);

        assertThat(calls)
                .allMatch(call -> call.hasCommitted()
                        || (call.outcome instanceof Outcome.Refused<?> refused
                                && refused.reason() == RefusalReason.OVERLOADED));
        assertThat(calls).filteredOn(Call::hasCommitted).hasSizeGreaterThan(8 * 360);
        assertThat(crowd.all)
                .allSatisfy(writer -> assertThat(calls)
                        .filteredOn(call -> call.writer == writer && call.hasCommitted())
                        .hasSizeGreaterThan(20));
        return calls;
    }

    @Test
    void statusNamesAnOverloadThatOnlyTheProcessesRefuseForAsLongAsItLasts() {
        story.cluster.network().setWeather(USUAL);
        offer(15);
        assertThat(problems()).isEmpty();

        offer(12, 30);
        assertThat(problems()).singleElement().asString().containsPattern("overload: calls of \\d\\d processes");

        offer(10, 0);
        assertThat(problems()).isEmpty();
    }

    @Test
    void callersThatTryAgainAreRefusedNothingSoonAfterTheOverload() {
        assertNoRefusalsSoonAfterAnOverload(1, HotKeyBacklogTest::evenKey, 3_000);
    }

    @Test
    void norAreCallersThatTryAgainALittleLater() {
        assertNoRefusalsSoonAfterAnOverload(300, HotKeyBacklogTest::evenKey, 3_000);
    }

    /** Only some draws put so many callers on one key that they wait for over two thirds of their deadline. */
    @Test
    void norAreCallersOfWhomManyWantOneKey() {
        for (long seed = 1; seed <= 4; seed++) {
            var keys = new Dice(seed);
            new HotKeyBacklogTest()
                    .assertNoRefusalsSoonAfterAnOverload(
                            seed % 2 == 0 ? 300 : 1, caller -> keys.between(1, KEYS), 1_000);
        }
    }

    private static int evenKey(int caller) {
        return 1 + caller % KEYS;
    }

    private void assertNoRefusalsSoonAfterAnOverload(long gapMillis, IntUnaryOperator keyOf, long watchMillis) {
        story.cluster.network().setWeather(USUAL);
        offer(5);
        offer(10, 30);
        List<Outcome<?>> outcomes = new ArrayList<>();
        for (Writer writer : crowd.all) {
            for (int caller = 0; caller < 20; caller++) {
                keepCalling(writer, "key" + keyOf.applyAsInt(caller), gapMillis, outcomes);
            }
        }
        story.passMillis(8_000);

        outcomes.clear();
        story.passMillis(watchMillis);

        assertThat(outcomes).noneMatch(Outcome.Refused.class::isInstance);
    }

    @Test
    void aFewCallersOnAQuickKeyAreRefusedNothingThoughSomeOfTheirCallsRunOutOfTime() {
        story.cluster.network().setWeather(USUAL);
        List<Outcome<?>> outcomes = new ArrayList<>();
        for (Writer writer : crowd.all.subList(0, 2)) {
            for (int caller = 0; caller < 4; caller++) {
                keepCallingInHaste(writer, outcomes);
            }
        }

        story.passMillis(10_000);

        assertThat(outcomes).anyMatch(Outcome.Aborted.class::isInstance);
        assertThat(outcomes)
                .noneMatch(outcome ->
                        outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.OVERLOADED);
    }

    @Test
    void callsWithTinyDeadlinesDoNotGetPatientOnesRefusedInAStall() {
        story.cluster.network().setWeather(USUAL);
        Writer writer = crowd.all.get(0);
        var inHaste = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(10));
        writer.client.loop().every(Micros.ofMillis(100), () -> {
            var unused = writer.client.hawser().runAsync(inHaste, tx -> writer.rewrite(tx, "share0", "key1"));
        });
        List<Outcome<?>> outcomes = new ArrayList<>();
        for (int caller = 0; caller < 3; caller++) {
            keepCalling(writer, "key1", 1, outcomes);
        }
        story.passMillis(8_000);

        story.cluster.servers().forEach(server -> server.process().pause(Micros.ofMillis(1_000)));
        story.passMillis(3_000);

        assertThat(outcomes).allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    void aBurstOnlyWaits() {
        story.cluster.network().setWeather(USUAL);
        offer(15);

        List<Call> calls = offer(1, 30);
        calls.addAll(offer(10));
        story.passMillis(10_000);

        assertThat(calls).allMatch(Call::hasCommitted);
    }

    @Test
    void writersWithOneCallEachAreRefusedNothingAfterAnOutageHoweverLongTheirQueue() {
        takeTheStoresAway();
        story.passMillis(500);
        story.cluster.network().setWeather(USUAL);

        crowd.repeat("storm", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(4_000);
        crowd.finish();

        assertThat(crowd.longestWaitMillis()).isGreaterThan(500);
        assertThat(crowd.fewestCommits()).isGreaterThanOrEqualTo(3);
    }

    /** Returns once the stores are back, and every process has heard so. */
    private void takeTheStoresAway() {
        story.cluster.stores().forEach(SimulatedServer::kill);
        offer(8);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.cluster.await(
                () -> crowd.all.stream()
                        .allMatch(writer -> writer.client.hawser().state() == ConnectionState.CONNECTED),
                Micros.ofSeconds(10),
                () -> "every group has a leader");
    }

    private List<String> problems() {
        String status = story.await(crowd.all.get(0).client.hawser().adminAsync("status", "{}"));
        return Json.read(status, ClusterStatus.class).problems();
    }

    private List<Call> offer(int seconds) {
        return offer(seconds, 5);
    }

    private List<Call> offer(int seconds, int perProcessAndSecond) {
        List<Call> calls = new ArrayList<>();
        for (int millis = 0; millis < 1_000 * seconds; millis++) {
            for (int i = 0; i < perProcessAndSecond; i += 5) {
                if (dice.chance(PROCESSES * 5 / 1_000.0)) {
                    calls.add(start(dice.pick(crowd.all), "key" + dice.between(1, KEYS)));
                }
            }
            story.passMillis(1);
        }
        return calls;
    }

    private void keepCalling(Writer writer, String key, long gapMillis, List<Outcome<?>> outcomes) {
        writer.client.when(
                writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", key)), (outcome, failure) -> {
                    outcomes.add(outcome);
                    writer.client
                            .loop()
                            .schedule(Micros.ofMillis(gapMillis), () -> keepCalling(writer, key, gapMillis, outcomes));
                });
    }

    private void keepCallingInHaste(Writer writer, List<Outcome<?>> outcomes) {
        var options = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(dice.oneOf(10, 30, 100, 2_000)));
        writer.client.when(
                writer.client.hawser().runAsync(options, tx -> writer.rewrite(tx, "share0", "key1")),
                (outcome, failure) -> {
                    outcomes.add(outcome);
                    writer.client.loop().execute(() -> keepCallingInHaste(writer, outcomes));
                });
    }

    private Call start(Writer writer, String key) {
        var call = new Call(writer, story.cluster.timeline().nowMicros());
        writer.client.when(
                writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", key)), (outcome, failure) -> {
                    call.outcome = outcome;
                    call.tookMicros = story.cluster.timeline().nowMicros() - call.startMicros;
                });
        return call;
    }

    private static long p99Millis(List<Call> calls) {
        long[] micros =
                calls.stream().mapToLong(call -> call.tookMicros).sorted().toArray();
        return micros[micros.length * 99 / 100] / 1_000;
    }
}
