package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Follows one watcher's calls. */
final class Watchers {
    /** Half of the time for which a commit must be undecided before it is parked. Only then can it be late. */
    private static final long PARKED_MICROS = 1_000_000;

    private final History history;
    private final Model model;
    private final Verdict verdict;
    private final NavigableMap<Long, List<Work>> commits;
    private final NavigableMap<Long, Event.Viewed> snapshots = new TreeMap<>();
    private final Set<String> told = new HashSet<>();
    private final Map<String, Long> lastWriteTimes = new HashMap<>();
    private final Map<Integer, Long> lastSeenAt = new HashMap<>();
    private long lastVisibleFrom;

    private Watchers(History history, Model model, Verdict verdict, NavigableMap<Long, List<Work>> commits) {
        this.history = history;
        this.model = model;
        this.verdict = verdict;
        this.commits = commits;
    }

    static void judge(History history, Model model, Verdict verdict) {
        TreeMap<Long, List<Work>> commits =
                history.commits.stream().collect(Collectors.groupingBy(Work::time, TreeMap::new, Collectors.toList()));
        history.deliveries.stream()
                .collect(Collectors.groupingBy(call -> call.view().client()))
                .values()
                .forEach(calls -> new Watchers(history, model, verdict, commits).follow(calls));
        verdict.note("Watchers' catch-ups: "
                + history.deliveries.stream()
                        .filter(call -> call.catchUp() && isToldOfCommits(call))
                        .count());
    }

    /** The TypeScript library tells a watcher only what differs, so all its calls are recorded as catch-ups. */
    private static boolean isToldOfCommits(Event.Delivered call) {
        return !call.view().client().startsWith(Event.TYPESCRIPT_PROCESS);
    }

    /** A move in a list may turn out to do nothing, and a watcher need not hear of that. */
    private static boolean surelyChanges(Work work, Set<Integer> shares) {
        return work.lastRun().steps().stream()
                .filter(step -> shares.contains(step.share()))
                .anyMatch(step ->
                        step.writes() && step.verb() != Step.Verb.MOVE_AFTER && step.verb() != Step.Verb.REMOVE);
    }

    private void follow(List<Event.Delivered> calls) {
        verdict.require(
                Promise.WATCHED_COMMITS,
                calls.get(0).catchUp(),
                () -> "The first call was no catch-up: " + calls.get(0));
        String client = calls.get(0).view().client();
        history.views.stream()
                .filter(view -> view.client().equals(client))
                .forEach(view -> snapshots.put(view.time(), view));
        // What falls due while it is in doubt is told once the doubt is over.
        Set<String> owed = new HashSet<>();
        for (int i = 1; i < calls.size(); i++) {
            Event.Viewed before = calls.get(i - 1).view();
            Event.Delivered call = calls.get(i);
            before.shares().forEach(share -> lastSeenAt.put(share, before.time()));
            if (call.view().time() < before.time()) {
                continue;
            }
            commits.subMap(before.time(), false, call.view().time(), true).values().stream()
                    .flatMap(List::stream)
                    .filter(work -> surelyChanges(work, before.shares()))
                    .forEach(work -> owed.add(work.id()));
            call.commits().forEach(commit -> checkTold(commit, before, call));
            // A share that has become unavailable brings its commits back in a catch-up.
            Set<Integer> heard = new HashSet<>(call.view().shares());
            // It is owed a deleted share's last commits even if its view has not reached them.
            Set<Integer> deleted = new HashSet<>(call.deleted());
            deleted.retainAll(before.shares());
            if (!deleted.isEmpty()) {
                heard.addAll(deleted);
                commits.tailMap(before.time(), false).values().stream()
                        .flatMap(List::stream)
                        .filter(work -> surelyChanges(work, deleted))
                        .forEach(work -> owed.add(work.id()));
            }
            owed.removeIf(id -> call.catchUp() || told.contains(id) || !surelyChanges(history.work(id), heard));
            if (isToldOfCommits(call)
                    && !Collections.disjoint(before.unavailable(), call.view().shares())) {
                verdict.check(Promise.RETURNS, call.catchUp(), () -> "A share came back without a catch-up: " + call);
            }
            for (String id : List.copyOf(owed)) {
                if (!doubts(call.view(), history.work(id))) {
                    owed.remove(id);
                    verdict.require(
                            Promise.WATCHED_COMMITS,
                            false,
                            () -> client + " by " + call.view().time() + " never heard of " + history.work(id));
                }
            }
            checkKeys(before, call);
        }
    }

    private void checkTold(Event.Told commit, Event.Viewed before, Event.Delivered call) {
        Work work = history.holderOf(commit.id());
        Supplier<String> evidence = () -> before.client() + " from " + before.time() + " to "
                + call.view().time() + " was told of " + commit + ", which is " + work;
        boolean inOrder = commit.visibleFrom() > before.time()
                && commit.visibleFrom() >= lastVisibleFrom
                && commit.visibleFrom() <= call.view().time();
        lastVisibleFrom = commit.visibleFrom();
        verdict.check(
                Promise.WATCHED_COMMITS,
                work != null
                        && work.committed()
                        && told.add(work.id())
                        && work.time() == commit.time()
                        && followsEarlierWrites(work, before.shares())
                        && inOrder,
                evidence);
        if (work != null && work.committed() && (commit.late() || commit.visibleFrom() != work.time())) {
            verdict.check(Promise.LATE_COMMITS, isRightlyLate(commit, work), evidence);
        }
    }

    /** Even a late commit may be late only in relation to commits on other objects. */
    private boolean followsEarlierWrites(Work work, Set<Integer> shares) {
        boolean follows = true;
        for (Step step : work.lastRun().steps()) {
            if (shares.contains(step.share())
                    && step.writes()
                    && step.verb() != Step.Verb.ADD
                    && step.verb() != Step.Verb.POLL) {
                follows &= lastWriteTimes.merge(Model.objectOf(step), work.time(), Math::max) == work.time();
            }
        }
        return follows;
    }

    /**
     * Every snapshot that the process took between the commit's two times must have had it in doubt. There may have been none,
     * so it must also have been under way for long enough to be parked.
     */
    private boolean isRightlyLate(Event.Told commit, Work work) {
        return commit.late()
                && commit.time() == work.time()
                && commit.visibleFrom() > commit.time()
                && commit.visibleFrom() - work.lastRun().snapshotTime() > PARKED_MICROS
                && snapshots.subMap(commit.time(), commit.visibleFrom()).values().stream()
                        .allMatch(view ->
                                doubts(view, work) || view.shares().stream().noneMatch(work::writesIn));
    }

    /** An unavailable share counts as doubted, but excuses nothing if the commit changes a share that the view holds. */
    private static boolean doubts(Event.Viewed view, Work work) {
        boolean showsInView = surelyChanges(work, view.shares());
        return view.doubted().stream()
                .filter(share -> !showsInView || view.shares().contains(share))
                .anyMatch(work::writesIn);
    }

    private void checkKeys(Event.Viewed before, Event.Delivered call) {
        List<String> missed = new ArrayList<>();
        for (int share : call.view().shares()) {
            // A share that is back is compared with what the watcher last saw of it.
            long seenAt = lastSeenAt.getOrDefault(share, before.time());
            for (int slot = 0; slot < Step.SLOTS; slot++) {
                String object = share + "/" + Step.slot(slot);
                boolean differs = !model.valueAt(object, seenAt)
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
