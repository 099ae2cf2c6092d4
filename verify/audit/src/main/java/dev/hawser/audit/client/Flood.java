package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Offers one object far more rewrites than it can take, and then counts them. There are too many to record one by one. */
public final class Flood {
    private static final Duration LENGTH = Duration.ofSeconds(12);
    private static final Duration DEADLINE = Duration.ofSeconds(2);
    private static final int CONNECTIONS = 4;
    private static final String KEY = "count";

    private final Endpoint endpoint;
    private final Recorder recorder;
    private final Duration patience;

    public Flood(Endpoint endpoint, Recorder recorder, Duration patience) {
        this.endpoint = endpoint;
        this.recorder = recorder;
        this.patience = patience;
    }

    public void run() {
        List<Hawser> connections = IntStream.range(0, CONNECTIONS)
                .mapToObj(
                        n -> Waits.patiently(patience, () -> endpoint.builder().connect()))
                .toList();
        try {
            List<SharedMap<String, Long>> maps = connections.stream()
                    .map(hawser -> hawser.create(endpoint.prefix() + "flood").map("counts", Long.class))
                    .toList();
            List<CompletableFuture<Outcome<Long>>> calls = new ArrayList<>();
            for (long startNanos = System.nanoTime();
                    Waits.since(startNanos).compareTo(LENGTH) < 0;
                    Waits.sleepMillis(1)) {
                for (int n = 0; n < CONNECTIONS; n++) {
                    SharedMap<String, Long> map = maps.get(n);
                    calls.add(connections
                            .get(n)
                            .transactAsync(
                                    TransactionOptions.DEFAULT.withDeadline(DEADLINE), tx -> increment(map, tx)));
                }
            }
            Hawser first = connections.get(0);
            long committed = calls.stream()
                    .filter(call -> tookEffect(first, call.join()))
                    .count();
            Outcome<Long> last = first.tryTransact(
                    TransactionOptions.DEFAULT.withDeadline(patience), tx -> increment(maps.get(0), tx));
            recorder.add(new Event.Probed(
                    Topic.OVERLOAD,
                    "the count after " + calls.size() + " calls",
                    String.valueOf(committed),
                    last instanceof Outcome.Committed<Long> count
                            ? count.value().toString()
                            : last.toString()));
        } finally {
            connections.forEach(Hawser::close);
        }
    }

    /** Returns the count that it found. */
    private static long increment(SharedMap<String, Long> map, Transaction tx) {
        long count = Objects.requireNonNullElse(map.get(tx, KEY), 0L);
        map.put(tx, KEY, count + 1);
        return count;
    }

    private boolean tookEffect(Hawser hawser, Outcome<Long> outcome) {
        if (outcome instanceof Outcome.Refused<Long> refused && refused.reason() == RefusalReason.OVERLOADED) {
            Duration wait = refused.retryAfter();
            recorder.add(new Event.Probed(
                    Topic.OVERLOAD,
                    refused.message(),
                    "a time to wait",
                    wait != null && wait.compareTo(Duration.ZERO) > 0 ? "a time to wait" : String.valueOf(wait)));
        }
        return outcome instanceof Outcome.Committed
                || (outcome instanceof Outcome.Unknown && hawser.resolve(outcome.id()) instanceof Resolution.Committed);
    }
}
