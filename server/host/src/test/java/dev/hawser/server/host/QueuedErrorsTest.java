package dev.hawser.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class QueuedErrorsTest {
    private static final int LINES = 30_000;

    @Test
    void nobodyWaitsForAStalledReaderWhichLaterHearsWhatItHasMissed() throws IOException {
        Pipe pipe = Pipe.open();
        var errors = new QueuedErrors(new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8));
        PrintStream log = errors.stream();

        for (int number = 0; number < LINES; number++) {
            log.println(lineOf(number));
        }
        errors.drain();

        try (var reader = new BufferedReader(new InputStreamReader(Channels.newInputStream(pipe.source()), UTF_8))) {
            int kept = 0;
            String line = reader.readLine();
            for (; line.endsWith("x"); line = reader.readLine()) {
                assertThat(line).hasSize(100).isGreaterThanOrEqualTo(lineOf(kept++));
            }
            assertThat(kept).isBetween(10_000, 12_000);
            assertThat(line).startsWith(LINES - kept + " lines of this log were dropped");
            log.println("later");
            assertThat(reader.readLine()).isEqualTo("later");
        }
    }

    private static String lineOf(int number) {
        return "%05d".formatted(number) + "x".repeat(95);
    }
}
