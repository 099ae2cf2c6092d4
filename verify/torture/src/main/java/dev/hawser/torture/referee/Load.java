package dev.hawser.torture.referee;

import java.nio.file.Path;
import java.time.Duration;

/**
 * What the clients of a run do, and what is demanded of the cluster.
 *
 * @param history an empty folder
 * @param rate how many transactions each client starts in a second
 * @param resolveWithin how soon after the majorities are back every unknown must have its outcome
 * @param patience how long any other part of a recovery may take
 */
public record Load(Path history, long seed, int clients, int rate, Duration resolveWithin, Duration patience) {}
