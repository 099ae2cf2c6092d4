package dev.hawser.simulation.world;

import dev.hawser.kernel.runtime.Micros;

/**
 * How the network treats messages. Links are only ever delayed; the mesh suffers all of it.
 *
 * @param latencyMicros each hop takes from half of this to all of it
 * @param straggling the chance that a message takes up to {@code straggleMicros} longer, and so is overtaken
 */
public record Weather(int latencyMicros, double loss, double duplication, double straggling, long straggleMicros) {
    public static Weather calm(int latencyMicros) {
        return new Weather(latencyMicros, 0, 0, 0, 1);
    }

    public Weather roughened(Dice dice) {
        return new Weather(
                latencyMicros,
                dice.oneOf(0, 1, 5, 20) / 100.0,
                dice.oneOf(0, 2, 20) / 100.0,
                dice.oneOf(0, 2, 20) / 100.0,
                dice.scaled(Micros.ofMillis(5), Micros.ofSeconds(5)));
    }

    long delayMicros(Dice dice) {
        long usual = dice.between(latencyMicros / 2, latencyMicros);
        return dice.chance(straggling) ? usual + dice.scaled(latencyMicros, straggleMicros) : usual;
    }
}
