package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks what must and what must not get done under each condition, and how soon. */
final class Service {
    private static final long DEADLINE_SLACK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long DEFAULT_DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();
    static final long RECONNECT_NANOS = Duration.ofSeconds(5).toNanos();
    static final long LONG_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int HOT_HANDOFFS_PER_SECOND = 20;
    static final Set<Condition> BEARABLE = EnumSet.of(
            Condition.ONE_SERVER_LOST, Condition.ONE_ZONE_LOST, Condition.PATH_BROKEN, Condition.PLANNED_CHANGE);

    private final History history;
    private final Verdict verdict;

    private Service(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
    }

    static void judge(History history, Verdict verdict) {
        Service service = new Service(history, verdict);
        history.works.values().forEach(service::checkDeadline);
        history.spans.forEach(service::checkSpan);
        history.works.values().forEach(service::checkTurns);
        history.moves.forEach(move -> verdict.count(Promise.MOVES));
        service.noteFigures();
        service.noteTypeScript();
        for (Event.Probed probe : history.probes) {
            verdict.check(Promise.valueOf(probe.topic().name()), probe.got().equals(probe.expected()), probe::toString);
        }
    }

    private void checkDeadline(Work work) {
        if (work.ended != null) {
            long overNanos = work.endNanos() - work.began.nanos() - work.began.deadlineNanos();
            if (work.began.job().equals(Step.SLOW_JOB) && !work.runs.isEmpty()) {
                // Nothing can interrupt a body. So if one began in time and ran past the deadline, the call is due when
                // it ends.
                long ranOverNanos = work.lastRun().nanos() - work.began.nanos() - work.began.deadlineNanos();
                overNanos -= Math.max(0, Math.min(ranOverNanos, Step.SLOW_BODY.toNanos()));
            }
            verdict.check(
                    Promise.DEADLINE,
                    overNanos < DEADLINE_SLACK_NANOS || overNanos - pausedNanos(work) < DEADLINE_SLACK_NANOS,
                    work::toString);
        }
    }

    private void checkSpan(Event.Span span) {
        switch (span.condition()) {
            case NO_MAJORITY -> checkNoCommits(Promise.MAJORITY, span);
            case FORGETFUL_MAJORITY -> checkNoCommits(Promise.CATCHES_UP, span);
            case ONE_SERVER_LOST -> checkNoFailures(Promise.FAILOVER, span);
            case FAULTS_KNOWN -> checkNoFailures(Promise.CALM, span, work -> !meetsBearableFault(work));
            case ONE_ZONE_LOST -> checkNoFailures(Promise.ZONE_FAILOVER, span);
            case PATH_BROKEN -> checkNoFailures(Promise.BYPASS, span);
            case PLANNED_CHANGE -> checkNoFailures(Promise.PLANNED_CHANGE, span);
            case CLIENT_CUT_OFF -> checkCutOff(span);
            case RECOVERY -> verdict.check(Promise.RECOVERS, commitsOfTarget(span) > 0, span::toString);
            case STORM -> verdict.check(Promise.NO_STARVING, commitsOfTarget(span) > 0, span::toString);
            case CLIENT_SLOW -> checkSlowLink(span);
            case FAULT, GROUPS_LOST, CLIENT_DEAF -> {}
        }
    }

    private void checkNoCommits(Promise promise, Event.Span span) {
        within(span).forEach(work -> verdict.check(promise, work.told() != Result.COMMITTED, () -> span + " " + work));
    }

    private boolean meetsBearableFault(Work work) {
        return history.spans.stream()
                .anyMatch(
                        span -> BEARABLE.contains(span.condition()) && work.overlaps(span.fromNanos(), span.toNanos()));
    }

    private void checkNoFailures(Promise promise, Event.Span span) {
        checkNoFailures(promise, span, work -> true);
    }

    private void checkNoFailures(Promise promise, Event.Span span, Predicate<Work> isConcerned) {
        for (Work work : history.works.values()) {
            if (work.overlaps(span.fromNanos(), span.toNanos())
                    && work.began.deadlineNanos() >= DEFAULT_DEADLINE_NANOS
                    && isConcerned.test(work)
                    && !isExcused(work)) {
                boolean ranOutOfTime =
                        work.ended != null && List.of("CONFLICT", "IN_DOUBT").contains(work.ended.reason());
                boolean failed = ranOutOfTime || work.told() == Result.REFUSED || work.told() == Result.UNKNOWN;
                verdict.check(promise, !failed || work.lostItsId(), () -> span + " " + work);
            }
        }
    }

    /** Tells whether some other fault may be why a transaction failed. */
    private boolean isExcused(Work work) {
        for (Event.Span span : history.spans) {
            if ((History.isOwnFault(span, work.process()) || span.condition() == Condition.FAULT)
                    && work.overlaps(span.fromNanos(), span.toNanos() + RECONNECT_NANOS)) {
                return true;
            }
        }
        return work.ended == null || pausedNanos(work) > LONG_PAUSE_NANOS;
    }

    private void checkTurns(Work work) {
        if (work.committed()) {
            verdict.require(
                    Promise.LONG_RUNNING,
                    work.lastRun().steps().stream().noneMatch(step -> step.verb() == Step.Verb.LOST),
                    () -> "It had been told that it had lost: " + work);
        }
        if (work.began.job().equals(Step.LONG_JOB) && isUndisturbed(work)) {
            verdict.check(Promise.LONG_RUNNING, work.committed(), work::toString);
        } else if (work.began.job().equals(Step.SLOW_JOB) && work.runs.size() > 1 && isUndisturbed(work)) {
            verdict.check(
                    Promise.SLOW_HOLDERS, !work.committed() || !keptQuickJobWaiting(work.lastRun()), work::toString);
        }
    }

    /** Tells whether one waited through the last two thirds of a slow run, by when the run's turn must have ended. */
    private boolean keptQuickJobWaiting(Event.Ran run) {
        long turnEndedNanos = run.nanos() - Step.SLOW_BODY.toNanos() * 2 / 3;
        return history.works.values().stream()
                .anyMatch(quick -> quick.began.job().equals(Step.QUICK_JOB)
                        && quick.began.nanos() < turnEndedNanos
                        && quick.endNanos() > run.nanos()
                        && isUndisturbed(quick));
    }

    private boolean isUndisturbed(Work work) {
        return history.spans(Condition.FAULTS_KNOWN).stream().anyMatch(work::isWithin) && !isExcused(work);
    }

    /** The last third is judged, since a link that has suddenly become slow may be given up once. */
    private void checkSlowLink(Event.Span span) {
        long fromNanos = span.toNanos() - (span.toNanos() - span.fromNanos()) / 3;
        boolean meetsGraveFault = history.spans(Condition.FAULT).stream()
                .anyMatch(fault ->
                        fault.fromNanos() < span.toNanos() && fault.toNanos() + RECONNECT_NANOS > span.fromNanos());
        List<Event.Viewed> looks = history.views.stream()
                .filter(view -> view.client().equals(span.target() + "/w")
                        && view.fromNanos() > fromNanos
                        && view.toNanos() < span.toNanos())
                .toList();
        if (!meetsGraveFault && !looks.isEmpty()) {
            boolean advances = looks.stream().anyMatch(view -> view.freshNanos() > span.fromNanos());
            verdict.check(
                    Promise.SLOW_LINK,
                    advances && commitsOfTarget(span) > 0,
                    () -> span + ", its view advances: " + advances);
        }
    }

    private void checkCutOff(Event.Span span) {
        within(span).filter(work -> work.process().equals(span.target())).forEach(work -> {
            // Until the library has noticed the cut, it may send into the void, and must then say "unknown".
            boolean right =
                    work.told() != Result.COMMITTED && !(work.began.disconnected() && work.told() == Result.UNKNOWN);
            verdict.check(Promise.CUT_OFF_REFUSED, right, () -> span + " " + work);
        });
        for (Event.Viewed view : history.views) {
            if (Work.processOf(view.client()).equals(span.target())
                    && view.fromNanos() > span.fromNanos()
                    && view.toNanos() < span.toNanos()) {
                verdict.check(Promise.CUT_OFF_READS, view.freshNanos() < span.fromNanos(), () -> span + " " + view);
            }
        }
    }

    private void noteFigures() {
        List<String> gaps = new ArrayList<>();
        for (Event.Span span : history.spans) {
            if (BEARABLE.contains(span.condition())) {
                gaps.add(String.format(
                        "%s %.1f s",
                        span.target().replaceAll(" .*", ""),
                        IntStream.range(0, Step.SHARES)
                                        .mapToLong(share -> longestGapNanos(span, share))
                                        .max()
                                        .orElse(0)
                                / 1e9));
            }
        }
        verdict.note("Longest time that a share went without a commit: " + gaps);
        verdict.note("Seconds in which the header passed between connections over 20 times: " + hotSeconds());
        verdict.note("Moves that the cluster chose: "
                + history.moves.stream().filter(move -> !move.ordered()).count()
                + ". Moves under way as a fault struck: "
                + history.moves.stream()
                        .filter(move -> history.faultStrikes(move.fromNanos(), move.toNanos()))
                        .count());
        var storm = history.spans(Condition.STORM).stream()
                .mapToLong(this::commitsOfTarget)
                .summaryStatistics();
        if (storm.getCount() > 0) {
            verdict.note("Commits of the hot object's writers: " + storm.getSum() + ", each from " + storm.getMin()
                    + " to " + storm.getMax());
        }
    }

    /** The rows count both languages together, so this shows that the TypeScript library met each condition too. */
    private void noteTypeScript() {
        Map<Result, Long> outcomes = history.works.values().stream()
                .filter(work -> work.process().startsWith(Event.TYPESCRIPT_PROCESS))
                .collect(Collectors.groupingBy(Work::told, TreeMap::new, Collectors.counting()));
        List<Event.Viewed> views = history.views.stream()
                .filter(view -> view.client().startsWith(Event.TYPESCRIPT_PROCESS))
                .toList();
        if (!outcomes.isEmpty()) {
            verdict.note(
                    "TypeScript's part: %s; %d snapshots, %d with an unavailable share, %d with a doubt; %d deletions told"
                            .formatted(
                                    outcomes,
                                    views.size(),
                                    views.stream()
                                            .filter(view -> !view.unavailable().isEmpty())
                                            .count(),
                                    views.stream()
                                            .filter(view -> !view.doubted().isEmpty())
                                            .count(),
                                    history.deliveries.stream()
                                            .filter(call -> call.view().client().startsWith(Event.TYPESCRIPT_PROCESS))
                                            .mapToInt(call -> call.deleted().size())
                                            .sum()));
        }
    }

    /** Only then is a key hot, and do clients take shortcuts. */
    private long hotSeconds() {
        Map<Long, Integer> handoffs = new HashMap<>();
        String holder = "";
        for (Work work : history.commits) {
            Event.Ran run = work.lastRun();
            if (run.steps().stream()
                    .anyMatch(step -> step.writes() && step.key().equals(Step.HEADER))) {
                if (!work.began.client().equals(holder)) {
                    handoffs.merge(TimeUnit.NANOSECONDS.toSeconds(run.nanos()), 1, Integer::sum);
                }
                holder = work.began.client();
            }
        }
        return handoffs.values().stream()
                .filter(count -> count > HOT_HANDOFFS_PER_SECOND)
                .count();
    }

    private long longestGapNanos(Event.Span span, int share) {
        long[] moments = LongStream.concat(
                        history.commits.stream()
                                .filter(work -> work.writesIn(share))
                                .mapToLong(Work::confirmedNanos),
                        LongStream.of(span.fromNanos(), span.toNanos()))
                .filter(nanos -> nanos >= span.fromNanos() && nanos <= span.toNanos())
                .sorted()
                .toArray();
        return IntStream.range(1, moments.length)
                .mapToLong(i -> moments[i] - moments[i - 1])
                .max()
                .orElse(0);
    }

    private long commitsOfTarget(Event.Span span) {
        return within(span)
                .filter(work ->
                        work.told() == Result.COMMITTED && work.process().equals(span.target()))
                .count();
    }

    private Stream<Work> within(Event.Span span) {
        return history.works.values().stream().filter(work -> work.isWithin(span));
    }

    private long pausedNanos(Work work) {
        return history.pauses.stream()
                .filter(pause -> work.overlaps(pause.fromNanos(), pause.toNanos())
                        && pause.process().equals(work.process()))
                .mapToLong(pause -> pause.toNanos() - pause.fromNanos())
                .sum();
    }
}
