package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.placement.HostTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostClockTest {
    @Test
    void itCountsNeitherIdleTimeNorTheWaitForTheDiskAsWork(@TempDir Path folder) throws IOException {
        Path stat =
                Files.writeString(folder.resolve("stat"), "cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");

        assertThat(new HostClock(stat).read()).isEqualTo(new HostTimes(1_030_000, 1_280_000, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "cpu", "cpu  a b c d e f g h"})
    void aFileOfAnotherFormSaysNothing(String text, @TempDir Path folder) throws IOException {
        assertThat(new HostClock(Files.writeString(folder.resolve("stat"), text)).read())
                .isEqualTo(HostTimes.NONE);
    }

    @Test
    void norDoesASystemWithoutIt(@TempDir Path folder) {
        assertThat(new HostClock(folder.resolve("stat")).read()).isEqualTo(HostTimes.NONE);
    }
}
