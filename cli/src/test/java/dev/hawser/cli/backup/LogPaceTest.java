package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogPaceTest {
    private long nowMillis;
    private long written;
    private long synced;

    @Test
    void nothingIsAcknowledgedBeforeItIsSyncedHoweverSlowTheDisk() throws IOException {
        var random = new SplittableRandom(1);
        List<Long> unsynced = new ArrayList<>();
        var pace = new LogPace(
                () -> TimeUnit.MILLISECONDS.toNanos(nowMillis),
                () -> {
                    synced = written;
                    nowMillis += random.nextInt(2_000);
                },
                time -> unsynced.add(time - synced));

        while (written < 1_000) {
            nowMillis += random.nextInt(100);
            pace.onWritten(++written, random.nextInt(10) == 0);
        }

        assertThat(unsynced).hasSizeGreaterThan(100).containsOnly(0L);
    }
}
