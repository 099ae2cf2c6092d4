package dev.hawser.checker;

import dev.hawser.checker.Anomaly.Kind;
import dev.hawser.checker.history.Append;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes a history in shorthand. Lists are "x=1,2" when read and "x+3" when appended to; each step takes 10 ns. */
final class Story {
    final List<Event> events = new ArrayList<>();
    private long nowNanos;

    Story begin(String id) {
        return add(new Event.Began("p", tick(), id));
    }

    Story attempt(String id, long snapshotTime, String... operations) {
        List<Append> appends = Arrays.stream(operations)
                .filter(operation -> operation.contains("+"))
                .map(append -> new Append(list(append), Long.parseLong(append.substring(2))))
                .toList();
        return add(new Event.Attempted("sender of " + id, tick(), id, snapshotTime, reads(operations), appends));
    }

    Story end(String id, Fate fate, long time) {
        return add(new Event.Ended("p", tick(), id, fate, time, false));
    }

    Story endInView(String id, long time) {
        return add(new Event.Ended("viewer", tick(), id, Fate.COMMITTED, time, true));
    }

    /** A whole transaction that reads just below its commit time. */
    Story commit(String id, long time, String... operations) {
        return begin(id).attempt(id, time - 1, operations).end(id, Fate.COMMITTED, time);
    }

    Story resolve(String id, Fate fate, long time) {
        return add(new Event.Resolved("resolver", tick(), id, fate, time));
    }

    Story view(long time, String... reads) {
        return viewAged(Long.MAX_VALUE, time, reads);
    }

    Story viewAged(long ageNanos, long time, String... reads) {
        return add(new Event.Viewed("viewer", tick(), tick(), time, ageNanos, reads(reads)));
    }

    Story catchUp(long time, String... reads) {
        return add(new Event.Delivered("viewer", tick(), 1, time, true, List.of("yard"), List.of(), reads(reads)));
    }

    /** Commits are "id:lists", separated by spaces, as in "a:xy b:x". */
    Story deliver(long time, String commits, String... reads) {
        List<Event.DeliveredCommit> told = Arrays.stream(commits.split(" ", -1))
                .map(commit -> new Event.DeliveredCommit(
                        commit.substring(0, 1),
                        commit.substring(2)
                                .chars()
                                .mapToObj(Character::toString)
                                .map(Story::list)
                                .toList()))
                .toList();
        return add(new Event.Delivered("viewer", tick(), 1, time, false, List.of("yard"), told, reads(reads)));
    }

    Story settle(String... reads) {
        return add(new Event.Settled(reads(reads)));
    }

    Checker toldTo(Checker checker) {
        events.forEach(checker::record);
        return checker;
    }

    Report report() {
        return toldTo(new Checker()).check();
    }

    List<Kind> anomalies() {
        return report().anomalies().stream().map(Anomaly::kind).distinct().toList();
    }

    private static List<Read> reads(String... operations) {
        return Arrays.stream(operations)
                .filter(operation -> operation.contains("="))
                .map(read -> new Read(
                        list(read),
                        Arrays.stream(read.substring(2).split(",", -1))
                                .filter(value -> !value.isEmpty())
                                .mapToLong(Long::parseLong)
                                .toArray()))
                .toList();
    }

    private static ListId list(String operation) {
        return new ListId("yard", operation.substring(0, 1));
    }

    private long tick() {
        nowNanos += 10;
        return nowNanos;
    }

    private Story add(Event event) {
        events.add(event);
        return this;
    }
}
