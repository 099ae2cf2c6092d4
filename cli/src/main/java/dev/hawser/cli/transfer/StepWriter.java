package dev.hawser.cli.transfer;

import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.kernel.commit.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Packs a load's steps into transactions. Entries that are overwritten may swap the values of a unique index, which takes one commit. So
 * what such an index refuses is set aside, and written together at the end.
 */
final class StepWriter {
    /** Any cluster takes a commit of this size. */
    private static final int SMALL_COMMIT_BYTES = 1 << 20;

    /** With more shares waiting for their transactions, it would come near what a session may have open. */
    private static final int MOST_SHARES_IN_FLIGHT = 1_024;

    private final BulkWriter writes;
    private final boolean overwrites;
    private final List<Step> pending = new ArrayList<>();
    private final List<Step> setAside = new ArrayList<>();
    private final List<Share> keptOpen = new ArrayList<>();
    private int sharesInFlight;
    private long pendingBytes;
    private long setAsideBytes;
    private long refusedAloneBytes;

    StepWriter(BulkWriter writes, boolean overwrites) {
        this.writes = writes;
        this.overwrites = overwrites;
    }

    void add(Step step) {
        long bytes = step.bytes();
        if (step instanceof Sequence large && bytes > Step.TRANSACTION_BYTES) {
            large.writeInPieces(writes);
            return;
        }
        pending.add(step);
        pendingBytes += bytes;
        if (pendingBytes >= Step.TRANSACTION_BYTES) {
            submitPending();
        }
    }

    /** Closes shares once their steps so far are done. */
    void thenClose(List<Share> shares) {
        submitPending();
        sharesInFlight += shares.size();
        writes.then(() -> {
            sharesInFlight -= shares.size();
            Set<String> needed = setAside.stream().map(Step::share).collect(Collectors.toSet());
            for (Share share : shares) {
                if (needed.contains(share.name())) {
                    keptOpen.add(share);
                } else {
                    share.close();
                }
            }
        });
        if (sharesInFlight >= MOST_SHARES_IN_FLIGHT) {
            writes.awaitAll();
        }
    }

    void finish() {
        writes.awaitAll();
        if (setAsideBytes > SMALL_COMMIT_BYTES) {
            retrySingly();
        }
        if (!setAside.isEmpty()) {
            writes.submit(Step.together(setAside));
            writes.awaitAll();
        }
        keptOpen.forEach(Share::close);
    }

    /** Most of what is set aside only had a transaction in common with an entry that is swapped. */
    private void retrySingly() {
        writes.awaitAll();
        List<Step> singles =
                setAside.stream().flatMap(step -> step.split().stream()).toList();
        setAside.clear();
        setAsideBytes = 0;
        refusedAloneBytes = 0;
        singles.forEach(step -> submit(List.of(step), true));
        writes.awaitAll();
    }

    private void submitPending() {
        if (!pending.isEmpty()) {
            submit(List.copyOf(pending), false);
        }
        pending.clear();
        pendingBytes = 0;
        if (setAsideBytes - refusedAloneBytes > Attempt.MAX_BYTES) {
            retrySingly();
        }
    }

    private void submit(List<Step> steps, boolean isAlone) {
        writes.submit(Step.together(steps), duplicate -> {
            setAside.addAll(steps);
            long bytes = steps.stream().mapToLong(Step::bytes).sum();
            setAsideBytes += bytes;
            refusedAloneBytes += isAlone ? bytes : 0;
            if (!overwrites || refusedAloneBytes > Attempt.MAX_BYTES) {
                throw duplicate;
            }
        });
    }
}
