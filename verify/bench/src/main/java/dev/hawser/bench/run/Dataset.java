package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.bench.check.Census;
import dev.hawser.bench.check.Contents;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A workload's shares, as one process loads and audits them. It holds only a few at a time. */
public final class Dataset {
    private static final int SHARES_AT_ONCE = 8;
    private static final Duration DEADLINE = Duration.ofMinutes(2);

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
        String marker = workload.prefix() + "loaded";
        if (hawser.list(marker).contains(marker)) {
            return false;
        }
        // In one call, as the guide to operations advises. They are empty, so opening them all costs nothing.
        hawser.create(names).forEach(Share::close);
        inBatches(hawser::open, (first, shares) -> {
            List<CompletableFuture<? extends Outcome<?>>> loads = new ArrayList<>();
            for (int i = 0; i < shares.size(); i++) {
                int share = first + i;
                Holdings holdings = Holdings.of(shares.get(i));
                loads.add(hawser.runAsync(tx -> workload.load(tx, share, holdings)));
            }
            for (CompletableFuture<? extends Outcome<?>> load : loads) {
                if (!(load.join() instanceof Outcome.Committed)) {
                    throw new RunFailedException("Loading the data failed: " + load.join());
                }
            }
        });
        hawser.create(marker).close();
        return true;
    }

    /** Checks fresh copies of all shares while nobody writes, and returns the sum of their tallies. */
    long audit(Measurements findings) {
        var census = new Census();
        var tally = new AtomicLong();
        inBatches(hawser::open, (first, shares) -> {
            Snapshot view = hawser.snapshot();
            for (int i = 0; i < shares.size(); i++) {
                Contents contents = Contents.read(first + i, Holdings.of(shares.get(i)), view);
                census.add(contents);
                tally.addAndGet(contents.tally());
                findings.evidence.onFinalCopy(first + i, contents.digest());
            }
        });
        census.fault(names.size(), workload.containers())
                .ifPresent(fault -> findings.violations.report("in the audit of all shares, " + fault));
        return tally.get();
    }

    private void inBatches(Function<List<String>, List<Share>> opener, BiConsumer<Integer, List<Share>> user) {
        for (int first = 0; first < names.size(); first += SHARES_AT_ONCE) {
            List<Share> shares = opener.apply(names.subList(first, Math.min(names.size(), first + SHARES_AT_ONCE)));
            user.accept(first, shares);
            shares.forEach(Share::close);
        }
    }
}
