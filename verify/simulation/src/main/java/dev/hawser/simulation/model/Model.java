package dev.hawser.simulation.model;

import dev.hawser.TransactionId;
import dev.hawser.simulation.model.Versions.Fit;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Collects what was done to the subjects and seen of them, and checks it all once every outcome is known. */
public final class Model {
    /** Appends to a queue that share a time lie in the order of their ids. */
    private static final Comparator<Committed> SERIAL_ORDER = Comparator.comparingLong(Committed::time)
            .thenComparingLong(commit -> commit.attempt().id().birth())
            .thenComparing(commit -> commit.attempt().id().origin(), Long::compareUnsigned);

    private final Map<Subject<?>, Versions<?>> versions = new HashMap<>();
    private final Map<Subject<?>, Long> unknowableAfter = new HashMap<>();
    private final List<Committed> commits = new ArrayList<>();
    private final List<Committed> writers = new ArrayList<>();
    private final List<Runnable> checks = new ArrayList<>();

    /** One run of a body, as far as it got. */
    public record Attempt(TransactionId id, long snapshotTime, List<Step<?>> steps) {
        List<Subject<?>> subjects() {
            return steps.stream()
                    .<Subject<?>>map(step -> step.operation().subject())
                    .distinct()
                    .toList();
        }
    }

    private record Committed(Attempt attempt, long time, long beganNanos, long confirmedNanos) {}

    /** Every attempt, whatever becomes of it, must have read its snapshot with its own writes on top. */
    public void attempted(Attempt attempt) {
        for (Subject<?> subject : attempt.subjects()) {
            checks.add(() -> expect(
                    subject,
                    attempt.snapshotTime(),
                    of(subject).tryAt(attempt.steps(), attempt.snapshotTime()) != Fit.DIFFERS,
                    () -> attempt + " did not read its snapshot"));
        }
    }

    public void committed(Attempt attempt, long time, long beganNanos, long confirmedNanos) {
        var commit = new Committed(attempt, time, beganNanos, confirmedNanos);
        commits.add(commit);
        if (time > attempt.snapshotTime()) {
            writers.add(commit);
        } else {
            checks.add(() -> checkFresh(commit));
        }
    }

    /**
     * An attempt may be aborted for a guard or a bound only if that fails in some state that it could have met. That
     * answer rests on its reads, so they must be as fresh as those of a commit that only reads.
     */
    public void rejected(Attempt attempt, long beganNanos) {
        checks.add(() -> checkFresh(new Committed(attempt, attempt.snapshotTime(), beganNanos, Long.MAX_VALUE)));
        checks.add(() -> Violation.require(
                attempt.subjects().stream()
                        .anyMatch(subject -> unknowableAfter.containsKey(subject)
                                || of(subject).rejectsFrom(attempt.steps(), attempt.snapshotTime())),
                () -> attempt + " was aborted for a guard or a bound that never failed"));
    }

    /** Nobody can tell whether the attempt committed, so its subjects cannot be followed past its snapshot. */
    public void forgotten(Attempt attempt) {
        attempt.subjects().forEach(subject -> unknowableAfter.merge(subject, attempt.snapshotTime(), Math::min));
    }

    public void viewed(String process, Subject<?> subject, long time, String contents) {
        viewed(process, subject, state -> state, time, contents);
    }

    /** Takes a look at only a part of the subject. */
    @SuppressWarnings("unchecked") // A subject's versions have its type of state.
    public <S> void viewed(String process, Subject<S> subject, Function<S, Object> part, long time, String contents) {
        checks.add(() -> expect(
                subject,
                time,
                part.apply((S) of(subject).at(time)).toString().equals(contents),
                () -> process + " saw " + contents));
    }

    /** Throws at the first difference between what happened and what the plain collections do. */
    public void check() {
        writers.sort(SERIAL_ORDER);
        for (Committed commit : writers) {
            for (Subject<?> subject : commit.attempt().subjects()) {
                Fit fit = of(subject).commit(commit.attempt().steps(), commit.time());
                expect(subject, commit.time() - 1, fit == Fit.MATCHES, () -> "replay " + fit + " for " + commit);
            }
        }
        checks.forEach(Runnable::run);
    }

    /**
     * A read-only commit may lack those that were confirmed before it began only if they change nothing that it read,
     * whether each is taken alone or after the others.
     */
    private void checkFresh(Committed reader) {
        List<Committed> missed = new ArrayList<>();
        for (Committed writer : writers) {
            if (writer.time() > reader.time() && writer.confirmedNanos() < reader.beganNanos()) {
                missed.add(writer);
                checkUnaffected(reader, List.of(writer));
                checkUnaffected(reader, missed);
            }
        }
    }

    private void checkUnaffected(Committed reader, List<Committed> missed) {
        List<List<Step<?>>> first =
                missed.stream().map(writer -> writer.attempt().steps()).toList();
        for (Subject<?> subject : reader.attempt().subjects()) {
            Fit fit = of(subject).tryAfter(first, reader.attempt().steps(), reader.time());
            expect(
                    subject,
                    reader.time(),
                    fit != Fit.DIFFERS,
                    () -> reader + " missed a commit confirmed before it began, of " + missed);
        }
    }

    /** Throws if a commit has no later time than one that was confirmed before it began. Outcomes that are unknown do not matter. */
    public void checkOrderOfTimes() {
        for (Committed later : commits) {
            for (Committed earlier : later.attempt().steps().isEmpty() ? List.<Committed>of() : commits) {
                Violation.require(
                        earlier.confirmedNanos() >= later.beganNanos() || earlier.time() < later.time(),
                        () -> later + " has no later time than " + earlier + ", which had been confirmed");
            }
        }
    }

    private void expect(Subject<?> subject, long time, boolean holds, Supplier<String> explanation) {
        Violation.require(
                holds || time >= unknowableAfter.getOrDefault(subject, Long.MAX_VALUE),
                () -> "%s; at time %d the model has %s as %s"
                        .formatted(explanation.get(), time, subject, of(subject).at(time)));
    }

    private Versions<?> of(Subject<?> subject) {
        return versions.computeIfAbsent(subject, unused -> new Versions<>(subject));
    }
}
