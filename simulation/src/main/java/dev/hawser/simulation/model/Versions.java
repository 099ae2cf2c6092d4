package dev.hawser.simulation.model;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Every state that one subject has had, by the time of the commit that made it. */
final class Versions<S> {
    private final Subject<S> subject;
    private final NavigableMap<Long, S> byTime = new TreeMap<>();

    /** When each time's commit was confirmed, on the recorder's clock. */
    private final Map<Long, Long> confirmedNanos = new TreeMap<>();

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
    Fit commit(List<Step<?>> steps, long time, long atNanos) {
        S state = subject.copy(at(time));
        byTime.put(time, state);
        confirmedNanos.merge(time, atNanos, Math::min);
        return run(steps, state);
    }

    Fit tryAt(List<Step<?>> steps, long time) {
        return run(steps, subject.copy(at(time)));
    }

    /** Tells whether the steps fare so on the state at the time, or on any later one. */
    boolean fitsFrom(List<Step<?>> steps, long time, Fit fit) {
        return tryAt(steps, time) == fit
                || byTime.tailMap(time, false).keySet().stream().anyMatch(later -> tryAt(steps, later) == fit);
    }

    /** Tells whether two transactions leave the same state in either order, if both orders are possible. */
    boolean commute(List<Step<?>> one, List<Step<?>> other, long time) {
        try {
            return stateAfter(List.of(one, other), time).equals(stateAfter(List.of(other, one), time));
        } catch (Operation.Rejected rejected) {
            return true;
        }
    }

    /** Returns the time of the latest commit that was confirmed before the instant. */
    long latestConfirmedBefore(long instantNanos) {
        long latest = Long.MIN_VALUE;
        for (Map.Entry<Long, Long> commit : confirmedNanos.entrySet()) {
            latest = commit.getValue() < instantNanos ? commit.getKey() : latest;
        }
        return latest;
    }

    private String stateAfter(List<List<Step<?>>> transactions, long time) {
        S state = subject.copy(at(time));
        transactions.forEach(steps -> own(steps).forEach(step -> step.replay(state)));
        return state.toString();
    }

    private Fit run(List<Step<?>> steps, S state) {
        try {
            return own(steps).stream().allMatch(step -> step.replay(state).equals(step.result()))
                    ? Fit.MATCHES
                    : Fit.DIFFERS;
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
