package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.client.connection.Alarm;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.safety.WriteMarks;
import dev.hawser.client.safety.WriteMarks.Name;
import dev.hawser.client.safety.WriteOrder;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.WaitForecast;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has calls wait as their thread's {@link WriteOrder} demands, and wakes them.
 *
 * <p>What a call writes is known only once its body has run to its end. Bodies run side by side, and a fetch, a doubt or an exception can cut
 * a run short. So a call also waits for the first whole runs of earlier calls, whatever those wait for, unless their bodies are slow or they
 * have met an outage. That wait only spares them a refusal, and no result rests on its length.
 *
 * <p>A call waits only for earlier ones, and holds nothing else meanwhile, so there is no deadlock. Only {@link #begin} may be called off the loop.
 */
final class OrderWaits {
    private static final long NOT_SEEN = -1;

    private final ClientTuning tuning;
    private final Loop loop;
    private final Admission admission;
    private final Requests requests;
    private final Runnable onWaitsEnded;

    /** The calls whose waits may be over. They go on only between the steps of others, or endings would nest without limit. */
    private final ArrayDeque<Member> due = new ArrayDeque<>();

    /** The calls that have ended as unknown, and whose ids have not been sent to be resolved. */
    private final Set<Member> unresolved = new LinkedHashSet<>();

    private final Alarm resolver;

    /** Only calls keep an order alive. A strong reference from an application's thread would keep all its classes in memory for good. */
    @SuppressWarnings("ThreadLocalUsage") // Each connection has orders of its own.
    private final ThreadLocal<@Nullable WeakReference<Sequence>> ofThread = new ThreadLocal<>();

    /** The calls of one thread. */
    private static final class Sequence {
        final WriteOrder<Member> order =
                new WriteOrder<>(member -> member.call != null && member.call.mayBeLink(), Member::wake);

        /** Few lines last until a sweep, which makes these. */
        final Map<Name, WaitForecast> forecasts = new HashMap<>();

        /** Only its thread uses it. */
        @Nullable
        Member last;
    }

    OrderWaits(ClientTuning tuning, Loop loop, Admission admission, Requests requests, Runnable onWaitsEnded) {
        this.tuning = tuning;
        this.loop = loop;
        this.admission = admission;
        this.requests = requests;
        this.onWaitsEnded = onWaitsEnded;
        resolver = new Alarm(loop, () -> List.copyOf(unresolved).forEach(Member::resolve));
    }

    /** Gives a call its place, on the thread that starts it. A blocking call needs one too, since it may end as unknown. */
    Member begin(Call call) {
        WeakReference<Sequence> known = ofThread.get();
        Sequence sequence = known == null ? null : known.get();
        if (sequence == null) {
            sequence = new Sequence();
            ofThread.set(new WeakReference<>(sequence));
        }
        sequence.last = new Member(call, sequence);
        return sequence.last;
    }

    /** Returns a call whose wait is over, or null. */
    @Nullable
    Call nextDue() {
        for (Member member = due.poll(); member != null; member = due.poll()) {
            if (member.call != null && member.call.awaitsEarlierCalls()) {
                if (member.awaitedRun() == null && !member.awaitsLine()) {
                    return member.call;
                }
                member.await();
            }
        }
        return null;
    }

    void close() {
        resolver.cancel();
    }

    /** One call's standing. */
    final class Member {
        final WriteOrder<Member>.Place place;

        private final Sequence sequence;

        /** It is null once the call has ended. */
        private @Nullable Call call;

        private boolean hasRun;

        /** For how long later calls have seen its present run under way. */
        private long runMicros = NOT_SEEN;

        private long reviewedAtMicros = Long.MIN_VALUE;

        /** Whether it waits for the runs of earlier calls, and until when. */
        private boolean awaitsRuns = true;

        private long patientUntilMicros = Long.MAX_VALUE;

        /** Leads through the earlier calls of its thread that may not have run. */
        private @Nullable Member before;

        private @Nullable Member awaited;
        private @Nullable List<Member> waiters;
        private @Nullable TxId unknownId;

        private Member(Call call, Sequence sequence) {
            this.call = call;
            this.sequence = sequence;
            before = sequence.last;
            place = sequence.order.begin(this);
        }

        /** Takes the end of a run. A call that waits for a change or a token, or is long, has asked to go later. */
        void onRun(Run run) {
            if (run instanceof Run.Ready ready && ready.draft().lostOn() == null && ready.thrown() == null) {
                place.onWholeRun(ready.submission().marks);
                onWritesKnown();
            } else if ((run instanceof Run.Stopped stopped && stopped.draft().stop() != Draft.Stop.IN_DOUBT)
                    || run instanceof Run.Outlined
                    || (run instanceof Run.Deferred
                            && !Objects.requireNonNull(call).hasReachedToken())) {
                giveWay();
            } else {
                runMicros = NOT_SEEN;
                Draft.Entry stoppedAt = entryThatStopped(run);
                if (stoppedAt != null) {
                    place.onRunStoppedAt(new Name(stoppedAt.share(), stoppedAt.key()));
                }
            }
        }

        /** Makes the attempt a link of a chain if it is to be one, which later calls may then follow. */
        void beforeSending(Submission attempt) {
            Set<WriteOrder.Link> links = place.beforeSending(attempt.attempt.id(), attempt.number);
            if (!links.isEmpty()) {
                attempt.add(links);
                wakeWaiters();
            }
        }

        void giveWay() {
            place.giveWay();
            onWritesKnown();
        }

        /** Hears that none of its attempts can commit any more. */
        void end(boolean hasCommitted) {
            WriteMarks marks = place.marks();
            place.end();
            call = null;
            awaited = null;
            onWritesKnown();
            onLeft(marks, hasCommitted);
        }

        private void onLeft(WriteMarks marks, boolean hasCommitted) {
            if (sequence.forecasts.isEmpty()) {
                return;
            }
            for (Name name : marks.names()) {
                WaitForecast forecast = sequence.forecasts.get(name);
                if (!sequence.order.hasWriterOf(name)) {
                    sequence.forecasts.remove(name);
                } else if (forecast != null && hasCommitted) {
                    forecast.onServed();
                }
            }
        }

        /**
         * The call may still commit, so it keeps its place until its id has been resolved. That is done once a later call waits for it, or else
         * after a while, since it takes an answer from every group and one of those may be lost by the time that it is needed.
         */
        void endAsUnknown(TxId id, Submission attempt) {
            WriteMarks marks = place.marks();
            place.endAsUnknown(attempt.foundAndWritten.stream()
                    .map(entry -> new Name(entry.share.name(), entry.key))
                    .collect(Collectors.toSet()));
            onLeft(marks, false);
            if (place.marks().isEmpty()) {
                end(false);
                return;
            }
            call = null;
            unknownId = id;
            unresolved.add(this);
            resolver.ringBy(loop.nowMicros() + tuning.slowSpellMicros());
            wakeWaiters();
        }

        boolean awaitsLine() {
            return place.blocker() != null;
        }

        /** Returns the last earlier call of its thread whose writes are unknown, if this one writes anything. */
        @Nullable
        Call awaitedRun() {
            Member unrun = unrunBefore();
            return unrun == null || !awaitsRuns || place.marks().isEmpty() ? null : unrun.call;
        }

        /** Has the call told when the one that it waits for has run, or has changed its marks. */
        void await() {
            Member earlier = Objects.requireNonNull(awaitedRun() != null ? unrunBefore() : place.blocker());
            awaited = earlier;
            earlier.waiters = earlier.waiters == null ? new ArrayList<>(2) : earlier.waiters;
            earlier.waiters.add(this);
            if (earlier.unknownId != null) {
                List.copyOf(unresolved).forEach(Member::resolve);
            }
        }

        /** Lets the call pass the earlier ones that are stuck, and all others once it has spent half of its remaining time on their runs. */
        void reviewEarlierRuns(long nowMicros) {
            for (Member unrun = unrunBefore();
                    unrun != null
                            && unrun.reviewedAtMicros != nowMicros
                            && !Objects.requireNonNull(unrun.call).awaitsRoom();
                    unrun = unrun.unrunBefore()) {
                unrun.reviewRun(nowMicros);
            }
            Call unrun = awaitedRun();
            if (unrun != null && !unrun.awaitsRoom()) {
                long leftMicros = Objects.requireNonNull(call).timing.deadlineMicros - nowMicros;
                patientUntilMicros = Math.min(patientUntilMicros, nowMicros + leftMicros / 2);
                if (nowMicros >= patientUntilMicros) {
                    awaitsRuns = false;
                    wake();
                }
            }
        }

        /** A run's time is counted in sweeps, so that no pause of the whole process makes it slow. */
        private void reviewRun(long nowMicros) {
            Call reviewed = Objects.requireNonNull(call);
            if (reviewed.isRunning()) {
                long gapMicros =
                        runMicros == NOT_SEEN ? 0 : Math.min(nowMicros - reviewedAtMicros, tuning.sweepMicros());
                runMicros = Math.max(0, runMicros) + gapMicros;
            }
            reviewedAtMicros = nowMicros;
            if (runMicros >= tuning.slowRunMicros() - tuning.sweepMicros() || reviewed.awaitsOutage(nowMicros)) {
                onWritesKnown();
            }
        }

        /** Returns after how long to try again, if the line in which it waits refuses the call, or else 0. */
        long retryAfterMicrosIfRefused(Pass pass, long nowMicros) {
            WriteMarks marks = place.marks();
            boolean mayGoTogether = marks.isBlind()
                    || (marks.suitsChain() && Objects.requireNonNull(call).mayBeLink());
            Name name = mayGoTogether ? null : place.blockedAt();
            if (name == null) {
                return 0;
            }
            WaitForecast forecast = sequence.forecasts.computeIfAbsent(
                    name, unused -> WaitForecast.behindAHolder(tuning.slowSpellMicros(), nowMicros));
            return admission.retryAfterMicrosIfRefusedBy(forecast, name.share(), pass, nowMicros);
        }

        private void resolve() {
            TxId id = Objects.requireNonNull(unknownId);
            unresolved.remove(this);
            var unused = requests.send(
                    number -> new ToGateway.Resolve(number, id),
                    ToProcess.Resolved.class,
                    answer -> {
                        end(false);
                        onWaitsEnded.run();
                    },
                    problem -> unresolved.add(this));
        }

        private @Nullable Member unrunBefore() {
            while (before != null && before.hasRun) {
                before = before.before;
            }
            return before;
        }

        private void onWritesKnown() {
            hasRun = true;
            // This shortens the chain, which would else keep every call of the thread.
            var unused = unrunBefore();
            wakeWaiters();
        }

        private void wakeWaiters() {
            if (waiters != null) {
                waiters.stream().filter(waiter -> waiter.awaited == this).forEach(Member::wake);
                waiters = null;
            }
        }

        private void wake() {
            if (awaited != null) {
                awaited = null;
                due.add(this);
            }
        }
    }

    private static Draft.@Nullable Entry entryThatStopped(Run run) {
        if (run instanceof Run.AwaitsFetch fetch) {
            return fetch.entry();
        }
        ShareKey key = run instanceof Run.Ready ready
                ? ready.draft().lostOn()
                : run instanceof Run.Stopped stopped ? stopped.draft().doubtful() : null;
        return key == null ? null : new Draft.Entry(key.share.name(), key.key);
    }
}
