package dev.hawser.examples.mirror;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real database for one test. */
final class Postgres {
    /** Debian's script makes a database for as long as a command runs. */
    private static final Path VIRTUAL_ENVIRONMENT = Path.of("/usr/bin/pg_virtualenv");

    final String url;
    private final Process script;

    Postgres() throws IOException {
        assumeTrue(Files.exists(VIRTUAL_ENVIRONMENT), "It needs Debian's package postgresql.");
        script = new ProcessBuilder(
                        VIRTUAL_ENVIRONMENT.toString(),
                        "-t",
                        "sh",
                        "-c",
                        "echo \"jdbc:postgresql://localhost:$PGPORT/postgres?user=$PGUSER&password=$PGPASSWORD\"; cat")
                .redirectErrorStream(true)
                .start();
        url = script.inputReader()
                .lines()
                .filter(line -> line.startsWith("jdbc:"))
                .findFirst()
                .orElseThrow();
    }

    void stop() throws IOException, InterruptedException {
        script.getOutputStream().close();
        script.waitFor();
    }
}
