package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks how fresh views are, and that they only move forwards. */
final class Views {
    private record Look(long fromNanos, long toNanos, long time) {}

    private Views() {}

    static void judge(History history, Verdict verdict) {
        checkFreshness(history, verdict);
        Map<String, List<Look>> looks = new TreeMap<>();
        BiConsumer<String, Look> note = (client, look) ->
                looks.computeIfAbsent(client, c -> new ArrayList<>()).add(look);
        for (Event.Viewed view : history.views) {
            if (view.occasion() != Occasion.HELD && view.occasion() != Occasion.LAST_WHOLE) {
                // A watcher's snapshots may lag behind its process's, so they are compared only with each other.
                String client = view.client() + (view.occasion() == Occasion.WATCHED ? " watching" : "");
                note.accept(client, new Look(view.fromNanos(), view.toNanos(), view.time()));
            }
        }
        for (Work work : history.works.values()) {
            work.runs.forEach(run ->
                    note.accept(work.began.client(), new Look(work.began.nanos(), run.nanos(), run.snapshotTime())));
            if (work.ended != null && work.ended.inView()) {
                verdict.check(Promise.OWN_COMMIT, work.ended.viewTime() >= work.ended.time(), work::toString);
            }
        }
        looks.forEach((client, list) -> {
            Highest seen = new Highest(list.stream().map(look -> Map.entry(look.toNanos, look.time)));
            for (Look look : list) {
                long before = seen.before(look.fromNanos);
                verdict.check(Promise.FORWARDS, look.time >= before, () -> client + " " + look + " after " + before);
            }
        });
    }

    private static void checkFreshness(History history, Verdict verdict) {
        Map<Integer, List<Map.Entry<Long, Long>>> writes = new HashMap<>();
        for (Work work : history.commits) {
            work.lastRun().steps().stream()
                    .filter(Step::writes)
                    .map(Step::share)
                    .distinct()
                    .forEach(share -> writes.computeIfAbsent(share, s -> new ArrayList<>())
                            .add(Map.entry(work.confirmedNanos(), work.time())));
        }
        Map<Integer, Highest> confirmed = new HashMap<>();
        writes.forEach((share, times) -> confirmed.put(share, new Highest(times.stream())));
        for (Event.Viewed view : history.views) {
            // A share with a doubt says itself that it may lack a commit.
            long due = view.shares().stream()
                    .filter(share -> !view.doubted().contains(share))
                    .flatMap(share -> Stream.ofNullable(confirmed.get(share)))
                    .mapToLong(highest -> highest.before(view.freshNanos()))
                    .max()
                    .orElse(0);
            boolean opened = view.occasion() == Occasion.OPENED || view.occasion() == Occasion.FINAL;
            Supplier<String> evidence = () -> "lacks " + due + ": " + view;
            if (view.occasion() == Occasion.RESTORED) {
                verdict.require(Promise.BACKUP, view.time() >= due, evidence);
            } else {
                verdict.check(opened ? Promise.OPEN_IS_FRESH : Promise.AGE, view.time() >= due, evidence);
            }
        }
        verdict.note("Snapshots with an object in doubt: "
                + history.views.stream()
                        .filter(view -> !view.doubted().isEmpty())
                        .count());
    }

    /** The highest cluster time that was known before each moment. */
    static final class Highest {
        private final TreeMap<Long, Long> byNanos = new TreeMap<>();

        Highest(Stream<Map.Entry<Long, Long>> timesByNanos) {
            timesByNanos
                    .sorted(Map.Entry.comparingByKey())
                    .forEachOrdered(entry -> byNanos.put(
                            entry.getKey(),
                            Math.max(
                                    entry.getValue(),
                                    byNanos.isEmpty() ? 0 : byNanos.lastEntry().getValue())));
        }

        long before(long nanos) {
            Map.Entry<Long, Long> entry = byNanos.lowerEntry(nanos);
            return entry == null ? 0 : entry.getValue();
        }
    }
}
