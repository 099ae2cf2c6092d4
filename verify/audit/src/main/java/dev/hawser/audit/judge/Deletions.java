package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Step;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that a deleted share takes no more commits, and that watchers are told of it. The replay checks what it held. */
final class Deletions {
    private final History history;
    private final Verdict verdict;
    private final Map<Integer, Event.Deleted> byShare = new HashMap<>();

    private Deletions(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        history.deletions.forEach(deletion -> byShare.put(deletion.share(), deletion));
    }

    static void judge(History history, Verdict verdict) {
        Deletions deletions = new Deletions(history, verdict);
        history.works.values().forEach(deletions::checkLateRuns);
        history.deliveries.stream()
                .collect(Collectors.groupingBy(call -> call.view().client()))
                .values()
                .forEach(deletions::follow);
        verdict.note("Shares deleted: " + history.deletions.size() + ", of which as a fault struck: "
                + history.deletions.stream()
                        .filter(deletion -> history.faultStrikes(deletion.fromNanos(), deletion.toNanos()))
                        .count());
    }

    /** A run is recorded before it is sent. One that ended while the deletion was under way may commit, and a later one may not. */
    private void checkLateRuns(Work work) {
        if (work.runs.isEmpty()) {
            return;
        }
        work.runs.stream()
                .flatMap(run -> run.steps().stream())
                .map(Step::share)
                .distinct()
                .flatMap(share -> Stream.ofNullable(byShare.get(share)))
                .filter(deletion -> work.endNanos() > deletion.fromNanos())
                .forEach(deletion -> verdict.check(
                        Promise.DELETED,
                        !work.committed() || work.lastRun().nanos() < deletion.toNanos(),
                        () -> deletion + " " + work));
    }

    private void follow(List<Event.Delivered> calls) {
        Set<Integer> open = new HashSet<>();
        Set<Integer> gone = new HashSet<>();
        for (Event.Delivered call : calls) {
            for (int share : call.deleted()) {
                Event.Deleted deletion = byShare.get(share);
                verdict.check(
                        Promise.TOLD_OF_DELETION,
                        deletion != null && deletion.fromNanos() < call.view().toNanos(),
                        () -> "Nobody had asked for it: " + call);
            }
            gone.addAll(call.deleted());
            open.removeAll(call.deleted());
            Set<Integer> now = new HashSet<>(call.view().shares());
            now.addAll(call.view().unavailable());
            verdict.require(
                    Promise.TOLD_OF_DELETION, now.containsAll(open), () -> "A share left without a word: " + call);
            verdict.require(
                    Promise.TOLD_OF_DELETION,
                    Collections.disjoint(now, gone),
                    () -> "A deleted share is back: " + call);
            open = now;
        }
        Event.Viewed last = calls.get(calls.size() - 1).view();
        if (history.spans(Condition.RECOVERY).stream()
                .anyMatch(span -> span.target().equals(Work.processOf(last.client())))) {
            verdict.require(
                    Promise.TOLD_OF_DELETION,
                    Collections.disjoint(open, byShare.keySet()),
                    () -> "It was never told: " + last);
        }
    }
}
