package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordWriterTest {
    /** Begins a backup, says so, and waits. */
    static final class Stalled {
        private Stalled() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            try (var out = new RecordWriter(Path.of(arguments[0]), BackupFile.MAGIC)) {
                System.out.println(out.temporaryPath());
                Thread.sleep(60_000);
            }
        }
    }

    @Test
    void aProcessThatIsTerminatedLeavesNoFile(@TempDir Path folder) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Stalled.class.getName(),
                        folder.resolve("port.backup").toString())
                .start();
        try {
            assertThat(process.inputReader().lines().anyMatch(line -> line.endsWith(".partial")))
                    .isTrue();
        } finally {
            process.destroy();
        }
        process.waitFor();

        assertThat(folder).isEmptyDirectory();
    }
}
