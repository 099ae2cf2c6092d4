package dev.hawser.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues of every size, whose calls come and are served at random. Chance may cut one in a thousand. The property {@code growth.seeds} asks for more seeds. */
class GrowthTest {
    private static final long SLOW_SPELL_MICROS = Micros.ofMillis(6_500);
    private static final int SEEDS = Integer.getInteger("growth.seeds", 200);

    private static final class Queue {
        final Growth growth = new Growth(SLOW_SPELL_MICROS, Micros.ofSeconds(10));
        final WaitForecast forecast = new WaitForecast(SLOW_SPELL_MICROS, 0);
        final Random random;
        final int capacity;
        long nowMillis;
        int length;
        int cuts;

        Queue(long seed, int capacity) {
            random = new Random(seed);
            this.capacity = capacity;
        }

        /** Both rates are parts of the capacity. */
        void run(int millis, double load, double service) {
            for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
                length += random.nextDouble() < load * capacity / 1_000 ? 1 : 0;
                if (length > 0 && random.nextDouble() < service * capacity / 1_000) {
                    length--;
                    growth.onServed();
                    forecast.onServed();
                }
                long nowMicros = Micros.ofMillis(++nowMillis);
                growth.advance(nowMicros, length);
                forecast.advance(nowMicros, length == 0);
                if (nowMillis % 50 == 0 && growth.waitMicrosIfToBeCut(nowMicros, growth.outruns(forecast)) > 0) {
                    growth.onCut(nowMicros, true);
                    length = Math.min(length, 1 + capacity / 4);
                    cuts++;
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 20, 60, 400})
    void troubleOfUpToFourSecondsCutsNothing(int capacity) {
        int cut = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var queue = new Queue(seed, capacity);
            double load = seed % 2 == 0 ? 0.7 : 0.85;
            queue.run(10_000 + queue.random.nextInt(1_000), load, 1);
            queue.run(1_000 * (1 + queue.random.nextInt(4)), load, queue.random.nextInt(3) / 4.0);
            queue.run(15_000, load, 1);
            cut += Math.min(1, queue.cuts);
        }

        assertThat(cut).isLessThanOrEqualTo(SEEDS / 1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 20, 60, 100})
    void norDoesABurstOfTwoSeconds(int capacity) {
        int cut = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var queue = new Queue(seed, capacity);
            queue.run(10_000 + queue.random.nextInt(1_000), 0.5, 1);
            queue.run(1 + queue.random.nextInt(2_000), 4, 1);
            queue.run(15_000, 0.5, 1);
            cut += Math.min(1, queue.cuts);
        }

        assertThat(cut).isLessThanOrEqualTo(SEEDS / 1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 20, 60, 400})
    void norDoesASlowSpellOfUpToAMinuteWhileItsWaitIsUnderSevenSeconds(int capacity) {
        int cut = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var queue = new Queue(seed, capacity);
            queue.run(10_000 + queue.random.nextInt(120_000), 0.8, 1);
            double service = 0.2 + 0.55 * queue.random.nextDouble();
            for (int tenths = 0; tenths < 600 && queue.length < 7 * service * capacity; tenths++) {
                queue.run(100, 0.8, service);
            }
            queue.run(15_000, 0.8, 1);
            cut += Math.min(1, queue.cuts);
        }

        assertThat(cut).isLessThanOrEqualTo(SEEDS / 1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 400})
    void twiceTheCapacityLeavesAShortQueue(int capacity) {
        long left = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var queue = new Queue(seed, capacity);
            queue.run(10_000, 0.5, 1);
            queue.run(12_000 + queue.random.nextInt(5_000), 2, 1);

            assertThat(queue.cuts).as("seed %d", seed).isPositive();
            left += queue.length;
        }

        assertThat(left / SEEDS).isLessThan(capacity * 5L / 4);
    }
}
