package dev.hawser.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TortureCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void shortRunIsCleanButItsHistoryIsNotOnceAWriterIsStruckFromIt(@TempDir Path folder) throws IOException {
        Path elle = folder.resolve("history.edn");
        Path history = folder.resolve("history");

        // How soon unknowns resolve is a matter of speed, which is for runs on known machines.
        int exitCode = torture(
                "--duration=15s",
                "--seed=1",
                "--clients=3",
                "--rate=30",
                "--resolve-within=90s",
                "--patience=90s",
                "--keep=" + folder,
                "--elle=" + elle);

        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).contains("begin: ", "No violation.");
        ElleHistory.assertWellFormed(elle);
        assertThat(torture("check", history.toString())).isZero();

        Files.delete(history.resolve("client1.history"));
        assertThat(torture("check", history.toString())).isOne();
        assertThat(output.toString()).contains("which nobody appended");
    }

    @Test
    void emptyHistoryProvesNothing(@TempDir Path folder) {
        assertThat(torture("check", folder.toString())).isOne();
    }

    private int torture(String... arguments) {
        return new CommandLine(new TortureCommand())
                .setOut(new PrintWriter(output))
                .execute(arguments);
    }
}
