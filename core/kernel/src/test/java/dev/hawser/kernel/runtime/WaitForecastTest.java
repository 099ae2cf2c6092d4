package dev.hawser.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A queue that can serve 10 calls in each step of 10 ms, whose callers have a deadline of 10 s. */
class WaitForecastTest {
    private static final long STEP_MICROS = Micros.ofMillis(10);
    private static final long DEADLINE_MICROS = Micros.ofSeconds(10);
    private static final int ALWAYS_TAKEN = 100;

    private final WaitForecast forecast = new WaitForecast(Micros.ofMillis(6_500), 0, 0);
    private long nowMicros;
    private int waiting;
    private int served;
    private int refused;

    @BeforeEach
    void runAtFullCapacity() {
        run(2, 10, 10);
    }

    @Test
    void anOverloadIsRefusedBeforeAnyWaitReachesTheDeadlineAndItsQueueEndsUpShort() {
        for (int second = 0; second < 15; second++) {
            run(1, 20, 10);
            assertThat(waiting).isLessThan(5_100);
        }

        assertThat(served).isEqualTo(17_000);
        assertThat(waiting).isLessThanOrEqualTo(ALWAYS_TAKEN);
    }

    @Test
    void onceAnOverloadHasOutlastedTheMemoryOnlyAShortQueueIsKept() {
        run(7, 15, 10);

        assertThat(forecast.predictedWaitMicros(ALWAYS_TAKEN, 0)).isGreaterThan(DEADLINE_MICROS);
    }

    @Test
    void aMildOverloadIsRefusedToo() {
        run(120, 11, 10);

        assertThat(waiting).isLessThanOrEqualTo(ALWAYS_TAKEN);
    }

    @Test
    void refusalsStopWhenTheOverloadDoes() {
        run(7, 20, 10);
        assertThat(refused).isPositive();
        run(1, 9, 10);

        refused = 0;
        run(5, 9, 10);
        assertThat(refused).isZero();
    }

    @Test
    void callersThatTryAgainAreLetInWithinHalfAMinuteHoweverLongTheOverloadWas() {
        run(110, 20, 10);
        int callers = 1_000;
        for (int step = 0; step < 3_000; step++) {
            step(Math.max(0, callers - waiting), 10);
        }

        refused = 0;
        step(callers - waiting, 10);
        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 20, 29, 110})
    void callersThatTryAgainAtOnceAreLetInWithinASlowSpell(int overloadSeconds) {
        run(overloadSeconds, 20, 10);
        int callers = 1_000;
        for (int step = 0; step < 700; step++) {
            step(Math.max(0, callers - waiting), 10);
        }

        refused = 0;
        for (int step = 0; step < 200; step++) {
            step(Math.max(0, callers - waiting), 10);
        }
        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "1000, 10", "500, 100", "3000, 30"})
    void callersThatTryAgainAreRefusedNothingTwoSecondsAfterTheOverload(int callers, int stepsBetweenTries) {
        run(9, 20, 10);
        int[] returning = new int[stepsBetweenTries];
        IntStream.range(waiting, callers).forEach(caller -> returning[caller % stepsBetweenTries]++);
        for (int step = 0; step < 1_000; step++) {
            refused = step <= 200 ? 0 : refused;
            int inHand = waiting + returning[step % stepsBetweenTries];
            step(returning[step % stepsBetweenTries], 10);
            returning[step % stepsBetweenTries] = inHand - waiting;
        }

        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 30, 50})
    void callersThatWaitARandomTimeBetweenTriesAreLetInByTheNextPause(int meanSteps) {
        assertLetInByTheNextPause(3_000, meanSteps, 9, 1);
    }

    private void assertLetInByTheNextPause(int callers, int meanSteps, int overloadSeconds, int seed) {
        run(overloadSeconds, 20, 10);
        var random = new Random(seed);
        for (int step = 0; step < 3_000; step++) {
            refused = step <= 650 ? 0 : refused;
            step(
                    (int) random.ints(callers - waiting, 0, meanSteps)
                            .filter(draw -> draw == 0)
                            .count(),
                    10);
        }
        assertThat(refused).isZero();
    }

    /** The callers are a fixed number, and the queue would serve them all within half of their deadline. */
    @ParameterizedTest
    @ValueSource(ints = {100, 120, 160, 200})
    void soAreCallersThatWaitOverASecond(int meanSteps) {
        assertLetInByTheNextPause(3_000, meanSteps, 9, 1);
    }

    @Test
    void anOverloadThatOnlyLessensDuringAPauseIsRefusedAgain() {
        run(12, 20, 10);
        for (int second = 0; second < 30; second++) {
            run(1, 15, 10);
            assertThat(waiting).isLessThan(3_000);
        }
    }

    /** The queue would serve them all within their deadline, but too few get in during a pause for their tries to fall off. */
    @Test
    @ExpectedToFail(value = "journal/bugs/refusals-outlast-their-cause.md", withExceptions = AssertionError.class)
    void soAreThousandsThatWaitForSeveralSeconds() {
        // About one run in six is let in by chance.
        for (int seed = 1; seed <= 12; seed++) {
            new WaitForecastTest().assertLetInByTheNextPause(6_000, 450, 12, seed);
        }
    }

    @Test
    void oneSlightDipDoesNotEndAnOverloadButASecondDoes() {
        IntStream.of(10, 20, 30, 40, 39).forEach(this::endPeriodWith);
        assertThat(forecast.predictedWaitMicros(39, 0)).isPositive();

        endPeriodWith(38);
        assertThat(forecast.predictedWaitMicros(38, 0)).isZero();
    }

    @Test
    void aCallerThatIsBetweenTwoCallsDuringAPauseIsNoGrowth() {
        for (int period = 0; period < 23; period++) {
            forecast.onServed();
            forecast.onRefused(10);
            endPeriodWith(19);
        }
        IntStream.of(20, 20, 20, 20).forEach(this::endPeriodWith);

        assertThat(forecast.predictedWaitMicros(20, 0)).isZero();
    }

    @Test
    void norAreCallersThatComeBackOneByOneThroughoutAPause() {
        for (int period = 0; period < 23; period++) {
            forecast.onServed();
            forecast.onRefused(10);
            endPeriodWith(14);
        }
        IntStream.of(18, 19, 20, 20).forEach(this::endPeriodWith);

        assertThat(forecast.predictedWaitMicros(20, 0)).isZero();
    }

    @Test
    void aBurstIsRefusedNothingHoweverLarge() {
        waiting = 50_000;
        run(20, 5, 10);

        assertThat(refused).isZero();
    }

    @Test
    void aStallIsBelievedOnlyOnceItHasOutlastedTheMemory() {
        run(6, 10, 0);
        assertThat(refused).isZero();

        run(1, 10, 0);
        assertThat(refused).isPositive();
    }

    @Test
    void aPauseOfTheQueuesOwnerIsNoOverload() {
        nowMicros += Micros.ofSeconds(11);
        waiting = ALWAYS_TAKEN;
        run(2, 10, 10);

        assertThat(refused).isZero();
    }

    @Test
    void aRefusedCallIsToldToComeBackWhenThoseAheadAreServed() {
        assertThat(forecast.retryAfterMicros(3_000)).isBetween(2_900_000L, 3_100_000L);
        assertThat(forecast.retryAfterMicros(0)).isEqualTo(500_000);
    }

    private void endPeriodWith(int inHand) {
        nowMicros += Micros.ofMillis(500);
        forecast.advance(nowMicros, inHand);
    }

    private void run(int seconds, int arrivalsPerStep, int capacityPerStep) {
        for (int step = 0; step < 100 * seconds; step++) {
            step(arrivalsPerStep, capacityPerStep);
        }
    }

    private void step(int arrivals, int capacity) {
        forecast.advance(nowMicros, waiting);
        for (int i = 0; i < arrivals; i++) {
            if (waiting >= ALWAYS_TAKEN && forecast.predictedWaitMicros(waiting, 0) > DEADLINE_MICROS) {
                forecast.onRefused(1);
                refused++;
            } else {
                waiting++;
            }
        }
        for (int i = 0; i < capacity && waiting > 0; i++) {
            forecast.onServed();
            waiting--;
            served++;
        }
        nowMicros += STEP_MICROS;
    }
}
