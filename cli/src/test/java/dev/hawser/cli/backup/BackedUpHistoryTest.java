package dev.hawser.cli.backup;

import static dev.hawser.cli.backup.MadeUpFolder.lift;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.client.feed.StoredCommits;
import dev.hawser.kernel.runtime.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackedUpHistoryTest {
    private interface Meanwhile {
        void happen() throws IOException;
    }

    private final MadeUpFolder folder;
    private final List<Long> seconds = new ArrayList<>();

    BackedUpHistoryTest(@TempDir Path path) throws IOException {
        folder = new MadeUpFolder(path);
        folder.addBase(1, 10, 10);
        folder.addLog(1, 10, lift(11), lift(12));
        folder.addLog(2, 12, lift(13));
        folder.addLog(3, 13, lift(14));
    }

    @Test
    void itGoesOnPastMergedBases() throws IOException {
        folder.addBase(2, 12, 12);
        folder.addBase(3, 13, 13);

        assertThat(read(null, () -> {})).containsExactly(11L, 12L, 13L, 14L);
        assertThat(read(after(12), () -> {})).containsExactly(13L, 14L);
    }

    @Test
    void aBaseThatIsMergedMeanwhileIsNoGap() {
        assertThat(read(null, () -> folder.addBase(2, 12, 12))).containsExactly(11L, 12L, 13L, 14L);
    }

    @Test
    void itStopsAtAGapAndSaysWhereToGoOn() throws IOException {
        folder.addBase(4, 20, 20);
        folder.addLog(4, 20, lift(21));

        assertThatThrownBy(() -> read(null, () -> {})).hasMessageContainingAll("lacks the commits", after(20));
        assertThat(seconds).containsExactly(11L, 12L, 13L, 14L);
        assertThatThrownBy(() -> read(after(17), () -> {})).hasMessageContaining(after(20));
        assertThat(read(after(20), () -> {})).containsExactly(21L);
    }

    @Test
    void logsThatAreDeletedMeanwhileAreNotPassedOver() throws IOException {
        folder.addBase(2, 12, 12);
        folder.addBase(3, 13, 13);

        assertThatThrownBy(() -> read(null, () -> Files.delete(folder.files().log(2))))
                .hasMessageContaining("lacks the commits");
        assertThat(seconds).containsExactly(11L, 12L);
    }

    private String after(long second) throws IOException {
        return StoredCommits.positionAfter(folder.files().manifest(1).history(), Micros.ofSeconds(second));
    }

    private List<Long> read(@Nullable String position, Meanwhile atFirstCommit) {
        seconds.clear();
        new BackedUpHistory(folder.files().path(), "*", false).readAfter(position, commit -> {
            try {
                if (seconds.isEmpty()) {
                    atFirstCommit.happen();
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            return seconds.add(commit.time() / Micros.ofSeconds(1));
        });
        return seconds;
    }
}
