package dev.hawser.bench;

import dev.hawser.launch.DurationConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** What makes this command the chair of a crowd. */
final class CrowdOptions {
    @Option(
            names = "--machines",
            paramLabel = "N",
            description = "Direct a run on this many machines, or on those that come.")
    int machines;

    @Option(
            names = "--then",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description =
                    "Keep the load up for this long after the measured time, or until SIGUSR1, for faults from outside.")
    Duration after = Duration.ZERO;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description =
                    "Go on without silent machines after this long, or at SIGUSR1. A machine that is cut off for half as long ends"
                            + " its load. Default: 90s.")
    Duration patience = Duration.ofSeconds(90);
}
