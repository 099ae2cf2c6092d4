package dev.hawser;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * What a transaction has said of itself with {@link TransactionOptions#longRunning}.
 *
 * @param bodyTime the longest that its body takes
 * @param outline reads and writes what the body will
 */
public record LongRunning(Duration bodyTime, Consumer<Transaction> outline) {}
