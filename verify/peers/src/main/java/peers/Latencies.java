package peers;

import org.HdrHistogram.Histogram;

/** Prints a histogram. */
final class Latencies {
    private Latencies() {}

    static String inMillis(String prefix, Histogram micros) {
        return String.format(
                "%1$sp50=%2$.2f %1$sp99=%3$.2f %1$smax=%4$.0f",
                prefix,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
