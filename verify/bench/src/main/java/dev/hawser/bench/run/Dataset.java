package dev.hawser.bench.run;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.bench.check.Census;
import dev.hawser.bench.check.Contents;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** A workload's shares, as a few clients load and audit them. Each holds only a few at a time. */
public final class Dataset {
    private static final int SHARES_AT_ONCE = 8;

    /** More clients than one for so many shares would only queue at the same leaders. */
    private static final int SHARES_PER_CLIENT = 80;

    private static final Duration DEADLINE = Duration.ofMinutes(2);
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(100);

    private final Hawser hawser;
    private final Workload workload;
    private final List<String> names;

    public Dataset(Hawser hawser, Workload workload) {
        this.hawser = hawser;
        this.workload = workload;
        this.names = workload.shares();
    }

    /** Connects with the patience that loading needs. */
    public static Hawser connect(Access access) {
        return access.builder().deadline(DEADLINE).connect();
    }

    /** Loads the data unless an earlier run has, and returns whether it did. */
    public boolean loadIfMissing() {
        if (isLoaded()) {
            return false;
        }
        loadSlice(0, 1);
        markLoaded();
        return true;
    }

    boolean isLoaded() {
        return hawser.list(marker()).contains(marker());
    }

    /** Tells later runs that every slice has been loaded. */
    void markLoaded() {
        hawser.create(marker()).close();
    }

    private String marker() {
        return workload.prefix() + "loaded";
    }

    /** Loads what falls to one part of a run. One client alone would keep all the machines waiting for minutes. */
    void loadSlice(int part, int parts) {
        int loaders = Math.min(parts, usefulClients());
        if (part >= loaders) {
            return;
        }
        if (part == 0) {
            for (String prefix : workload.colocatedPrefixes()) {
                hawser.admin("colocate", Json.write(Map.of("name", prefix, "patterns", List.of(prefix + "*"))));
            }
            // In one call, as the guide to operations advises. They are empty, so opening them all costs nothing.
            hawser.create(names).forEach(Share::close);
            hawser.create(createdMarker()).close();
        } else if (!Waits.until(() -> hawser.list(createdMarker()).contains(createdMarker()), DEADLINE)) {
            throw new RunFailedException("The first part has not created the shares.");
        }
        inBatches(hawser, part, loaders, (numbers, shares) -> {
            List<CompletableFuture<? extends Outcome<?>>> loads = new ArrayList<>();
            for (int i = 0; i < shares.size(); i++) {
                loads.add(load(numbers.get(i), shares.get(i)));
            }
            long limitNanos = System.nanoTime() + DEADLINE.toNanos();
            for (int i = 0; i < shares.size(); i++) {
                Outcome<?> outcome = loads.get(i).join();
                // The loaders of a large port together send more than a leader takes at once.
                while (isOverloaded(outcome) && System.nanoTime() < limitNanos) {
                    Waits.until(System.nanoTime() + PAUSE_AFTER_REFUSAL.toNanos());
                    outcome = load(numbers.get(i), shares.get(i)).join();
                }
                if (!(outcome instanceof Outcome.Committed)) {
                    throw new RunFailedException("Loading the data failed: " + outcome);
                }
            }
        });
    }

    private CompletableFuture<? extends Outcome<?>> load(int number, Share share) {
        Holdings holdings = Holdings.of(share);
        return hawser.runAsync(tx -> workload.load(tx, number, holdings));
    }

    private static boolean isOverloaded(Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.OVERLOADED;
    }

    /** Says that the first part has closed the shares again. Until then it would be sent all that the others load. */
    private String createdMarker() {
        return workload.prefix() + "created";
    }

    /** Checks fresh copies of all shares while nobody writes, and returns the sum of each one's tallies. */
    Map<Integer, Long> audit(Access access, Measurements findings) {
        var census = new Census();
        Map<Integer, Long> tallies = new ConcurrentHashMap<>();
        int readers = Math.min(Runtime.getRuntime().availableProcessors(), usefulClients());
        AtOnce.map(IntStream.range(0, readers).boxed().toList(), reader -> {
            try (Hawser client = connect(access)) {
                inBatches(client, reader, readers, (numbers, shares) -> {
                    Snapshot view = client.snapshot();
                    for (int i = 0; i < shares.size(); i++) {
                        Contents contents = Contents.read(numbers.get(i), Holdings.of(shares.get(i)), view);
                        synchronized (census) {
                            census.add(contents);
                        }
                        tallies.put(numbers.get(i), contents.tally());
                        findings.evidence.onFinalCopy(numbers.get(i), contents.digest());
                    }
                });
            }
            return reader;
        });
        census.fault(names.size(), workload.containers())
                .ifPresent(fault -> findings.violations.report("in the audit of all shares, " + fault));
        return tallies;
    }

    /** Reads the workload's whole change feed, and counts the commits with the label. */
    long countInFeed(String label) {
        hawser.removeConsumer("bench");
        Feed feed = hawser.createFeed("bench", workload.prefix() + "*");
        long count = 0;
        FeedBatch batch;
        do {
            batch = feed.next();
            count += batch.commits().stream()
                    .filter(commit -> commit.label().equals(label))
                    .count();
        } while (!batch.isCaughtUp());
        return count;
    }

    private int usefulClients() {
        return (names.size() + SHARES_PER_CLIENT - 1) / SHARES_PER_CLIENT;
    }

    /** Neighbours tend to be in one group, so a batch takes shares that lie far apart, and all groups work at once. */
    private void inBatches(Hawser client, int first, int step, BiConsumer<List<Integer>, List<Share>> user) {
        int batches = (names.size() + SHARES_AT_ONCE - 1) / SHARES_AT_ONCE;
        for (int batch = first; batch < batches; batch += step) {
            List<Integer> numbers = IntStream.iterate(
                            batch, number -> number < names.size(), number -> number + batches)
                    .boxed()
                    .toList();
            List<Share> shares = client.open(numbers.stream().map(names::get).toList());
            user.accept(numbers, shares);
            shares.forEach(Share::close);
        }
    }
}
