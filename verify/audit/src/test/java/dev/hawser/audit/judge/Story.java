package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import dev.hawser.audit.record.Step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A record written by hand. It starts with container C0 stowed in slot s0 at time 10. Moments are in seconds. */
final class Story {
    static final String CLIENT = "c0/w";

    private final List<Event> events = new ArrayList<>();

    Story() {
        commit("stock", 1, 0, 10, step(Verb.PUT, "s0", "C0@stock"));
    }

    static Step step(Verb verb, String key, String text) {
        return new Step(verb, 0, key, text);
    }

    static long nanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    static Event.Viewed view(Occasion occasion, double at, double freshAt, long time, Step... steps) {
        return new Event.Viewed(
                CLIENT,
                occasion,
                nanos(at),
                nanos(at) + 1,
                nanos(freshAt),
                time,
                Set.of(0),
                Set.of(),
                Set.of(),
                List.of(steps));
    }

    /** Returns a look at these shares, which claims to be fresh as of a moment. It reads nothing. */
    static Event.Viewed view(
            Occasion occasion, double at, double freshAt, long time, Set<Integer> shares, Set<Integer> unavailable) {
        return new Event.Viewed(
                CLIENT,
                occasion,
                nanos(at),
                nanos(at) + 1,
                nanos(freshAt),
                time,
                shares,
                Set.of(),
                unavailable,
                List.of());
    }

    /** Calls the watcher, and tells it of no commit. */
    Story call(
            double at, long time, boolean catchUp, Set<Integer> shares, Set<Integer> unavailable, Integer... deleted) {
        return add(new Event.Delivered(
                view(Occasion.WATCHED, at, 0, time, shares, unavailable),
                catchUp,
                List.of(),
                Set.of(),
                Set.of(deleted)));
    }

    /** Records a job whose runs read nothing, and end at the given moments. It ends with the last. */
    Story job(String job, double at, Result result, double... runs) {
        add(new Event.Began(job, "c0/" + job, job, nanos(at), nanos(9), false));
        for (double run : runs) {
            add(new Event.Ran(job, job, nanos(run), 10, List.of()));
        }
        return add(new Event.Ended(job, nanos(runs[runs.length - 1] + 0.1), result, "", 10, false, 0));
    }

    /** Records a call on the usual connection whose body never ran. */
    Story attempt(String id, double at, Result result, String reason, double endsAt) {
        return add(new Event.Began(id, CLIENT, "job", nanos(at), nanos(10), false))
                .add(new Event.Ended(id, nanos(endsAt), result, reason, 0, false, 0));
    }

    Story add(Event event) {
        events.add(event);
        return this;
    }

    /** Starts a transaction whose stamp is its id, on a connection of its own in process c0. */
    Story begin(String id, double at, long snapshotTime, Step... steps) {
        add(new Event.Began(id, "c0/" + id, "job", nanos(at), nanos(10), false));
        return add(new Event.Ran(id, id, nanos(at) + 1, snapshotTime, List.of(steps)));
    }

    Story end(String id, double at, Result result) {
        return add(new Event.Ended(id, nanos(at), result, "", 0, false, 0));
    }

    Story commit(String id, double at, long snapshotTime, long time, Step... steps) {
        return begin(id, at, snapshotTime, steps)
                .add(new Event.Ended(id, nanos(at + 0.5), Result.COMMITTED, "", time, true, time));
    }

    Story look(double at, long time, Step... steps) {
        return add(view(Occasion.LATEST, at, 0, time, steps));
    }

    Story span(Event.Condition condition, double from, double to) {
        return add(new Event.Span(condition, "c0", nanos(from), nanos(to)));
    }

    /** Calls the watcher first at time 10, and then at time 20. */
    Story watch(List<Event.Told> commits, Set<String> changed) {
        add(new Event.Delivered(view(Occasion.WATCHED, 2, 0, 10), true, List.of(), Set.of(), Set.of()));
        return add(new Event.Delivered(view(Occasion.WATCHED, 9, 0, 20), false, commits, changed, Set.of()));
    }

    Verdict judge() {
        return Judge.judge(Stream.concat(events.stream(), Stream.of(view(Occasion.FINAL, 99, 99, 99_000_000)))
                .toList());
    }
}
