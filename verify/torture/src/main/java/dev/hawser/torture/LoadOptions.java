package dev.hawser.torture;

import dev.hawser.launch.DurationConverter;
import dev.hawser.torture.referee.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that starts clients. */
final class LoadOptions {
    private static final int MAX_CLIENTS = 200;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.Positive.class,
            defaultValue = "60s",
            description = "How long the load lasts, such as 90s or 10m.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Fixes the faults and the clients' choices. Without it: any.")
    private @Nullable Long seed;

    @Option(names = "--clients", paramLabel = "N", description = "How many client processes run at a time.")
    private int clients = 5;

    @Option(names = "--rate", paramLabel = "N", description = "How many transactions each client starts in a second.")
    private int rate = 100;

    @Option(
            names = "--resolve-within",
            paramLabel = "TIME",
            converter = DurationConverter.Positive.class,
            defaultValue = "5s",
            description = "How soon after the majorities are back every unknown must resolve.")
    private Duration resolveWithin = Duration.ZERO;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = DurationConverter.Positive.class,
            defaultValue = "60s",
            description = "How long any other part of a recovery may take.")
    private Duration patience = Duration.ZERO;

    /** Returns the load, and makes its folder. */
    Load prepare(Path history) throws IOException {
        if (clients < 1 || clients > MAX_CLIENTS || rate < 1) {
            throw new IllegalArgumentException("--clients must be 1 to " + MAX_CLIENTS + ", and --rate at least 1");
        }
        try (Stream<Path> files = Files.list(Files.createDirectories(history))) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(history + " is not empty. Name a new folder for each run.");
            }
        }
        long chosenSeed = seed == null ? ThreadLocalRandom.current().nextInt(1_000_000) : seed;
        return new Load(history.toAbsolutePath(), chosenSeed, clients, rate, resolveWithin, patience);
    }
}
