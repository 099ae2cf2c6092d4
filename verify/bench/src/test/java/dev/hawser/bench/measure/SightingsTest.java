package dev.hawser.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hawser.bench.workload.Storm;
import dev.hawser.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SightingsTest {
    private static final long MILLI = 1_000_000;
    private static final int WRITER = 0;
    private static final int WATCHER = 1;
    private static final Workload THREE_PROCESSES = new Storm("test", 3, false);

    private final Bucket bucket = new Bucket();
    private ViewBoard watchersJvm;
    private Sightings sightings;

    @BeforeEach
    void twoOfThreeProcessesAreOnThisMachine(@TempDir Path folder) {
        var writersJvm = new ViewBoard(folder.resolve("views"), 3);
        watchersJvm = new ViewBoard(folder.resolve("views"), 3);
        writersJvm.post(WRITER, 1, 0);
        watchersJvm.post(WATCHER, 1, 0);
        sightings = new Sightings(writersJvm, THREE_PROCESSES);
    }

    @Test
    void theWatcherIsAnotherProcessOnThisMachine() {
        assertThat(IntStream.range(0, 50).mapToObj(draw -> sightings.drawWatcher(WRITER, 0)))
                .containsOnly(WATCHER);
    }

    @Test
    void aCommitCountsUntilTheFirstViewThatHoldsIt() {
        sightings.await(WATCHER, 50, 0, 5 * MILLI, List.of(bucket), null);
        watchersJvm.post(WATCHER, 49, 8 * MILLI);
        assertThat(sightings.collect(9 * MILLI)).isFalse();

        watchersJvm.post(WATCHER, 50, 20 * MILLI);
        watchersJvm.post(WATCHER, 60, 30 * MILLI);
        assertThat(sightings.collect(40 * MILLI)).isTrue();
        assertThat(bucket.visible.millisAt(100)).isCloseTo(20, withinPercentage(1));
    }

    @Test
    void aCommitThatIsSeenFirstCountsUntilItIsConfirmed() {
        watchersJvm.post(WATCHER, 50, 3 * MILLI);
        sightings.await(WATCHER, 50, 0, 5 * MILLI, List.of(bucket), null);
        sightings.collect(9 * MILLI);
        assertThat(bucket.visible.millisAt(100)).isCloseTo(5, withinPercentage(1));
    }

    @Test
    void aCommitThatIsNeverSeenIsInfinitelySlow() {
        sightings.await(WATCHER, 50, 0, 5 * MILLI, List.of(bucket), null);
        sightings.collect(60_000 * MILLI);
        assertThat(bucket.visible.millisAt(100)).isInfinite();
    }

    @Test
    void theBoardKeepsAnsweringOnceItsRingHasWrapped() {
        for (int view = 2; view < 10_000; view++) {
            watchersJvm.post(WATCHER, view, view * MILLI);
        }
        assertThat(watchersJvm.firstSeenNanos(WATCHER, 9_000)).hasValue(9_000 * MILLI);
        assertThat(watchersJvm.firstSeenNanos(WATCHER, 10).orElseThrow()).isGreaterThan(10 * MILLI);
    }
}
