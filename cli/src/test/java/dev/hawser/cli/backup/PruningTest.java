package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bases are dated 1970, so this machine's clock is decades ahead of the servers'. */
class PruningTest {
    private static final long HOUR = 3_600;

    private final MadeUpFolder folder;

    PruningTest(@TempDir Path path) throws IOException {
        folder = new MadeUpFolder(path);
        folder.addBase(1, HOUR, HOUR);
        folder.addBase(2, 2 * HOUR, 2 * HOUR);
    }

    @ParameterizedTest
    @CsvSource({
        "an hour has passed, 3, 3, 1",
        "the servers' date has leapt, 3, 100, 1",
        "a recovery has made cluster time leap, 8763, 3, 1",
        "both have leapt, 8763, 100, 1",
        "a day has passed, 26, 26, 2"
    })
    void filesGoOnlyIfBothTheDatesAndClusterTimeSaySo(String what, long hour, long hourOfDate, int firstKept)
            throws IOException {
        folder.addBase(3, hour * HOUR, hourOfDate * HOUR);

        folder.files().keepOnly(Duration.ofDays(1));

        assertThat(folder.files().bases().first()).as(what).isEqualTo(firstKept);
    }

    @Test
    void nothingGoesInFavourOfADamagedBase() throws IOException {
        folder.addBase(3, 26 * HOUR, 26 * HOUR);
        byte[] base = Files.readAllBytes(folder.files().base(2));
        base[base.length - 1] ^= 1;
        Files.write(folder.files().base(2), base);

        assertThatThrownBy(() -> folder.files().keepOnly(Duration.ofDays(1))).hasMessageContaining("damaged");
        assertThat(folder.files().bases()).containsExactly(1, 2, 3);
    }
}
