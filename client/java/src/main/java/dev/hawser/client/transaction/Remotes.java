package dev.hawser.client.transaction;

import dev.hawser.client.remote.Extracts;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.View;
import dev.hawser.kernel.commit.Denial;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one call keeps from run to run about shares that are not open. The loop and the body's thread use it in turn. */
final class Remotes {
    /** An id from the future is denied like a snapshot that a group has not reached, and no rerun cures that. */
    private static final int MAX_TIME_DENIALS = 8;

    private final Fetcher fetcher;
    private final long allowedMicros;
    private volatile @Nullable Extracts extracts;
    private @Nullable Extracts former;
    private @Nullable View suspendedOn;
    private long snapshotTime;
    private int timeDenials;

    Remotes(Fetcher fetcher, long allowedMicros) {
        this.allowedMicros = allowedMicros;
        this.fetcher = fetcher;
    }

    /** Returns the snapshot for the next run: that of a run which waited for a fetch, or else the latest. */
    View beginRun(View latest) {
        View snapshot = suspendedOn;
        suspendedOn = null;
        if (snapshot != null) {
            extracts().takeAnswers();
            extracts().assumptions().takeUnchecked();
            return snapshot;
        }
        if (extracts != null) {
            former = extracts;
            extracts = null;
        }
        snapshotTime = latest.time();
        return latest;
    }

    Extracts extracts() {
        extracts = extracts == null ? new Extracts(fetcher, snapshotTime, false, allowedMicros) : extracts;
        if (former != null) {
            extracts.expectReadsOf(former);
            former = null;
        }
        return extracts;
    }

    /** Keeps the snapshot for the next run, and returns what that must wait for. */
    CompletableFuture<Void> suspend(View snapshot) {
        suspendedOn = snapshot;
        return extracts().answered();
    }

    /** The loop may ask this while the body runs. */
    boolean isFetchAwaitedInPlace() {
        Extracts present = extracts;
        return present != null && present.isAwaitedInPlace();
    }

    boolean isSuspended() {
        return suspendedOn != null;
    }

    boolean hasUncheckedAssumptions() {
        return extracts != null && !extracts.assumptions().areAllChecked();
    }

    /** Learns from a denial, and tells whether the body should simply run again, and ask about its shares first. */
    boolean onDenied(Submission attempt, Denial.Reason reason, @Nullable ShareKey target) {
        if (target != null && !target.share.isRemote()) {
            return false;
        }
        // No view waits for the group of a remote share, so only a fetch makes sure that it has reached the snapshot.
        boolean isBehind = reason == Denial.Reason.IMPOSSIBLE_TIME && timeDenials++ < MAX_TIME_DENIALS;
        return (isBehind || reason == Denial.Reason.MOVED || reason == Denial.Reason.SHARE_DELETED)
                && forgetSharesOf(attempt);
    }

    /** Returns whether any of them is remote. */
    boolean forgetSharesOf(Submission attempt) {
        List<ShareHandle> remote =
                attempt.shares.stream().filter(ShareHandle::isRemote).toList();
        remote.forEach(share -> fetcher.forget(share.identity()));
        return !remote.isEmpty();
    }
}
