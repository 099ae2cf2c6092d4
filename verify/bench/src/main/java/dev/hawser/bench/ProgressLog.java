package dev.hawser.bench;

import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.run.Audience;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints how a benchmark is going, with a line for every few seconds. */
final class ProgressLog implements Audience {
    private static final int SECONDS_PER_LINE = 5;

    private final PrintWriter out;
    private final int warmupSeconds;
    private Progress sinceLastLine = Progress.NONE;

    ProgressLog(PrintWriter out, int warmupSeconds) {
        this.out = out;
        this.warmupSeconds = warmupSeconds;
    }

    @Override
    public void onNews(String sentence) {
        out.println(sentence);
        out.flush();
    }

    @Override
    public void onSecond(int second, Progress progress) {
        sinceLastLine = sinceLastLine.plus(progress);
        if (second % SECONDS_PER_LINE == 0) {
            onNews(String.format(
                    Locale.ROOT,
                    "%5d s %,9d commits/s %,7d unfinished%s",
                    second,
                    sinceLastLine.confirmed() / SECONDS_PER_LINE,
                    sinceLastLine.unfinished(),
                    second <= warmupSeconds ? "  (warming up)" : ""));
            sinceLastLine = Progress.NONE;
        }
    }
}
