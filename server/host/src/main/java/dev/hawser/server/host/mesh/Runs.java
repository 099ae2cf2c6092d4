package dev.hawser.server.host.mesh;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which process speaks for each server's id. Two that were heard under one id could vote twice, so only one {@code run} at
 * a time is heard or sent to.
 *
 * <p>A greeting from another run mostly means a restart. To tell that from a <em>twin</em>, such as a copied data folder or
 * a mistaken id, the address at which the server was known is asked who is there. If some other run answers, the two were
 * alive at once, whatever the delays, and the one that greeted must end. If nobody does, it takes the id over, and should
 * the earlier run have been only paused, that one is the twin when it greets again. A judge may have been paused along with it, so a
 * run ends only at the word of one whose directory is as new as its own. Any thread may call it.
 */
final class Runs {
    /** No process has this run. */
    static final long NONE = 0;

    /** Finds out which run answers for a server, if any does. */
    @FunctionalInterface
    interface Asker {
        CompletableFuture<Long> ask(int server);
    }

    /** One server's id, and the run that has it. */
    static final class Seat {
        private volatile long run = NONE;
        private @Nullable Inquiry inquiry;

        boolean isHeldBy(long other) {
            return run == other;
        }
    }

    enum Verdict {
        ADMITTED,
        TWIN,
        /** A third run is being looked into, or the run that has the id may be of another cluster. */
        TRY_AGAIN
    }

    /** A verdict, and the version of the directory that the judge had when it chose whom to ask. */
    record Judgement(Verdict verdict, long directoryVersion) {}

    private record Inquiry(long claimant, CompletableFuture<Judgement> verdict) {}

    private final Asker asker;
    private final LongSupplier directoryVersion;
    private final Map<Integer, Seat> seats = new HashMap<>();

    Runs(Asker asker, LongSupplier directoryVersion) {
        this.asker = asker;
        this.directoryVersion = directoryVersion;
    }

    synchronized Seat seat(int server) {
        return seats.computeIfAbsent(server, unused -> new Seat());
    }

    /** Notes the run that answered at a server's address. That is all the proof that an inquiry would give. */
    synchronized void answered(int server, long run) {
        seat(server).run = run;
    }

    /**
     * Judges a run that has greeted. All of its connections share one inquiry.
     *
     * @param knowsCluster whether this server knows its cluster. Until then the servers of any cluster answer it, so it finds no twins.
     */
    synchronized CompletableFuture<Judgement> claim(int server, long run, boolean knowsCluster) {
        Seat seat = seat(server);
        long version = directoryVersion.getAsLong();
        if (seat.run == NONE || seat.run == run) {
            seat.run = run;
            return CompletableFuture.completedFuture(new Judgement(Verdict.ADMITTED, version));
        }
        Inquiry open = seat.inquiry;
        if (open != null && !open.verdict().isDone()) {
            // An answer to a question that was asked before this run began would prove nothing against it.
            return open.claimant() == run
                    ? open.verdict()
                    : CompletableFuture.completedFuture(new Judgement(Verdict.TRY_AGAIN, version));
        }
        Verdict ifTaken = knowsCluster ? Verdict.TWIN : Verdict.TRY_AGAIN;
        CompletableFuture<Judgement> verdict =
                asker.ask(server).thenApply(answering -> new Judgement(judge(seat, run, answering, ifTaken), version));
        seat.inquiry = new Inquiry(run, verdict);
        return verdict;
    }

    private synchronized Verdict judge(Seat seat, long claimant, long answering, Verdict ifTaken) {
        seat.run = answering == NONE ? claimant : answering;
        return seat.run == claimant ? Verdict.ADMITTED : ifTaken;
    }
}
