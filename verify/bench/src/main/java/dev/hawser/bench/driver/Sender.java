package dev.hawser.bench.driver;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.TransactionStage;
import dev.hawser.UpdateResult;
import dev.hawser.bench.measure.Bucket;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Gaps;
import dev.hawser.bench.measure.HotCall;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.Sightings;
import dev.hawser.bench.measure.StageTimes;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Job;
import dev.hawser.bench.workload.Note;
import dev.hawser.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs jobs as transactions, times them, and follows each until it is known whether it was applied. */
final class Sender {
    private static final Duration DRAIN_LIMIT = Duration.ofMinutes(2);
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private static final int ONE_FOLLOWED_IN = 8;

    private final Timetable timetable;
    private final Workload workload;
    private final Function<Job, String> traffic;
    private final Measurements measurements;
    private final Sightings sightings;
    private final Gaps commitGaps;
    private final AtomicLong unsettled = new AtomicLong();
    private final AtomicLong longestWaitNanos = new AtomicLong();
    private final LongAdder started = new LongAdder();
    private final LongAdder confirmed = new LongAdder();
    private final LongAdder unfinished = new LongAdder();
    private final AtomicLongArray appliedByShare;

    /** Commits whose times have been taken. One thread records them, as the many that confirm them would queue for the histograms. */
    private final Queue<Runnable> unrecorded = new ConcurrentLinkedQueue<>();

    private volatile FaultWatch watch = FaultWatch.NONE;

    Sender(
            Timetable timetable,
            Workload workload,
            Function<Job, String> traffic,
            Measurements measurements,
            Sightings sightings) {
        this.timetable = timetable;
        this.workload = workload;
        this.traffic = traffic;
        this.measurements = measurements;
        this.sightings = sightings;
        sightings.measureFrom(timetable.measureNanos());
        this.commitGaps = new Gaps(timetable);
        this.appliedByShare = new AtomicLongArray(workload.shares().size());
    }

    /** Starts a job, and later tells whether it was applied. */
    void send(Actor actor, Job job, long startNanos, Consumer<Boolean> whenSettled) {
        started.increment();
        actor.inFlight.incrementAndGet();
        if (unsettled.getAndIncrement() == 0) {
            commitGaps.excuseUntil(startNanos);
        }
        new Flight(actor, job, startNanos, whenSettled).start();
    }

    void watch(FaultWatch calls) {
        watch = calls;
    }

    Progress progress() {
        return new Progress(started.sum(), confirmed.sum(), unfinished.sum());
    }

    /** Records the commits so far, and returns whether all have been seen by their watchers. */
    synchronized boolean collect() {
        for (int left = unrecorded.size(); left > 0; left--) {
            unrecorded.remove().run();
        }
        return sightings.collect(System.nanoTime());
    }

    /** Waits for what is in flight, once no more is being sent. */
    void drain() {
        if (!Waits.until(() -> unsettled.get() == 0, DRAIN_LIMIT)) {
            measurements.violations.report(unsettled.get() + " transactions never got a final outcome");
        }
        Waits.until(this::collect, DRAIN_LIMIT);
        for (int share = 0; share < appliedByShare.length(); share++) {
            long amount = appliedByShare.getAndSet(share, 0);
            if (amount != 0) {
                measurements.evidence.onApplied(share, amount);
            }
        }
        measurements.note(Figure.MAX_WAIT_MILLIS, longestWaitNanos.get() / 1e6);
        measurements.note(Figure.MAX_BEHIND_MILLIS, sightings.mostBehindNanos() / 1e6);
        measurements.note(Figure.COMMIT_STALL_MILLIS, commitGaps.longestMillis());
    }

    private final class Flight {
        private final Actor actor;
        private final Job job;
        private final long startNanos;
        private final Consumer<Boolean> whenSettled;
        private @Nullable CallStages stages;
        private volatile int attempts;
        private volatile long lastAttemptNanos;
        private volatile long durableNanos;
        private volatile long outcomeNanos;
        private volatile boolean metDoubt;
        private volatile List<UpdateResult> resolvedResults = List.of();

        Flight(Actor actor, Job job, long startNanos, Consumer<Boolean> whenSettled) {
            this.actor = actor;
            this.job = job;
            this.startNanos = startNanos;
            this.whenSettled = whenSettled;
        }

        void start() {
            var options = TransactionOptions.labelled(job.kind()).onDurable(time -> durableNanos = System.nanoTime());
            if (ThreadLocalRandom.current().nextInt(ONE_FOLLOWED_IN) == 0) {
                stages = new CallStages(startNanos);
                options = options.onStage(stages);
            }
            if (!watch.lostShares().isEmpty()) {
                // No workload waits for a change or a token, so this can only be the wait for an object in doubt.
                options =
                        options.onStage((stage, nanos) -> metDoubt = metDoubt || stage == TransactionStage.OTHER_WAIT);
            }
            actor.hawser().runAsync(options, this::attempt).whenComplete(this::onOutcome);
        }

        private void attempt(Transaction tx) {
            attempts = tx.attempt();
            lastAttemptNanos = System.nanoTime();
            job.body().accept(tx);
        }

        private void onOutcome(@Nullable Outcome<?> outcome, @Nullable Throwable failure) {
            long nowNanos = System.nanoTime();
            outcomeNanos = nowNanos;
            metDoubt |= outcome instanceof Outcome.Aborted<?> aborted && aborted.reason() == AbortReason.IN_DOUBT;
            actor.inFlight.decrementAndGet();
            if (outcome instanceof Outcome.Committed<?> commit && commit.inView()) {
                actor.order()
                        .onConfirmed(commit.time(), actor.hawser().snapshot().time());
                confirmed.increment();
                commitGaps.onEvent(nowNanos);
                FaultWatch watchedNow = watch;
                unrecorded.add(() -> recordCommit(commit.time(), nowNanos, watchedNow));
                settle(true);
                return;
            }
            // A body's search outside its transaction may be the first to find that a share has left the view.
            boolean lacksShare = failure != null
                    && (failure instanceof ShareUnavailableException
                            || failure.getCause() instanceof ShareUnavailableException);
            recordUnfinished(lacksShare ? "refused " + RefusalReason.UNAVAILABLE : reasonOf(outcome), nowNanos);
            if (failure != null && !lacksShare) {
                measurements.violations.report(job.kind() + " threw in process " + actor.number() + ": " + failure);
            }
            if (outcome instanceof Outcome.Unknown<?> unknown) {
                resolve(unknown.id());
            } else {
                settle(outcome instanceof Outcome.Committed);
            }
        }

        private void recordCommit(long time, long nowNanos, FaultWatch watch) {
            Bucket ofClass = measurements.ofClass(job.kind());
            secondOf(nowNanos).commits.incrementAndGet();
            if (timetable.measures(nowNanos)) {
                ofClass.commits.incrementAndGet();
                actor.commits.incrementAndGet();
            }
            if (watch.covers(job, nowNanos)) {
                measurements.duringFault(job.kind()).commits.incrementAndGet();
            }
            List<Bucket> buckets = recordEnd(nowNanos, watch);
            buckets.forEach(bucket -> bucket.confirm.recordNanos(nowNanos - startNanos));
            if (isMeasured(nowNanos)) {
                ofClass.durable.recordNanos(durableNanos - startNanos);
                if (attempts > 1) {
                    ofClass.turn.recordNanos(durableNanos - lastAttemptNanos);
                }
            }
            StageTimes.Times watcherStage = null;
            if (stages != null && isMeasured(nowNanos)) {
                stages.record(job.kind(), nowNanos, measurements.stages);
                watcherStage = measurements.stages.of(job.kind(), "watcher");
            }
            Integer watcher = sightings.drawWatcher(actor.number(), job.share());
            if (watcher != null) {
                sightings.await(watcher, time, startNanos, nowNanos, buckets, watcherStage);
            }
        }

        private void recordUnfinished(String reason, long nowNanos) {
            unfinished.increment();
            boolean watched = sightings.drawWatcher(actor.number(), job.share()) != null;
            for (Bucket bucket : recordEnd(nowNanos, watch)) {
                bucket.unfinished.incrementAndGet();
                bucket.confirm.recordNever();
                if (watched) {
                    bucket.visible.recordNever();
                }
            }
            if (isMeasured(nowNanos)) {
                measurements.ofClass(job.kind()).durable.recordNever();
                measurements.unfinishedByReason.merge(reason, 1L, Long::sum);
            } else if (startNanos >= timetable.measureNanos()) {
                measurements.unfinishedAfterByReason.merge(reason, 1L, Long::sum);
            }
        }

        /** Records what does not depend on the outcome, and returns where the times belong. */
        private List<Bucket> recordEnd(long nowNanos, FaultWatch watch) {
            if (!isMeasured(nowNanos)) {
                return List.of(secondOf(startNanos));
            }
            Bucket ofClass = measurements.ofClass(job.kind());
            ofClass.attempts.addAndGet(attempts);
            longestWaitNanos.accumulateAndGet(nowNanos - startNanos, Math::max);
            if (watch.covers(job, startNanos) && !metDoubt) {
                Bucket duringFault = measurements.duringFault(job.kind());
                duringFault.attempts.addAndGet(attempts);
                return List.of(secondOf(startNanos), ofClass, duringFault);
            }
            return List.of(secondOf(startNanos), ofClass);
        }

        /** In a closed loop, a writer that has been starving since the warm-up must not escape the figures. */
        private boolean isMeasured(long nowNanos) {
            return workload.isOpenLoop() ? timetable.measures(startNanos) : nowNanos >= timetable.measureNanos();
        }

        private Bucket secondOf(long nanos) {
            return measurements.ofSecond(traffic.apply(job), (int) Math.floor(timetable.secondsAt(nanos)));
        }

        private void resolve(TransactionId id) {
            actor.hawser().resolveAsync(id).whenComplete((resolution, failure) -> {
                if (resolution instanceof Resolution.Committed || resolution instanceof Resolution.NothingWritten) {
                    measurements.note(Figure.RESOLVED_UNKNOWNS, 1);
                    if (resolution instanceof Resolution.Committed committed) {
                        resolvedResults = committed.results();
                    }
                    settle(resolution instanceof Resolution.Committed);
                } else if (resolution instanceof Resolution.Expired) {
                    measurements.violations.report("the outcome of " + id + " expired during the run");
                    settle(false);
                } else {
                    AFTER_A_PAUSE.execute(() -> resolve(id));
                }
            });
        }

        private void settle(boolean applied) {
            if (applied) {
                job.growth().accept(appliedByShare::addAndGet);
                if (job.answer() != null) {
                    long tally = (resolvedResults.isEmpty() ? job.answer().get() : resolvedResults.get(0))
                            .getLong(Note.TALLY);
                    job.growth().accept((share, amount) -> measurements.evidence.answers.onAnswer(amount, tally));
                }
            }
            long waitedUntilNanos = applied ? lastAttemptNanos : outcomeNanos;
            if (workload.wantsHotObject(job) && timetable.measures(waitedUntilNanos)) {
                measurements.hotCalls.add(new HotCall(startNanos, waitedUntilNanos, applied));
            }
            whenSettled.accept(applied);
            unsettled.decrementAndGet();
        }
    }

    private static String reasonOf(@Nullable Outcome<?> outcome) {
        if (outcome instanceof Outcome.Refused<?> refused) {
            return "refused " + refused.reason();
        } else if (outcome instanceof Outcome.Aborted<?> aborted) {
            return "aborted " + aborted.reason();
        } else if (outcome instanceof Outcome.Committed) {
            return "not in view";
        }
        return outcome == null ? "threw" : "unknown";
    }
}
