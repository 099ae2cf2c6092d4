package dev.hawser.simulation.model;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Every state that one subject has had, by the time of the commit that made it. */
final class Versions<S> {
    private final Subject<S> subject;
    private final NavigableMap<Long, S> byTime = new TreeMap<>();

    /** How a transaction's steps fare on a state. */
    enum Fit {
        MATCHES,
        DIFFERS,
        REJECTED
    }

    Versions(Subject<S> subject) {
        this.subject = subject;
        byTime.put(Long.MIN_VALUE, subject.empty());
    }

    S at(long time) {
        return Objects.requireNonNull(byTime.floorEntry(time)).getValue();
    }

    /** Applies the steps to the latest state. */
    Fit commit(List<Step<?>> steps, long time) {
        S state = subject.copy(at(time));
        byTime.put(time, state);
        return run(steps, state, true);
    }

    Fit tryAt(List<Step<?>> steps, long time) {
        return run(steps, subject.copy(at(time)), false);
    }

    /** Tries the steps on the state at the time, with other transactions done first. */
    Fit tryAfter(List<List<Step<?>>> first, List<Step<?>> steps, long time) {
        S state = subject.copy(at(time));
        try {
            first.forEach(other -> own(other).forEach(step -> step.replay(state, false)));
        } catch (Operation.Rejected rejected) {
            return Fit.REJECTED;
        }
        return run(steps, state, false);
    }

    /** Tells whether the state at the time, or any later one, rejects the steps. */
    boolean rejectsFrom(List<Step<?>> steps, long time) {
        return tryAt(steps, time) == Fit.REJECTED
                || byTime.tailMap(time, false).keySet().stream().anyMatch(later -> tryAt(steps, later) == Fit.REJECTED);
    }

    private Fit run(List<Step<?>> steps, S state, boolean isAtCommit) {
        try {
            return own(steps).stream().allMatch(step -> step.replay(state, isAtCommit)) ? Fit.MATCHES : Fit.DIFFERS;
        } catch (Operation.Rejected rejected) {
            return Fit.REJECTED;
        }
    }

    @SuppressWarnings("unchecked") // A step with this subject has its type of state.
    private List<Step<S>> own(List<Step<?>> steps) {
        return steps.stream()
                .filter(step -> step.operation().subject().equals(subject))
                .map(step -> (Step<S>) step)
                .toList();
    }
}
