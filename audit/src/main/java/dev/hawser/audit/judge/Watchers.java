package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Follows one watcher's calls. */
final class Watchers {
    /** A commit that was parked enters the log at a new time, seconds after it was sent. */
    private static final long PARKED_MICROS = 1_000_000;

    private final History history;
    private final Model model;
    private final Verdict verdict;
    private final NavigableMap<Long, List<Work>> writers;
    private final Set<String> told = new HashSet<>();
    private final Map<String, Long> lastWriteTimes = new HashMap<>();

    private Watchers(History history, Model model, Verdict verdict, NavigableMap<Long, List<Work>> writers) {
        this.history = history;
        this.model = model;
        this.verdict = verdict;
        this.writers = writers;
    }

    static void judge(History history, Model model, Verdict verdict) {
        TreeMap<Long, List<Work>> writers = history.commits.stream()
                .filter(Watchers::surelyChanges)
                .collect(Collectors.groupingBy(Work::time, TreeMap::new, Collectors.toList()));
        history.deliveries.stream()
                .collect(Collectors.groupingBy(call -> call.view().client()))
                .values()
                .forEach(calls -> new Watchers(history, model, verdict, writers).follow(calls));
        verdict.note("Commits that watchers heard of under a later time than their own: "
                + history.deliveries.stream()
                        .flatMap(call -> call.commits().stream())
                        .filter(told -> history.works.containsKey(told.id())
                                && history.work(told.id()).time() < told.time())
                        .distinct()
                        .count());
        verdict.note("Watchers' catch-ups: "
                + history.deliveries.stream().filter(Event.Delivered::catchUp).count());
    }

    /** A move in a list may turn out to do nothing, and a watcher need not hear of that. */
    private static boolean surelyChanges(Work work) {
        return work.lastRun().steps().stream()
                .anyMatch(step ->
                        step.writes() && step.verb() != Step.Verb.MOVE_AFTER && step.verb() != Step.Verb.REMOVE);
    }

    private void follow(List<Event.Delivered> calls) {
        verdict.require(
                Promise.WATCHED_COMMITS,
                calls.get(0).catchUp(),
                () -> "The first call was no catch-up: " + calls.get(0));
        // What falls due while an object is in doubt may be told once the doubt is over.
        Set<String> owed = new HashSet<>();
        for (int i = 1; i < calls.size(); i++) {
            Event.Viewed before = calls.get(i - 1).view();
            Event.Delivered call = calls.get(i);
            if (call.view().time() < before.time()) {
                continue;
            }
            writers.subMap(before.time(), false, call.view().time(), true)
                    .values()
                    .forEach(works -> works.forEach(work -> owed.add(work.id())));
            call.commits().forEach(commit -> checkTold(commit, call));
            owed.removeIf(id -> call.catchUp() || told.contains(id));
            if (call.view().doubted().isEmpty()) {
                verdict.require(
                        Promise.WATCHED_COMMITS,
                        owed.isEmpty(),
                        () -> before.client() + " by " + call.view().time() + " never heard of "
                                + history.work(owed.iterator().next()));
                owed.clear();
            }
            checkKeys(before, call);
        }
    }

    private void checkTold(Event.Told commit, Event.Delivered call) {
        Work work = history.works.get(commit.id());
        boolean right = work != null
                && work.committed()
                && (work.time() == commit.time() || wasParkedUntil(commit.time(), work))
                && commit.time() <= call.view().time()
                && told.add(commit.id());
        if (work != null && right) {
            for (Step step : work.lastRun().steps()) {
                if (step.writes() && step.verb() != Step.Verb.ADD && step.verb() != Step.Verb.POLL) {
                    right &= lastWriteTimes.merge(Model.objectOf(step), work.time(), Math::max) == work.time();
                }
            }
        }
        verdict.check(
                Promise.WATCHED_COMMITS,
                right,
                () -> call.view().client() + " at " + call.view().time() + " was told of " + commit + ", which is "
                        + work);
    }

    /**
     * The commit's own time is usually seconds earlier too. It is not if a group voted only on its return from an outage,
     * and then some snapshot must have shown a doubt meanwhile, in a share that the commit writes.
     */
    private boolean wasParkedUntil(long time, Work work) {
        if (time - work.time() > PARKED_MICROS) {
            return true;
        }
        long sentAfter = work.lastRun().snapshotTime();
        return time > work.time()
                && time - sentAfter > PARKED_MICROS
                && history.views.stream()
                        .filter(view -> view.time() > sentAfter && view.time() < time)
                        .anyMatch(view -> view.doubted().stream().anyMatch(work::writesIn));
    }

    private void checkKeys(Event.Viewed before, Event.Delivered call) {
        List<String> missed = new ArrayList<>();
        for (int share : call.view().shares()) {
            for (int slot = 0; slot < Step.SLOTS; slot++) {
                String object = share + "/" + Step.slot(slot);
                boolean differs = !model.valueAt(object, before.time())
                        .equals(model.valueAt(object, call.view().time()));
                if (differs
                        && !call.changed().contains(object)
                        && !call.view().doubted().contains(share)) {
                    missed.add(object);
                }
            }
        }
        verdict.check(
                Promise.WATCHED_KEYS, missed.isEmpty(), () -> missed + " changed since " + before.time() + ": " + call);
    }
}
