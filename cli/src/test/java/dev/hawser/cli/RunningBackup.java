package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A continuous backup in this process, which has its first base. */
final class RunningBackup implements AutoCloseable {
    private final Path folder;
    private final Thread command;

    RunningBackup(String addresses, Path folder, String... options) {
        this.folder = folder;
        command = new Thread(
                () -> hawser(Stream.concat(Stream.of("backup", "--follow", "-c", addresses, folder), Stream.of(options))
                        .toArray()));
        command.start();
        await("restore", "--check", folder);
    }

    void awaitThePresent() {
        await("restore", "--check", "--at", Instant.now(), folder);
    }

    private static void await(Object... command) {
        for (int tries = 0; hawser(command).exitStatus() != 0; tries++) {
            assertThat(tries).as("the backup gets on").isLessThan(1_200);
            LockSupport.parkNanos(50_000_000);
        }
    }

    @Override
    public void close() {
        command.interrupt();
        while (command.isAlive()) {
            LockSupport.parkNanos(10_000_000);
        }
    }
}
