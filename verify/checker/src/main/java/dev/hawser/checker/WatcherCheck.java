package dev.hawser.checker;

import dev.hawser.checker.Anomaly.Kind;
import dev.hawser.checker.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows one watcher: the commits that it is told of must lead from each of its snapshots to the next. */
final class WatcherCheck {
    private final History history;
    private final Findings findings;

    /** How long each list is by what the watcher has seen and been told since its last catch-up. */
    private final Map<ListHistory, Integer> lengths = new HashMap<>();

    WatcherCheck(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    void run(List<Delivery> deliveries) {
        long time = Long.MIN_VALUE;
        for (Delivery delivery : deliveries) {
            Observation snapshot = delivery.snapshot();
            if (snapshot.time() < time) {
                findings.add(Kind.BACKWARD_VIEW, "a watcher got %s after one at time %d", snapshot, time);
            }
            time = snapshot.time();
            if (delivery.catchUp()) {
                lengths.clear();
            } else {
                delivery.commits().forEach(commit -> follow(commit, delivery));
            }
            for (Seen seen : snapshot.reads()) {
                arriveAt(seen, snapshot);
            }
        }
    }

    private void follow(Event.DeliveredCommit commit, Delivery delivery) {
        Transaction writer = history.find(commit.id());
        if (writer == null || writer.lastAttempt == null) {
            return;
        }
        Observation snapshot = delivery.snapshot();
        Transaction.Answer denial = writer.denial();
        if (denial != null) {
            findings.add(Kind.ABORTED_READ, "a watcher of %s was told of %s, which was %s", snapshot, writer, denial);
        } else if (writer.time > snapshot.time()) {
            findings.add(Kind.WATCHER_REORDERED_COMMIT, "a watcher of %s was told of the later %s", snapshot, writer);
        }
        for (Attempt.Appended append : writer.lastAttempt.appends()) {
            ListHistory list = append.list();
            if (commit.lists().contains(list.id)) {
                advance(list, list.positionOf(append.value()), writer, snapshot);
            } else if (delivery.shares().contains(list.id.share())) {
                findings.add(
                        Kind.WATCHER_SPLIT_COMMIT,
                        "a watcher of %s was told of %s without its change to %s",
                        snapshot,
                        writer,
                        list);
            }
        }
    }

    private void advance(ListHistory list, int position, Transaction writer, Observation snapshot) {
        if (position < 0) {
            lengths.remove(list);
            return;
        }
        Integer length = lengths.get(list);
        if (length != null && position < length) {
            findings.add(
                    Kind.WATCHER_REORDERED_COMMIT,
                    "a watcher of %s was told of %s when it already had that change to %s, or a later one",
                    snapshot,
                    writer,
                    list);
            return;
        }
        if (length != null && position > length) {
            missed(list, length, snapshot);
        }
        lengths.put(list, position + 1);
    }

    private void arriveAt(Seen seen, Observation snapshot) {
        Integer length = lengths.put(seen.list(), seen.length());
        if (length != null && seen.length() > length) {
            missed(seen.list(), length, snapshot);
        } else if (length != null && seen.length() < length) {
            findings.add(Kind.WATCHER_REORDERED_COMMIT, "a watcher was told of more than %s has: %s", snapshot, seen);
        }
    }

    private void missed(ListHistory list, int position, Observation snapshot) {
        findings.add(
                Kind.WATCHER_MISSED_COMMIT,
                "a watcher reached %s without being told that %s changed %s",
                snapshot,
                String.valueOf(list.writerAt(position)),
                list);
    }
}
